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
	if w.runFor(time.Minute, noCheck); !later.Confirmed {
		t.Errorf("after a minute, two clocks are %v apart", w.lead(later)-w.lead(earlier))
	}
	w.boot(earlier)
	w.runUntil(t, "a restart to end the wait", func() bool { return later.Confirmed && earlier.Confirmed })
}
