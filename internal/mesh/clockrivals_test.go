package mesh

import (
	"testing"
	"time"
)

// hearAndSave gives a server one reading of a peer's, and then syncs its disk.
func (w *timeWorld) hearAndSave(s, peer *timeServer) {
	s.observe(peer.id, peer.read(w.timer(peer)), w.timer(s), 0, 0)
	saved, _ := s.record(w.timer(s))
	s.saved, s.savedLed, s.savedLine = saved.Time, saved.Led, saved.Line
	s.noteSaved(saved.Line, w.timer(s))
}

// At a cold start with a lead, two servers each hear only the third, and begin the same line 30 s apart. The third settles it
// with the later time. The loser is then heard by the winner, which doesn't know that it has won, or by the third.
func TestRivalsSettleOneTime(t *testing.T) {
	for listener := range 2 {
		w := worldWithALead(1)
		winner, third, loser := w.servers[0], w.servers[1], w.servers[2]
		w.stopAll()
		third.saved -= 30 * time.Second
		loser.saved -= 30 * time.Second
		for _, s := range w.servers {
			w.boot(s)
		}
		w.now += time.Second // the search for other members is over
		w.hearAndSave(winner, third)
		w.hearAndSave(loser, third)
		if w.hearAndSave(third, winner); !third.confirmed.Load() || w.lead(third)-w.lead(loser) < 20*time.Second {
			t.Fatal("the later time was not settled")
		}
		was, s := w.lead(third), w.servers[listener]
		third.forget(winner.id)
		if w.hearAndSave(s, loser); s.confirmed.Load() && s.line == third.line && was-w.lead(s) > clockTolerance {
			t.Errorf("line %d has two confirmed times, %v apart", s.line, was-w.lead(s))
		}
		w.stop(w.servers[1-listener])
		w.requireNoGain(t, was)
	}
}
