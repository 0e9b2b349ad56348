package faults

import (
	"fmt"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

func TestNoSnapshotShowsPartOfARestoredTransaction(t *testing.T) {
	bug := openbug.Expect(t, "restore-shows-torn-transactions")
	from, to := startGameSpace(t), startGameSpace(t)
	steps := make([]client.Step, 128)
	for i := range steps {
		steps[i] = client.Put(fmt.Sprint("{bank}/", i), nil)
	}
	from.commit(steps...)
	b, opts := backedUp(t, from.db), restoreOptions
	opts.Parallel = 1
	ctx, ended := bounded(t), make(chan error, 1)
	go func() {
		_, err := b.Restore(ctx, to.db, backup.Refuse, opts)
		ended <- err
	}()
	torn, found := 0, 0
	for last := false; !last; {
		last = len(ended) > 0
		objects, err := to.game.SnapshotPlace(ctx, "{bank}", "")
		must(t, err)
		if found = len(objects); found != 0 && found != len(steps) {
			torn++
		}
	}
	if must(t, <-ended); found != len(steps) {
		t.Errorf("after the restore, the place has %d objects", found)
	}
	if torn > 0 {
		bug.Errorf("%d snapshots had only a part of the transaction", torn)
	}
}
