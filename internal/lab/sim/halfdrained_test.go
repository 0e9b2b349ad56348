package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

func TestARecoveryWaitsForAKeeperThatStoppedInItsDrain(t *testing.T) {
	play(t, func(s scene) {
		keeper := s.leaveOnlyAnOrphan()
		at := s.other(keeper)
		s.loses = is[*reconfig.Page]
		s.drain(keeper)
		s.runFor(2 * time.Second)
		s.stop(keeper)
		s.loses = nil
		s.runFor(time.Minute)
		s.hearEveryone(at)
		if _, err := at.node.Operator().Salvage(at.node.Status().View(0).Members()); err == nil {
			t.Errorf("recover doesn't ask for %v, which has the only copy", keeper)
		}
	})
}
