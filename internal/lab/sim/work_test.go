package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

func (s scene) rankedSeats() (seats uint64) {
	for _, p := range s.running() {
		seats += p.node.Work().RankedSeats
	}
	return seats
}

// The budgets of work.go hold meanwhile. With a limit of one seat, every review is cut short many times.
func TestReviewsInSlicesUnseatTheDead(t *testing.T) {
	for _, limit := range []int{1, 16, plain.Limits.RankedSeats} {
		m := withHeartbeats(4, 1)
		m.Shards, m.Limits.RankedSeats = 96, limit
		playWith(t, m, func(s scene) {
			dead, witness := s.member(0), s.member(1)
			dead.pause(time.Hour) // gossip goes on listing it, so the plan stays out of it
			s.awaitDone(timing.Exposure, "the loss of its seats", func() bool { return witness.node.Health().Load[dead.id] == 0 })
		})
	}
}

// To a server that is short of CPU, it looks as if all its peers had stopped.
func TestReviewsRankNothingWhileEveryPeerIsOverdue(t *testing.T) {
	m := withHeartbeats(18, 3)
	m.Shards = 96
	playWith(t, m, func(s scene) {
		s.runFor(20 * time.Second)
		observer := s.member(0)
		for _, p := range s.running() {
			if p != observer {
				p.pause(5 * time.Second)
			}
		}
		s.require(len(observer.node.ShardPeers()) > 2, "the scene needs a server with many peers")
		s.runFor(700 * ms)
		before := s.rankedSeats()
		s.runFor(4 * time.Second)
		s.require(s.rankedSeats() == before, "stand-ins were ranked for shards that have no quorum")
	})
}
