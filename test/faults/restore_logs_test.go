package faults

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

func TestOverwriteRestoresAPlaceWhoseNewLogHasJustBeenDeleted(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	db, backup := c.bankClient("a"), filepath.Join(t.TempDir(), "backup")
	log := "{room}/" + strings.Repeat("n", 900) // which is slow to sweep
	_, err := db.Put(bounded(t), "{room}/score", []byte("good"))
	must(t, err)
	c.operate(0, "backup", backup)
	_, err = db.Put(bounded(t), "{room}/score", []byte("bad"))
	must(t, err)
	fill(t, db, log, 1, 2000, 1)
	must(t, db.DeleteLog(bounded(t), log))
	c.operate(0, "restore", backup, "--existing", "overwrite", "--allow-lower-versions")
	if score, err := db.Get(bounded(t), "{room}/score"); err != nil || string(score.Value) != "good" {
		t.Errorf("the score is %q: %v", score.Value, err)
	}
}

func TestKeepUndoesNoPartOfATransactionThatTrimmedALog(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	db, backup := c.bankClient("a"), filepath.Join(t.TempDir(), "backup")
	for _, place := range []string{"{trimmed}/", "{whole}/"} {
		_, err := db.Commit(bounded(t), client.Put(place+"deposit", nil), client.AppendEntry(place+"orders", nil), client.AppendEntry(place+"orders", nil))
		must(t, err)
	}
	c.operate(0, "backup", backup)
	_, err := db.Commit(bounded(t), client.Delete("{trimmed}/deposit"), client.Trim("{trimmed}/orders", 1))
	must(t, err)
	must(t, db.Delete(bounded(t), "{whole}/deposit"))
	c.operate(0, "restore", backup, "--existing", "keep", "--allow-lower-versions")
	found, err := db.GetMany(bounded(t), "{trimmed}/deposit", "{whole}/deposit")
	if _, completed := found["{whole}/deposit"]; err != nil || !completed || len(found) != 1 {
		t.Errorf("the deposits are %v: %v", found, err)
	}
}
