package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// The only survivor of a lost majority holds no objects, and its replacement is not admitted before it has drained.
func TestTheLastServerThatKnowsTheClusterDoesNotEndItsDrain(t *testing.T) {
	bug := openbug.Expect(t, "last-drain-forgets-cluster")
	play(t, func(s scene) {
		survivor := s.machines[0]
		s.destroy(2, 3)
		s.runFor(15 * time.Second)
		s.addServer(survivor.region)
		s.cutBothWays(survivor, s.machines[len(s.machines)-1], time.Minute)
		s.drain(survivor)
		if s.runFor(2 * time.Minute); !s.rememberedWithout(survivor.id) {
			bug.Error("no server that stays knows of the cluster")
		}
	})
}
