package node

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

type boundHost struct {
	clockOnly
	saved uint64
}

func (h *boundHost) Time() uint64 { return 100e6 }

func (h *boundHost) SaveTimeBound(bound uint64) uint64 {
	h.saved = bound
	return 1
}

// A server that starts without its votes has seen as far as its bound, and tells its peers, who tell it.
// If that raised the bound, quick restarts would take it ever further into the future.
func TestABoundThatComesBackRaisesNoBound(t *testing.T) {
	const bound = 103e6
	h := &boundHost{}
	b := &timeBound{env: newEnv(Config{ID: 1, Region: "a", Boot: 7}, h), atStart: bound, written: bound, synced: bound}
	if !b.admits(nil, 2, Envelope{Body: &reconfig.Listing{Seen: bound}}) || h.saved != 0 {
		t.Errorf("a server's own bound was held up, or raised it to %d", h.saved)
	}
	if b.admits(nil, 2, Envelope{Body: &reconfig.Listing{Seen: bound + 1}}) || h.saved <= bound {
		t.Errorf("a later time was admitted at once, or left the bound at %d", h.saved)
	}
}

// Two servers restart in turn without their votes, and each tells the other its bound. Here the clock stands still,
// which is the worst case. A vote log takes no write once it has seen a time that is a retry window ahead.
func TestRestartsInTurnRaiseNoBoundsIntoTheFuture(t *testing.T) {
	hosts := []*boundHost{{saved: 104e6}, {saved: 103e6}}
	for turn := range 6 {
		restarted, h := hosts[turn%2], hosts[1-turn%2]
		b := &timeBound{env: newEnv(Config{ID: 1, Region: "a", Boot: 7}, h), atStart: h.saved, written: h.saved, synced: h.saved}
		b.admits(nil, 2, Envelope{Body: &reconfig.Listing{Seen: restarted.saved}})
	}
	if ahead := hosts[0].saved - hosts[0].Time(); ahead > micros(timing.RetryWindow) {
		t.Errorf("with no write, a bound is %d s ahead of the clock", ahead/1e6)
	}
}

// A peer with a fast clock has seen a later time in each message. Values that arrive uncovered are dropped, so the bound must get ahead.
func TestABoundGetsAheadOfASeenTimeThatKeepsRising(t *testing.T) {
	h := &boundHost{}
	b := &timeBound{env: newEnv(Config{ID: 1, Region: "a", Boot: 7}, h)}
	for seen := uint64(200e6); seen < 200e6+2; seen++ {
		if b.coversSeen(seen); h.saved < seen {
			t.Fatalf("a bound of %d does not cover %d", h.saved, seen)
		}
	}
	if h.saved < 200e6+micros(timing.BoundLead) {
		t.Errorf("the bound is only %d", h.saved)
	}
}
