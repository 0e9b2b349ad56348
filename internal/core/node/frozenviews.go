package node

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// viewsPerChunk are copied for one that has changed.
const viewsPerChunk = 16

// frozenViews is every shard's view as of one moment, for work that is done off the loop. Its chunks never change, so each
// snapshot shares with the last all those in which no view has. The loop then copies kilobytes, where all the views are megabytes.
type frozenViews [][]quorum.View

// thaw returns a copy that the caller may change. Any goroutine may call it.
func (f frozenViews) thaw() []quorum.View { return slices.Concat(f...) }

// freeze takes a snapshot.
func (t *shardTable) freeze() frozenViews {
	if t.frozen == nil {
		views := slices.Clone(t.everyView())
		t.frozen = slices.Collect(slices.Chunk(views, viewsPerChunk))
	}
	for i, chunk := range t.frozen {
		if chunk == nil {
			t.frozen[i] = slices.Clone(t.views[i*viewsPerChunk : min((i+1)*viewsPerChunk, len(t.views))])
			t.visits += viewsPerChunk
		}
	}
	return slices.Clone(t.frozen)
}

// outdateFrozen follows each change of a view, and each new shard.
func (t *shardTable) outdateFrozen(id quorum.Shard) {
	if chunk := int(id) / viewsPerChunk; t.frozen != nil && chunk == len(t.frozen) {
		t.frozen = append(t.frozen, nil)
	} else if t.frozen != nil && plant.Bug != "a snapshot keeps a view that has changed" {
		t.frozen[chunk] = nil
	}
}
