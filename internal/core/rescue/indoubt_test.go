package rescue

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// wornHeir is a heirStage whose disk puts off every load of "k".
type wornHeir struct{ heirStage }

func (s wornHeir) LoadMany(names []string, done func([]register.Version)) {
	if !slices.Contains(names, "k") {
		s.heirStage.LoadMany(names, done)
	}
}

func TestARefusedValueThatIsInDoubtStopsNoMerge(t *testing.T) {
	s := wornHeir{heirStage{diskStage{&stage{}}, map[string]register.Version{}, new([]reconfig.Step)}}
	s.Shard = reconfig.NewShard(1, s, reconfig.Record{View: stable(2, 2, 3, 4)})
	s.rescue = NewShard(0, 1, s, s.Shard, nil, 0)
	s.Wake()
	s.Salvage.Open()
	disk, whole := withGaps(underCollected{rmw: 1}.page()), reconfig.Page{AsOf: 3, Horizon: afterGC}
	for i, page := range []reconfig.Page{disk, whole} {
		page.ID = uint64(i + 1)
		j := &merge{requester: 2, source: reconfig.Source{Server: 2}, pageID: page.ID}
		s.rescue.era().merges = append(s.rescue.era().merges, j)
		s.rescue.mergePage(2, &page)
		s.Damage.ValueUnreadable("k", s.Copy().Entry("k").Tag, true)
		if s.runFor(5 * time.Second); !j.done {
			t.Fatalf("merge %d has not ended", i)
		}
	}
	if s.fate() != inDoubt || !slices.Contains(*s.steps, reconfig.LeftInDoubt) {
		t.Errorf("its fate is %d, after the steps %v", s.fate(), *s.steps)
	}
}

// The whole copy missed the object's creation, and the only disk that has it has lost the shard's record. A deleted object leaves the same bytes.
func TestAMergeSavesALiveObjectWhoseDiskHasLostItsRecord(t *testing.T) {
	disk := underCollected{register.Horizon{}, 1, 25}.page()
	s := merged(reconfig.Record{View: stable(2, 1, 2, 3), Since: 1, Horizon: afterGC}, disk)
	if s.requireDoubt(t, "a member", "", string(disk.Objects[1].Version.Value.Data)); !slices.Contains(*s.steps, reconfig.LeftInDoubt) {
		t.Error("the server doesn't say so")
	}
}
