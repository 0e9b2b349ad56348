package faults

import (
	"bytes"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

// Applications have updated and deleted the backup's names in the new cluster, just before the restore.
func TestARestoreLowersNoVersionOfANameThatWasJustUsed(t *testing.T) {
	if !*full {
		t.Skip("it waits for tombstones to grow old; run with -full")
	}
	t.Parallel()
	from := dial(t, start(t, cluster.Options{Shards: 2}).Target())
	before := versionsBeforeABackup(t, from)
	b := backedUp(t, from)
	db := dial(t, start(t, cluster.Options{Shards: 2, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}}).Target())
	for name := range before {
		_, err := db.Add(bounded(t), name, 1)
		must(t, err)
		must(t, db.Delete(bounded(t), name, client.IfPresent()))
	}
	out, err := b.Restore(bounded(t), db, backup.Refuse, restoreOptions)
	if must(t, err); out.Written != b.Objects {
		t.Errorf("of %d objects, the restore did %+v", b.Objects, out)
	}
	for name, old := range before {
		if o, err := db.Get(bounded(t), name); err == nil && bytes.Compare(o.Version, old) <= 0 {
			t.Errorf("the version of %s fell from %x to %x", name, old, o.Version)
		}
	}
}
