package faults

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/store"
)

// The last member knew of some deletes, and hands its copy on with one value that it can't read.
// Another server has a set-aside disk from before the deletes.
func TestOneDamagedValueInAHandoffUndeletesNothing(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1})
	all := c.Servers()
	last, dead, old := all[0], all[1], all[2]
	lost, db := []string{last.ID(), dead.ID(), old.ID()}, c.pinned(last)
	const n = 100 // enough tombstones for a collection
	names := []string{"sore", "stays"}
	for i := range n {
		names = append(names, fmt.Sprint("gone/", i))
	}
	gone := names[2:]
	for _, name := range names {
		_, err := db.Put(bounded(t), name, []byte("the value of "+name))
		must(t, err)
	}
	c.awaitEqualCopies(names)
	c.killOnceSynced(old)
	earlier := filepath.Join(t.TempDir(), "disk")
	must(t, os.CopyFS(earlier, os.DirFS(old.DataDir)))
	c.boot(old)
	c.settle()
	for _, name := range gone {
		must(t, db.Delete(bounded(t), name))
	}
	eventually(t, "the tombstones to be collected", func() error {
		for _, s := range all {
			if left := c.metric(s, "theseus_tombstones"); left > n-20 {
				return fmt.Errorf("%v are left", left)
			}
		}
		return nil
	})
	_, err := db.Put(bounded(t), "later", nil) // so that the collection is on disk
	must(t, err)
	c.awaitEqualCopies([]string{"later"})

	for _, s := range all {
		c.killOnceSynced(s)
	}
	must(t, os.RemoveAll(old.DataDir))
	must(t, os.Rename(earlier, old.DataDir))
	must(t, store.SetAside(store.Options{Dir: old.DataDir}))
	must(t, damage(func(b []byte) []byte { return bytes.ReplaceAll(b, []byte("value of sore"), []byte("value of sorE")) }, segments)(last))
	c.boot(last, old)
	newcomer := c.add("a")
	last.Signal(syscall.SIGTERM)
	eventually(t, "the handoff", func() error {
		status, err := last.Status(t.Context())
		if err == nil && status.Self.HandedOn == 0 {
			err = errors.New("not yet")
		}
		return err
	})
	last.Kill()
	eventually(t, "the recovery", func() error { _, err := c.pinned(newcomer).Recover(bounded(t), lost); return err })

	db = c.pinned(newcomer)
	eventually(t, "the other objects", func() error { _, err := db.Get(bounded(t), "stays"); return err })
	for _, name := range gone {
		if o, err := db.Get(bounded(t), name); !errors.Is(err, client.ErrNotFound) {
			t.Fatalf("%s was deleted, and is %q, %v", name, o.Value, err)
		}
	}
	eventually(t, "the old disk's copy of the damaged value", func() error { _, err := db.Get(bounded(t), "sore"); return err })
}
