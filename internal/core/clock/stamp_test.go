package clock

import (
	"testing"
	"time"
)

// stopClocks is a pause in which a hypervisor stops both of a machine's clocks.
func (w *timeWorld) stopClocks(s *timeServer, d time.Duration) {
	began := w.now
	s.wakeAt = w.now + time.Hour
	w.runFor(d, noCheck)
	s.zero, s.wrong, s.wakeAt = s.zero+w.now-began, s.wrong-(w.now-began), 0
}

func (w *timeWorld) stamp(to, from *timeServer, delay time.Duration) {
	to.HearStamp(from.id, from.At(w.timer(from))-delay, w.timer(to))
}

// Each server's clocks stop in turn, and twice.
func TestAStampShowsThatBothClocksHaveStopped(t *testing.T) {
	for _, size := range []int{3, 6, 9} {
		for seed := range uint64(12) {
			w := newTimeWorld(seed, size)
			w.requireConfirmed(t, 5*time.Second)
			s, peer := w.servers[0], w.servers[1]
			for range 2 {
				w.stopClocks(s, 1100*time.Millisecond+time.Duration(seed)*time.Second)
				before := s.Overtaken
				if seed%2 == 1 { // on a new link, a reading comes first
					w.askAgain(s, peer)
				}
				if w.stamp(s, peer, 0); s.Confirmed || s.Overtaken == before {
					t.Fatalf("%d servers, seed %d: a time that is out by %v is not overtaken", size, seed, w.lead(s))
				}
				w.runFor(10*time.Second, func(s *timeServer) {
					if s.Confirmed && w.lead(s).Abs() > Tolerance {
						t.Fatalf("%d servers, seed %d: a confirmed time is out by %v", size, seed, w.lead(s))
					}
				})
				w.requireConfirmed(t, time.Second)
			}
		}
	}
}

// A write was dated meanwhile, and its answers come last.
func TestPongsThatCorrectAStopShowItToo(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	s := w.servers[0]
	w.stopClocks(s, 2*time.Second)
	before := s.Overtaken
	w.askAgain(s, w.servers[1])
	w.askAgain(s, w.servers[2])
	if w.stamp(s, w.servers[1], 0); !s.Confirmed || s.Overtaken == before {
		t.Errorf("confirmed: %t; overtaken: %t", s.Confirmed, s.Overtaken != before)
	}
}

func TestAFreezeIsNoStop(t *testing.T) {
	for _, freeze := range []time.Duration{2 * time.Second, time.Minute} {
		w := newTimeWorld(1, 3)
		w.requireConfirmed(t, 5*time.Second)
		s, before := w.servers[0], w.servers[0].Overtaken
		s.wakeAt = w.now + time.Hour
		w.runFor(freeze, noCheck)
		s.wakeAt = 0
		w.stamp(s, w.servers[1], 0)
		if w.requireConfirmed(t, 5*time.Second); s.Overtaken != before {
			t.Errorf("after a freeze of %v, what it had dated is in doubt", freeze)
		}
	}
}

func TestAStampThatIsLateChangesNothing(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	s, before := w.servers[0], w.servers[0].Overtaken
	for _, delay := range []time.Duration{-Tolerance / 2, 0, time.Hour} {
		if w.stamp(s, w.servers[1], delay); !s.Confirmed || s.Overtaken != before {
			t.Errorf("a stamp that is %v old puts the time in doubt", delay)
		}
	}
}

// The peer has drifted behind a cut, and goes on stamping its messages.
func TestAFastPeerCostsOneRoundTrip(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	s, right, fast := w.servers[0], w.servers[1], w.servers[2]
	fast.Offset += time.Minute
	w.stamp(s, fast, 0)
	w.askAgain(s, fast)
	w.askAgain(s, right)
	for range 3 {
		if w.stamp(s, fast, 0); !s.Confirmed || w.lead(s).Abs() > Jump {
			t.Fatalf("the right clock is out by %v; confirmed: %t", w.lead(s), s.Confirmed)
		}
		w.askAgain(s, fast)
	}
}
