package sim

import (
	"testing"
	"time"
)

// The only survivor of a lost majority holds no seat, and its replacement comes 20 s after its notice.
func TestTheLastServerThatKnowsTheClusterDoesNotEndItsDrain(t *testing.T) {
	play(t, func(s scene) {
		s.addServer(s.machines[0].region)
		survivor := s.machines[3]
		s.runFor(15 * time.Second)
		s.require(survivor.disk.clusterConfig.Started, "the fourth server has not joined")
		s.destroy(1, 2, 3)
		s.runFor(15 * time.Second)
		s.drain(survivor)
		s.runFor(20 * time.Second)
		s.addServer(survivor.region)
		if s.runFor(2 * time.Minute); !s.rememberedWithout(survivor.id) {
			t.Error("no server that stays knows of the cluster")
		}
	})
}
