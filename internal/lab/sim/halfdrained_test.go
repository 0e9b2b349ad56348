package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestARecoveryWaitsForAKeeperThatStoppedInItsDrain(t *testing.T) {
	bug := openbug.Expect(t, "recover-skips-half-drained-keeper")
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
		if _, err := at.node.Salvage(at.node.View(0).Members()); err == nil {
			bug.Errorf("recover doesn't ask for %v, which has the only copy", keeper)
		}
	})
}
