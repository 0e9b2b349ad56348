package rescue

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// The target begins a merge afresh whenever its id changes, and a member's copy has no sum to serve as one.
func TestTheNextCallOfALongRecoveryResumesAMembersMerge(t *testing.T) {
	for pause, resumes := range map[time.Duration]bool{time.Second: true, 2 * timing.PacedPull: false} {
		s := newDiskStage(stable(1, 1, 2, 3), false)
		call := func() uint64 {
			NewRecovery(1, nobodyGone{}, []*Shard{s.rescue})
			s.rescue.salvage(reconfig.ForRecovery, reconfig.Source{Server: 2}, 4, 0)
			return last[*reconfig.Merge](s.told).ID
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
	repeat := &reconfig.Merge{ID: 1, Purpose: reconfig.ForRecovery, Source: reconfig.Source{Server: 2}}
	s.rescue.merge(2, repeat)
	s.runFor(2 * timing.Stall)
	s.rescue.mergePage(2, &reconfig.Page{ID: last[*reconfig.ReadPage](s.told).ID, More: true, After: "a"})
	s.runFor(2 * timing.Stall)
	s.told = nil
	if s.rescue.merge(2, repeat); last[*reconfig.ReadPage](s.told) != nil {
		t.Fatal("it asked again for a page that has taken no longer than the last")
	}
}

func TestAHandoffEndsWithARecoverysMergeOnlyIfItsCopyIsTheSame(t *testing.T) {
	source, none := reconfig.Source{Server: 2}, register.Digest{}
	for _, tc := range []struct {
		read, handedOn register.Digest
		shared         bool
	}{{register.Digest{1}, register.Digest{1}, true}, {register.Digest{1}, register.Digest{2}, false}, {none, none, false}} {
		s := merged(reconfig.Record{View: stable(1, 2, 3, 4)})
		handOn := func() (asked, ended bool) {
			s.told = nil
			s.rescue.merge(2, &reconfig.Merge{ID: 7, Purpose: reconfig.ForHandoff, Source: source, Digest: tc.handedOn})
			s.runFor(0)
			return last[*reconfig.ReadPage](s.told) != nil, last[*reconfig.Merged](s.told) != nil && last[*reconfig.Merged](s.told).ID == 7
		}
		s.readFrom(source, reconfig.Page{Digest: tc.read, More: true, After: "a"})
		s.runFor(2 * timing.PacedPull) // the next page is lost, and the recovery is given up
		if asked, ended := handOn(); !asked || ended || last[*reconfig.ReadPage](s.told).After != "a" {
			t.Fatal("the handoff doesn't take the merge up where it has stalled")
		}
		s.rescue.mergePage(2, &reconfig.Page{ID: last[*reconfig.ReadPage](s.told).ID})
		if asked, ended := handOn(); ended != tc.shared || asked == tc.shared {
			t.Errorf("%+v: it has ended: %v, and reads again: %v", tc, ended, asked)
		}
	}
}
