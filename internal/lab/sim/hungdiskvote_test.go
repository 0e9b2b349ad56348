package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// One of three servers takes longer to sync than any call waits. Its heartbeats go on.
func TestAServerWhoseDiskHangsIsNoSpareVote(t *testing.T) {
	bug := openbug.Expect(t, "hung-disk-counts-as-vote")
	playWard(t, withWard(3, 3), func(w *ward) {
		hung, sound := w.machines[0], w.machines[1].proc
		w.require(len(sound.node.Health().Exposed) == 0 && sound.node.Needed() == 0, "no server can be spared, though all are well")
		w.infect(hung, slowDisk)
		hung.slowSync = 9 * time.Second
		w.awaitDone(2*time.Minute, "the report of the slow disk", func() bool {
			return slices.ContainsFunc(sound.node.Health().Servers, func(s placement.Server) bool { return s.Sickness.Cause == health.SlowDisk })
		})
		if len(sound.node.Health().Exposed) == 0 {
			bug.Error("every shard is said to be able to lose another server")
		}
		if sound.node.Needed() == 0 {
			bug.Error("one of the two sound servers is cleared to restart")
		}
	})
}
