package clock

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// A hypervisor moves both of one machine's clocks, or stops them, by less than a process may be late.
func TestATimerThatIsALittleWrongHasNoConfirmedTime(t *testing.T) {
	bug := openbug.Expect(t, "wrong-timer-moves-expiry")
	for _, leap := range []time.Duration{2 * time.Second, -2 * time.Second} {
		w := newTimeWorld(1, 3)
		w.requireConfirmed(t, 5*time.Second)
		s := w.servers[0]
		if leap < 0 {
			s.wakeAt = w.now + time.Hour
			w.runFor(-leap, noCheck)
		}
		s.zero, s.wrong, s.wakeAt = s.zero-leap, leap, 0
		if s.Beat(w.timer(s)); s.Confirmed && w.lead(s).Abs() > Tolerance {
			bug.Errorf("until its next pong, a server dates objects by a time that is out by %v", w.lead(s))
		}
		w.runFor(10*time.Second, noCheck)
		w.requireConfirmed(t, time.Second)
	}
}
