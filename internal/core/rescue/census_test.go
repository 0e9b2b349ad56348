package rescue

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// In the older view the server may take itself for a member, and so report no stray copy.
func TestACensusCountsNoAnswerFromAnOlderViewOfALostShard(t *testing.T) {
	view := stable(2, 1, 2, 3)
	r := NewRecovery(1, besideAKeeper{}, []*Shard{newDiskStage(view, false).rescue})
	if r.Count(4, []quorum.Epoch{stable(1, 4, 2, 3).Epoch()}, nil); r.Heard(4) {
		t.Error("an answer from an older view counts")
	}
	if r.Count(4, []quorum.Epoch{view.Epoch()}, nil); !r.Heard(4) {
		t.Error("an answer from this view doesn't count")
	}
}
