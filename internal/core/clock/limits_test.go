package clock

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// Every wall clock is ten minutes slow when the cluster stops for a minute, so that minute is left out. Later they are set right.
// In the twin history they were right, the lead was real, and every machine is then suspended for ten minutes.
func TestSlowClocksThatAreSetRightAfterAnOutageEndNoLifeEarly(t *testing.T) {
	bug := openbug.Expect(t, "slow-clocks-set-right-expire-early")
	const slowBy = 10 * time.Minute
	var readings [2]Reading
	for i, suspended := range []bool{false, true} {
		w := newTimeWorld(1, 3)
		w.requireConfirmed(t, 5*time.Second)
		for _, s := range w.servers {
			s.wrong = -slowBy
			w.requireConfirmed(t, 5*time.Second)
		}
		w.now += time.Minute
		for _, s := range w.servers {
			w.boot(s)
		}
		w.runFor(10*time.Second, noCheck)
		first := w.servers[0]
		was := w.lead(first)
		if suspended {
			w.now += slowBy
		}
		for _, s := range w.servers {
			if suspended {
				s.zero += slowBy
			} else {
				s.wrong = 0
			}
		}
		if w.runFor(10*time.Second, noCheck); !first.Confirmed {
			t.Fatal("the time is not confirmed")
		}
		if readings[i] = first.Read(w.timer(first)); w.lead(first)-was > Tolerance && !suspended {
			bug.Errorf("objects go early by %v", w.lead(first)-was)
		}
	}
	if readings[0] != readings[1] {
		t.Errorf("the servers can tell the two histories apart: %+v", readings)
	}
}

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
