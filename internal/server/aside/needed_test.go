package aside

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/store"
)

func TestASetAsideDiskIsKeptWhileAShardNamesIt(t *testing.T) {
	// Server 2 announced a restart, so no shard looks short of a copy.
	h := node.Health{
		Servers: []placement.Server{{ID: 1, State: placement.Live}, {ID: 2, State: placement.Restarting}},
		Load:    map[quorum.ServerID]int{1: 8, 2: 8},
	}
	for id, want := range map[quorum.ServerID]bool{2: true, 0: true, 3: false} {
		if got := mayNeed(h, store.SetAsideDisk{ID: id}); got != want {
			t.Errorf("the disk of server %d is needed: %v", id, got)
		}
	}
	if h.Degraded = []quorum.Shard{5}; !mayNeed(h, store.SetAsideDisk{ID: 3}) {
		t.Error("a disk isn't needed while a shard is short of a copy")
	}
}
