package reconfig

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// Server 1 stops during one handover, and hears next that a second has removed it. The members
// take a log only for the configuration that they know to have been its last.
func TestALeaverThatMissedAnInstallNamesItsLastConfiguration(t *testing.T) {
	s := newStage(1, quorum.View{Current: stable(1, 1, 2, 3).Current, Next: stable(2, 1, 2, 4).Current}, ghost)
	s.Learn(stable(3, 2, 4, 5))
	if s.runFor(0); last[*HandOnLog](s.told).Log.Config != 2 {
		t.Errorf("its log is of configuration %d", last[*HandOnLog](s.told).Log.Config)
	}
}
