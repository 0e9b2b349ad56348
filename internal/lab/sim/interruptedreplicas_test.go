package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
)

// A server dies with a change to three copies on its disk alone. It returns after a change to five has been confirmed.
func TestAnInterruptedChangeOfCopiesUndoesNoLaterOne(t *testing.T) {
	playWith(t, withServers(7), func(s scene) {
		steady, dying := s.machines[0], s.machines[6] // the higher id wins a tie
		s.loses = func(k *packet) bool {
			g, ok := k.Body.(*node.Gossip)
			return ok && g.Replication.Version > 0
		}
		s.askReplicas(dying.proc, 3)
		s.stepUntil(func() bool { return dying.disk.clusterConfig.Replication.Version > 0 })
		s.stop(dying)
		s.runFor(20 * time.Second)
		s.loses = nil

		s.askReplicas(steady.proc, 5)
		s.awaitDone(callLimit, "the change to five", func() bool { return s.replicaChanges.confirmed.Replicas == 5 })
		s.start(dying)
		s.runFor(time.Minute)
		if copies := steady.disk.clusterConfig.Copies(); copies != 5 {
			t.Errorf("five copies were confirmed last, and the cluster wants %d", copies)
		}
	})
}
