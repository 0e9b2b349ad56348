package mesh

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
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

// With a lead, a server begins a line. Its peers run a release that has no lines, and then show a later time.
func TestAnOlderReleaseIsNoRival(t *testing.T) {
	w := worldWithALead(1)
	s := w.servers[0]
	w.stopAll()
	w.boot(s)
	w.now += time.Second // the search for other members is over
	hear := func(id quorum.ServerID, cluster time.Duration) {
		s.observe(id, clockReading{Wall: fleetTime + w.now, Cluster: cluster}, w.timer(s), 0, 0)
	}
	hear(2, 0)
	theirs := s.at(w.timer(s)) + 30*time.Second
	for i := range 10 {
		s.noteSaved(s.line, w.timer(s))
		hear(quorum.ServerID(2+i%2), theirs)
	}
	if behind := theirs - s.at(w.timer(s)); !s.confirmed.Load() || behind.Abs() > clockTolerance {
		t.Errorf("it is %v behind them, on line %d; confirmed: %t", behind, s.line, s.confirmed.Load())
	}
}

// With a lead, one member of three is down. At a cold start the other two begin the same line 30 s apart,
// because only one has heard a server that has no seat, and a later saved time.
func TestRivalsBesideASpareFindATime(t *testing.T) {
	bug := openbug.Expect(t, "rivals-beside-spare-stay-in-doubt")
	w := worldOfFiveWithALead(1)
	later, earlier, spare := w.servers[0], w.servers[1], w.servers[3]
	w.stopAll()
	w.moveTo(2, w.servers[:3]...)
	spare.saved += 30 * time.Second
	for _, s := range []*timeServer{later, earlier, spare} {
		w.boot(s)
	}
	w.now += time.Second // the search for other members is over
	onItsWay := earlier.read(w.timer(earlier))
	w.hearAndSave(earlier, later)
	w.hearAndSave(later, spare)
	later.observe(earlier.id, onItsWay, w.timer(later), 0, 0)
	w.hearAndSave(spare, later)
	w.hearAndSave(earlier, spare)
	w.hearAndSave(later, spare)
	if w.runFor(time.Minute, noCheck); !later.confirmed.Load() {
		bug.Errorf("after a minute, two clocks on line %d are %v apart", later.line, w.lead(later)-w.lead(earlier))
	}
	w.boot(earlier)
	w.runUntil(t, "a restart to end the doubt", func() bool { return later.confirmed.Load() && earlier.confirmed.Load() })
}
