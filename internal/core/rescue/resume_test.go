package rescue

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// The target begins a merge afresh whenever its id changes, and a member's copy has no sum to serve as one.
func TestTheNextCallOfALongRecoveryResumesAMembersMerge(t *testing.T) {
	for pause, resumes := range map[time.Duration]bool{time.Second: true, 2 * timing.PacedPull: false} {
		s := newDiskStage(stable(1, 1, 2, 3), false)
		call := func() uint64 {
			NewRecovery(1, nobodyGone{}, []*Shard{s.rescue})
			s.rescue.salvage(reconfig.ForRecovery, reconfig.Source{Server: 2}, 4, 0)
			return s.last(reconfig.Merge).ID
		}
		first := call()
		if s.now += pause; (call() == first) != resumes {
			t.Errorf("after %v, the merge is resumed: %v", pause, !resumes)
		}
	}
}

type nobodyGone struct{ Fleet }

func (nobodyGone) Gone(quorum.ServerID) bool { return false }

func TestAMergeOnASlowLinkAsksForEachPageOnce(t *testing.T) {
	s := merged(reconfig.Record{View: stable(1, 2, 3, 4)})
	repeat := &reconfig.Message{Kind: reconfig.Merge, ID: 1, Purpose: reconfig.ForRecovery, Source: reconfig.Source{Server: 2}}
	s.rescue.merge(2, repeat)
	s.runFor(2 * timing.Stall)
	s.rescue.mergePage(2, &reconfig.Message{ID: s.last(reconfig.ReadPage).ID, More: true, After: "a"})
	s.runFor(2 * timing.Stall)
	s.told = nil
	if s.rescue.merge(2, repeat); s.last(reconfig.ReadPage) != nil {
		t.Fatal("it asked again for a page that has taken no longer than the last")
	}
}
