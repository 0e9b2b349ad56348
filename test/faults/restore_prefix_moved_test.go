package faults

import (
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

func TestARestoreOfAPrefixBringsNoMovedObjectBack(t *testing.T) {
	g := startGameSpace(t)
	copiesAfterRestore := func(order, prefix string) int {
		g.commit(client.Put("waiting/"+order, nil))
		folder := t.TempDir()
		_, err := backup.Take(bounded(t), g.db, folder, prefix, restoreOptions)
		must(t, err)
		b, err := backup.Open(bounded(t), folder, nil)
		must(t, err)
		g.commit(client.Delete("waiting/"+order), client.Put("done/"+order, nil))
		_, err = b.Restore(bounded(t), g.db, backup.Keep, restoreOptions)
		must(t, err)
		objects, err := g.game.SnapshotPlace(bounded(t), order, "")
		must(t, err)
		return len(objects)
	}
	if n := copiesAfterRestore("{first}", ""); n != 1 {
		t.Errorf("after the restore of a whole backup, the place has %d objects", n)
	}
	if copiesAfterRestore("{second}", "waiting/") == 2 {
		t.Error("the order is both waiting and done")
	}
}
