package server

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/mesh"
)

func TestARevocationIsDatedByMostMachines(t *testing.T) {
	for machine, want := range map[placement.Machine]time.Duration{7: 0, 0: -time.Hour} {
		members := make([]mesh.Member, 5)
		for i := range members {
			m := &members[i]
			if m.ID, m.Machine = quorum.ServerID(i+1), placement.Machine(i); i < 3 {
				m.Machine, m.ClockError = machine, -3600
			}
		}
		if got := commonClockError(1, -time.Hour, members); got != want {
			t.Errorf("with three slow servers of five on machine %d, the common error is %v, not %v", machine, got, want)
		}
	}
}
