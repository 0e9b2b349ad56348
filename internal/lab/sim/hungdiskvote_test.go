package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/placement"
)

// One of three servers takes longer to sync than any call waits. Its heartbeats go on.
func TestAServerWhoseDiskHangsIsNoSpareVote(t *testing.T) {
	playWard(t, withWard(3, 3), func(w *ward) {
		hung, sound := w.machines[0], w.machines[1].proc
		w.require(len(sound.node.Status().Health().Exposed) == 0 && sound.node.Status().Needed() == 0, "no server can be spared, though all are well")
		w.infect(hung, slowDisk)
		hung.slowSync = 9 * time.Second
		w.awaitDone(2*time.Minute, "the report of the slow disk", func() bool {
			return slices.ContainsFunc(sound.node.Status().Health().Servers, func(s placement.Server) bool { return s.Sickness.Cause == health.SlowDisk })
		})
		if len(sound.node.Status().Health().Exposed) == 0 {
			t.Error("every shard is said to be able to lose another server")
		}
		if sound.node.Status().Needed() == 0 {
			t.Error("one of the two sound servers is cleared to restart")
		}
	})
}

// Gossip goes round the cut, and each of the two forms a majority with the third.
func TestMembersThatCannotHearEachOtherAreNoMajority(t *testing.T) {
	playWith(t, withHeartbeats(3, 3), func(s scene) {
		for _, p := range s.running() {
			p.liedUntil = s.now + time.Minute
		}
		s.cutBothWays(s.member(0).machine, s.member(1).machine, 10*time.Second)
		s.runFor(5 * time.Second)
		third := s.member(2).node
		s.require(len(third.Status().Health().Exposed) == 1 && !third.Status().Health().Settled(), "the third says that any server can be lost")
		s.require(third.Status().Needed() == 1, "the third would restart")
		s.runFor(10 * time.Second)
		s.require(third.Status().Health().Settled() && third.Status().Needed() == 0, "the alarm outlasts the cut")
	})
}
