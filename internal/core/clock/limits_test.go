package clock

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// A hypervisor stops both of one machine's clocks. late_test.go has those that it moves forward.
func TestATimerThatIsALittleWrongHasNoConfirmedTime(t *testing.T) {
	bug := openbug.Expect(t, "wrong-timer-moves-expiry")
	const stop = 2 * time.Second
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	s := w.servers[0]
	s.wakeAt = w.now + time.Hour
	w.runFor(stop, noCheck)
	s.zero, s.wrong, s.wakeAt = s.zero+stop, -stop, 0
	if s.Beat(w.timer(s)); s.Confirmed && w.lead(s).Abs() > Tolerance {
		bug.Errorf("until its next pong, a server dates objects by a time that is out by %v", w.lead(s))
	}
	w.runFor(10*time.Second, noCheck)
	w.requireConfirmed(t, time.Second)
}
