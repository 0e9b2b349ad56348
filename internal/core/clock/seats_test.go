package clock

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// worldOfShards has servers that all hear each other, and a lead.
func worldOfShards(size int, views ...quorum.View) *timeWorld {
	w := newTimeWorld(1, size)
	w.views = views
	for _, s := range w.servers {
		for _, peer := range w.servers {
			s.near.Add(peer.id)
		}
		w.boot(s)
	}
	w.setWalls(time.Hour)
	w.setWalls(0)
	return w
}

// restartLater stops these servers for a minute.
func (w *timeWorld) restartLater(servers ...*timeServer) {
	for _, s := range servers {
		w.stop(s)
	}
	w.runFor(time.Minute, noCheck)
	for _, s := range servers {
		w.boot(s)
	}
	w.runFor(10*time.Second, noCheck)
}

// The two that are cut off may not have heard that the handover began, or be alone in knowing that it ended.
func TestAWordIsRefusedWithoutEitherMajorityOfAHandover(t *testing.T) {
	present, missing := quorum.Config{Number: 1, Members: quorum.Set{1, 2, 3}}, quorum.Config{Number: 1, Members: quorum.Set{2, 3, 6}}
	for _, handover := range []quorum.View{{Current: present, Next: missing}, {Current: missing, Next: present}} {
		handover.Next.Number++
		w := worldOfShards(6, quorum.View{Current: present}, quorum.View{Current: present}, handover)
		w.cut = 2
		w.restartLater(w.servers[0], w.servers[1], w.servers[3], w.servers[4])
		w.confirmWithout(t, w.servers[0], 3, 6)
		if w.runFor(10*time.Second, noCheck); !w.servers[0].Confirmed {
			t.Errorf("with %v, the word confirmed nothing", handover)
		}
	}
}

// Servers 4 and 5 hold shards of another space with the third, and have no vote on the time.
func TestAServerThatRanOnJudgesNothingBesideTheMembersOfAnotherSpace(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := worldOfShards(5, quorum.View{Current: quorum.Config{Members: quorum.Set{1, 2, 3}}})
		third, fourth := w.servers[2], w.servers[3]
		w.cut = 2
		w.restartLater(w.servers[0], w.servers[1], fourth, w.servers[4])
		succeed(t, w.confirm(w.servers[0]))
		w.runFor(15*time.Second, noCheck)
		was := w.lead(fourth)
		w.stop(w.servers[0])
		w.stop(w.servers[1])
		if w.cut = -1; restarts {
			w.boot(fourth)
			w.stop(w.servers[4])
		}
		w.hearAndSave(third, fourth) // the handshake
		w.runFor(30*time.Second, w.noGain(t, was))
	}
}
