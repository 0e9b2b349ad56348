package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// deathOfOneInFifteen plays a silent death with five copies, and starts a replacement.
func deathOfOneInFifteen(t *testing.T, script func(s scene, dead, replacement *process, seats int)) {
	m := withHeartbeats(15, 3)
	m.Replicas, m.Shards, m.Objects = 5, 48, maxObjects
	playWith(t, m, func(s scene) {
		dead := s.member(0)
		for _, o := range s.objects {
			s.doTo(o, dead.id, opWrite)
		}
		seats := dead.node.Status().Health().Load[dead.id]
		dead.pause(time.Hour)
		s.addServer(dead.region)
		s.runFor(100 * ms)
		script(s, dead, s.machines[len(s.machines)-1].proc, seats)
	})
}

// requireComplete fails unless every shard has five complete copies, none of them on the dead.
func (s scene) requireComplete(observer *process, dead ...quorum.ServerID) {
	h := observer.node.Status().Health()
	s.require(len(h.Degraded) == 0, "some shards are short of a copy")
	for _, id := range dead {
		s.require(h.Load[id] == 0, "a dead server has seats")
	}
}

func TestAReplacementRelievesTheStandIns(t *testing.T) {
	deathOfOneInFifteen(t, func(s scene, dead, replacement *process, seats int) {
		s.runFor(10 * time.Second)
		s.requireComplete(replacement, dead.id)
		s.require(s.standIns() == seats, "the votes were not restored first")
		s.require(s.marks[string(reconfig.Backfilled)] == 0 && s.marks[string(reconfig.Warming)] == seats, "some shard was copied twice")
		s.require(replacement.node.Status().Health().Load[replacement.id] == seats, "the replacement didn't inherit the seats")
	})
}

// Gossip goes on listing the paused replacement, so the plan goes on counting on it.
func TestStandInsCopyIfTheReplacementNeverDoes(t *testing.T) {
	deathOfOneInFifteen(t, func(s scene, dead, replacement *process, _ int) {
		s.runFor(500 * ms)
		replacement.pause(time.Hour)
		s.runFor(70 * time.Second)
		s.requireComplete(s.member(1), dead.id, replacement.id)
	})
}

func TestStandInsStopWaitingForTheReplacementAtASecondDeath(t *testing.T) {
	deathOfOneInFifteen(t, func(s scene, dead, replacement *process, _ int) {
		s.runFor(500 * ms)
		replacement.pause(time.Hour)
		s.runFor(5 * time.Second)
		s.require(len(s.installed().StandIns) == 1, "the stand-in didn't wait")
		second := s.member(1)
		second.pause(time.Hour)
		s.runFor(8 * time.Second)
		s.require(len(s.installed().StandIns) < 2 && !s.installed().Has(second.id), "the shard still has only three complete copies")
	})
}

// The first stand-in has only just begun to listen for the second dead member, so nobody may wait for it to invite.
func TestASecondSwapDoesNotWaitForTheFirstStandInsTurn(t *testing.T) {
	for first := range 5 {
		m := withHeartbeats(7+first, 1)
		m.Replicas = 5
		for second := range first {
			playWith(t, m, func(s scene) {
				dead := []quorum.ServerID{s.member(first).id, s.member(second).id}
				s.member(first).pause(time.Hour)
				s.member(second).pause(time.Hour)
				s.runFor(1400 * ms)
				s.require(!s.installed().Has(dead[0]) && !s.installed().Has(dead[1]), "a dead member still has its seat")
			})
		}
	}
}
