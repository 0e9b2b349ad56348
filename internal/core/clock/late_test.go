package clock

import (
	"testing"
	"time"
)

// leap moves both of a machine's clocks forward.
func (s *timeServer) leap(by time.Duration) { s.zero, s.wrong = s.zero-by, s.wrong+by }

// askAgain is one round trip.
func (w *timeWorld) askAgain(s, peer *timeServer) {
	w.now += time.Millisecond
	s.Observe(peer.id, peer.Read(w.timer(peer)), w.timer(s), 0, time.Millisecond)
}

// Every machine of one region leaps.
func TestASmallLeapOfBothClocksIsNeverConfirmed(t *testing.T) {
	for _, size := range []int{3, 6, 9} {
		for seed := range uint64(18) {
			w, by := newTimeWorld(seed, size), 1100*time.Millisecond+time.Duration(seed)*100*time.Millisecond
			w.requireConfirmed(t, 5*time.Second)
			for _, s := range w.servers {
				if s.region() == 2 {
					s.leap(by)
				}
			}
			w.runFor(10*time.Second, func(s *timeServer) {
				if s.Confirmed && w.lead(s).Abs() > Tolerance {
					t.Fatalf("of %d servers, one has a confirmed time that is out by %v", size, w.lead(s))
				}
			})
			w.requireConfirmed(t, time.Second)
		}
	}
}

func TestAPongThatWasOnItsWayBearsOutNoSmallLeap(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	s, peer := w.servers[0], w.servers[1]
	s.leap(2 * time.Second)
	if s.Observe(peer.id, peer.Read(w.timer(peer)), w.timer(s), 0, 2*time.Second); s.Confirmed {
		t.Error("a pong to a ping from before the leap confirmed the time")
	}
}

func TestAShortFreezeBesideASilentMemberCostsOneRoundTrip(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	s := w.servers[0]
	w.now += 2 * time.Second
	if s.Beat(w.timer(s)); s.Status() != TooFewClocks {
		t.Errorf("after the freeze the status is %d", s.Status())
	}
	if w.askAgain(s, w.servers[1]); !s.Confirmed {
		t.Error("a majority doesn't confirm the time")
	}
}

func TestAShortFreezeCostsAnOnlyMemberNothing(t *testing.T) {
	w := newTimeWorld(1, 1)
	w.requireConfirmed(t, 5*time.Second)
	s := w.servers[0]
	w.now += 2 * time.Second
	if s.CheckGap(w.timer(s)); !s.Confirmed {
		t.Error("it waits for peers, and has none")
	}
}

// It is no shard's majority with the one peer that it reaches, but can relay through that one.
func TestAfterAShortFreezeARelayNeedsOnlyThePeersThatItReaches(t *testing.T) {
	w := newTimeWorld(1, 9)
	w.requireConfirmed(t, 5*time.Second)
	s := w.servers[0]
	for _, peer := range w.servers {
		s.Forget(peer.id)
	}
	w.now += 2 * time.Second
	if s.Beat(w.timer(s)); s.Confirmed {
		t.Error("the time is confirmed, though nobody was asked")
	}
	if w.askAgain(s, w.servers[4]); !s.Confirmed {
		t.Error("its only peer doesn't confirm the time")
	}
}
