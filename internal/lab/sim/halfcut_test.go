package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// Gossip lists the newcomer as live, but it has no link to any server outside its own region.
func TestANewcomerThatCannotJoinIsPassedOverUntilItCan(t *testing.T) {
	m := plain
	m.Regions, m.Shards = 3, 8
	playWith(t, m, func(s scene) {
		leaver := s.machines[0]
		s.addServer(leaver.region)
		s.runFor(20 * time.Second)
		halfCut := quorum.ServerID(len(s.disks))
		s.loses = func(k *packet) bool {
			return (k.from.id == halfCut || k.to == halfCut) && k.from.region != s.disks[k.to].region
		}
		s.addServer(leaver.region)
		s.runFor(time.Second)
		s.drain(leaver)
		s.awaitDone(10*time.Second, "the drain", func() bool { return leaver.gone })

		s.loses = nil
		s.awaitDone(time.Minute, "the newcomer's share", func() bool {
			shards, _ := s.listener(halfCut).node.Status().Holding()
			return shards >= 3
		})
	})
}
