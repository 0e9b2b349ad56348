package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// crowdScene has nine servers. Every shard has a few calls, and the first may have a crowd.
type crowdScene struct {
	scene
	host *process // a member of the first
}

func playWithCrowd(t *testing.T, regions int, script func(crowdScene)) {
	t.Helper()
	m := withHeartbeats(9, regions)
	m.Shards = 48
	playWith(t, m, func(s scene) {
		s.grain = 10 * ms
		script(crowdScene{s, s.listener(s.chains[0].installed.Members[0])})
	})
}

// serve has the host answer so many calls a second for the first shard, and one for each of its others.
func (s crowdScene) serve(d time.Duration, crowd int, busy bool) {
	for end := s.now + d; s.now < end; s.runFor(time.Second) {
		if busy {
			s.host.busyUntil = s.now + 2*time.Second
		}
		for _, shard := range append(s.held(), make([]quorum.Shard, crowd)...) {
			s.host.run(func() {
				s.host.node.DoAt(s.host.id, shard, node.Request{Op: node.Peek, Name: "k", Timeout: time.Second}, func(node.Reply) {})
			})
		}
	}
}

func (s crowdScene) held() (shards []quorum.Shard) {
	for shard, chain := range s.chains {
		if chain.installed.Has(s.host.id) {
			shards = append(shards, quorum.Shard(shard))
		}
	}
	return shards
}

func (s crowdScene) handovers() (n uint64) {
	for _, chain := range s.chains {
		n += chain.installed.Number - 1
	}
	return n
}

func TestACrowdedServerGivesUpOtherShardsUntilTheCrowdHasGone(t *testing.T) {
	playWithCrowd(t, 3, func(s crowdScene) {
		s.serve(2*time.Minute, 11, true)
		// The first has 12 calls a second, and each neighbour should take a third of that.
		if held := s.held(); len(held) != 16-8 || !slices.Contains(held, 0) {
			s.failf("the host has the shards %v", held)
		}
		before := s.handovers()
		s.serve(3*time.Minute, 11, false)
		s.require(before == 8 && s.handovers() == before && s.host.node.Health().Settled(), "the cluster is not at rest beside the crowd")
		s.serve(2*time.Minute, 0, false)
		s.require(len(s.held()) >= 15, "the host has not got its share back")
	})
}

// Six servers take what three give up, so each of those should give up two thirds of its crowd's work, and not eight ninths.
func TestACrowdedServerLeavesRoomForWhatTheOtherMembersGiveUp(t *testing.T) {
	playWithCrowd(t, 1, func(s crowdScene) {
		before := len(s.held())
		if s.serve(2*time.Minute, 10, true); before-len(s.held()) != 8 {
			s.failf("the host had %d shards, and has %v", before, s.held())
		}
	})
}

func TestNothingMovesForACrowdThatIsBriefOrLightOrEverywhere(t *testing.T) {
	playWithCrowd(t, 3, func(s crowdScene) {
		s.serve(40*time.Second, 30, true)
		s.serve(2*time.Minute, 30, false)
		s.serve(2*time.Minute, 0, true)
		s.require(s.handovers() == 0, "shards have moved")
	})
}
