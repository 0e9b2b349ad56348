package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func (s scene) rankedSeats() (seats uint64) {
	for _, p := range s.running() {
		seats += p.node.Status().Work().RankedSeats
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
			s.awaitDone(timing.Exposure, "the loss of its seats", func() bool { return witness.node.Status().Health().Load[dead.id] == 0 })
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
		s.require(len(observer.node.Status().ShardPeers()) > 2, "the scene needs a server with many peers")
		s.runFor(700 * ms)
		before := s.rankedSeats()
		s.runFor(4 * time.Second)
		s.require(s.rankedSeats() == before, "stand-ins were ranked for shards that have no quorum")
	})
}

// Every server has had other copies, as the fleet has grown from six.
func TestTicksVisitOnlyHeldShards(t *testing.T) {
	const walks = 8 // in one tick; there are about five
	m := withHeartbeats(6, 3)
	m.Shards, m.CopyRate = 96, 100<<20
	playWith(t, m, func(s scene) {
		for i := range 18 {
			s.addServer(regionName(i % 3))
		}
		s.runFor(time.Minute)
		p := s.listener(1)
		held, _ := p.node.Status().Holding()
		s.require(p.node.Status().Health().Settled() && held <= m.Shards/5, "the scene needs a fleet at rest")
		before := p.node.Status().Work().VisitedShards
		s.runFor(10 * time.Second)
		ticks := int(10 * time.Second / (2 * timing.Tick)) // as often as heartbeats
		if visited := int(p.node.Status().Work().VisitedShards - before); visited > ticks*walks*held {
			s.failf("a server with %d copies visits %d shards in a tick", held, visited/ticks)
		}
	})
}

// A server may hold tens of thousands of shards, and ticks ten times a second while any server drains.
func TestTicksVisitOnlyShardsThatHaveSomethingDue(t *testing.T) {
	bug := openbug.Expect(t, "many-shards-stall-drain")
	m := withHeartbeats(3, 3)
	m.Shards = 512
	playWith(t, m, func(s scene) {
		s.runFor(time.Minute)
		p := s.listener(1)
		before := p.node.Status().Work().VisitedShards
		s.runFor(10 * time.Second)
		ticks := int(10 * time.Second / (2 * timing.Tick))
		if visited := int(p.node.Status().Work().VisitedShards-before) / ticks; visited >= m.Shards {
			bug.Errorf("a server with %d idle copies visits %d shards in a tick", m.Shards, visited)
		}
	})
}

// A real server judges its survey on another goroutine, while the node goes on.
func TestASurveyIsNotChangedByLaterEvents(t *testing.T) {
	m := withHeartbeats(6, 3)
	m.Shards = 16
	playWith(t, m, func(s scene) {
		p, found := s.member(0), map[*node.Survey]string{}
		s.kill(s.member(1))
		s.stop(s.member(2).machine)
		s.drain(s.listener(6).machine)
		for range 100 {
			survey := p.node.Status().Survey()
			found[survey] = fmt.Sprintf("%+v", survey.Health())
			s.runFor(50 * ms)
		}
		for survey, then := range found {
			if now := fmt.Sprintf("%+v", survey.Health()); now != then {
				s.failf("a survey found %s, and now finds %s", then, now)
			}
		}
	})
}
