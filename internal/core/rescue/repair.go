package rescue

import (
	"github.com/theseus-mem/theseus/internal/core/timing"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A repair that has failed is tried again after timing.Retry, then twice that, and so on.
// After maxRepairRetries in one view it is left to anti-entropy.
const maxRepairRetries = 6

// Unrepaired retracts a damaged version that a majority lacks, and otherwise tries the repair again later.
func (s *Shard) Unrepaired(name string, unshared bool) {
	if unshared && s.shard.Serves() {
		s.retract(name)
	} else {
		s.repairLater()
	}
}

func (s *Shard) repairLater() {
	if s.era().repairDue || s.era().repairRetries == maxRepairRetries || !s.shard.Serves() || s.shard.Copy().Damaged() == 0 {
		return
	}
	s.after(timing.Retry<<s.era().repairRetries, func() {
		s.era().repairDue = false
		s.RepairDamaged()
	})
	s.era().repairDue, s.era().repairRetries = true, s.era().repairRetries+1
}

// RepairDamaged tries again to repair the values that are known to be damaged. A
// lost file may have held thousands, so they go at the pace of background copying.
func (s *Shard) RepairDamaged() {
	if s.era().repairing || !s.shard.Serves() || s.shard.Copy().Damaged() == 0 {
		return
	}
	entries, _ := s.shard.Copy().Entries("", s.shard.Copy().Damaged(), func(e register.Entry) bool { return e.Damaged })
	s.repairNext(entries)
}

func (s *Shard) repairNext(entries []register.Entry) {
	if s.era().repairing = len(entries) > 0; s.era().repairing {
		s.shard.PaceInEra(func() background.Work {
			s.shard.Copy().Repair(entries[0].Name)
			s.after(0, func() { s.repairNext(entries[1:]) })
			return background.Work{Objects: 1, Bytes: entries[0].Size}
		})
	}
}
