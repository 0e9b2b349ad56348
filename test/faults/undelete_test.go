package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// A power cut damages one disk of three. The other two are whole, and knew of every delete.
// The operator runs the command that status prints.
func TestEndingAWaitUndeletesNothing(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	const n = 5000 // enough tombstones for a collection with the production settings
	dir := t.TempDir()
	c := start(t, cluster.Options{Shards: 1, RTT: nearRegions, Env: []string{"RUNTIME_DIRECTORY=" + dir, "THESEUS_EAGER_TOMBSTONE_GC=false"}})
	all, db := c.Servers(), c.pinned(c.Servers()[0])
	gone := func(i uint64) string { return fmt.Sprint("gone/", i) }
	put := func(name string, size int, opts ...client.WriteOption) error {
		_, err := db.Put(bounded(t), name, make([]byte, size), opts...)
		return err
	}
	forAll := func(f func(uint64) error) { must(t, errors.Join(each(span(0, n), f)...)) }
	traffic := func() { // so that the log moves on, and is cleaned
		for range 100 {
			must(t, put("scene", 1<<20))
			time.Sleep(30 * time.Millisecond)
		}
	}
	forAll(func(i uint64) error { return put(gone(i), 10) })
	for i := range 30 {
		must(t, put(fmt.Sprint("stays/", i), 1<<20))
	}
	traffic()
	forAll(func(i uint64) error { return db.Delete(bounded(t), gone(i)) })
	eventually(t, "the tombstones to be collected", func() error {
		for _, s := range all {
			if left := c.metric(s, "theseus_tombstones"); left > n/2 {
				return fmt.Errorf("%v are left", left)
			}
		}
		return nil
	})
	traffic()
	must(t, put("session", 1, client.TTL(100*time.Millisecond))) // an expiry saves the shard's record, as a handover does
	time.Sleep(2 * time.Second)

	damaged, lost := all[2], all[2].ID()
	for _, s := range all {
		s.Kill()
	}
	witnesses, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, file := range witnesses {
		must(t, os.RemoveAll(file))
	}
	found, _ := filepath.Glob(filepath.Join(damaged.DataDir, "theseus.db/*.index"))
	for _, file := range found {
		must(t, os.Truncate(file, 0))
	}
	c.boot(all...)
	c.awaitWaitFor(all[0], all[1], lost)
	eventually(t, "the recovery", func() error {
		out, err := exec.Command(clustertest.Binary(t), "recover", "--accept-data-loss", lost, "--addr", all[0].Address).CombinedOutput()
		t.Logf("%s", out)
		return err
	})
	c.settle()
	db, back := c.pinned(all[0]), n
	for _, err := range each(span(0, n), func(i uint64) error { _, err := db.Get(bounded(t), gone(i)); return err }) {
		if back--; !errors.Is(err, client.ErrNotFound) {
			t.Fatal(err)
		}
	}
	if back > 0 {
		t.Errorf("%d of %d deleted objects are back", back, n)
	}
}
