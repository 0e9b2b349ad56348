package clock

import (
	"testing"
	"time"
)

// hearAndSave gives a server one reading of a peer's, and then syncs its disk.
func (w *timeWorld) hearAndSave(s, peer *timeServer) {
	s.Observe(peer.id, peer.Read(w.timer(peer)), w.timer(s), 0, 0)
	if t, ok := s.ToSave(w.timer(s)); ok {
		s.saved, s.rest = t.Time, t
		s.NoteSaved(s.Proposals, w.timer(s))
	}
}

// With a lead, one member of three is down. At a cold start only one of the other two hears
// a server that has no seat, and has saved a time 30 s later.
func TestRivalsBesideASpareFindATime(t *testing.T) {
	w := worldOfFiveWithALead(1)
	later, earlier, spare := w.servers[0], w.servers[1], w.servers[3]
	w.stopAll()
	w.moveTo(2, w.servers[:3]...)
	spare.saved += 30 * time.Second
	for _, s := range []*timeServer{later, earlier, spare} {
		w.boot(s)
	}
	w.now += time.Second // the search for other members is over
	onItsWay := earlier.Read(w.timer(earlier))
	w.hearAndSave(earlier, later)
	w.hearAndSave(later, spare)
	later.Observe(earlier.id, onItsWay, w.timer(later), 0, 0)
	w.hearAndSave(spare, later)
	w.hearAndSave(earlier, spare)
	w.hearAndSave(later, spare)
	w.confirmAfterAWait(t, later)
	if w.runFor(time.Minute, noCheck); !later.Confirmed {
		t.Errorf("after a minute, two clocks are %v apart", w.lead(later)-w.lead(earlier))
	}
	w.boot(earlier)
	w.runUntil(t, "a restart to end the wait", func() bool { return later.Confirmed && earlier.Confirmed })
}

// At a cold start with a lead, two servers have saved times 30 s apart, and each hears only the third.
// The earlier is then heard by the later or by the third, and the other of those stops.
func TestRivalsSettleOneTime(t *testing.T) {
	for listener := range 2 {
		w := worldWithALead(1)
		later, third, earlier := w.servers[0], w.servers[1], w.servers[2]
		was := w.lead(later) - 30*time.Second // where the majority stopped
		w.stopAll()
		third.saved -= 30 * time.Second
		earlier.saved -= 30 * time.Second
		for _, s := range w.servers {
			w.boot(s)
		}
		w.now += time.Second // the search for other members is over
		w.hearAndSave(later, third)
		w.hearAndSave(earlier, third)
		w.hearAndSave(third, later)
		third.Forget(later.id)
		w.hearAndSave(w.servers[listener], earlier)
		w.stop(w.servers[1-listener])
		if listener == 1 { // nobody has heard every member
			w.confirmAfterAWait(t, third)
		}
		w.requireNoGain(t, was)
		for _, s := range w.servers {
			if w.runs(s) && was-w.lead(s) > Tolerance {
				t.Errorf("the clock of server %d went back by %v", s.id, was-w.lead(s))
			}
		}
	}
}

// A saved time is no wall clock's vote.
func TestASlowServerReportsItsWallClockAndNotItsLowerBound(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	w.stopAll()
	s := w.servers[0]
	s.wrong = -24 * time.Hour
	w.boot(s)
	if off := s.Read(w.timer(s)).Wall - (fleetTime + w.now + s.wrong); off.Abs() > Tolerance {
		t.Errorf("its reading is %v from its wall clock", off)
	}
}
