package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each value fills a segment. The one that has the commit's last frame is cleaned away, and then both checkpoints are lost.
func TestARecoveryFindsALargeCommitWithoutItsLastFrame(t *testing.T) {
	const values = 4
	opts, v := small(vfs.NewMem()), version(1, smallSegment)
	opts.tick = time.Hour
	r := mustOpen(t, opts)
	var seq uint64
	for n := range values {
		seq = r.Put(0, fmt.Sprint(n), v)
	}
	must(t, r.sync(seq))
	last := r.segmentPath(r.index.lockedEnd().segment)
	must(t, r.sync(r.Remove(0, fmt.Sprint(values-1))))
	r.ReclaimEagerly(1)
	must(t, r.freeEmptied(false, true))
	must(t, r.Close())
	if _, err := opts.FS.Stat(last); err == nil {
		t.Fatal("the last frame is still there")
	}
	for _, name := range checkpointFiles {
		must(t, opts.FS.Remove(r.path(storeDir, name)))
	}
	remains, err := OpenRemains(opts)
	must(t, err)
	defer remains.Close()
	for n := range values {
		if got, err := remains.Get(0, fmt.Sprint(n)); err != nil || (got.Tag == v.Tag) != (n < values-1) {
			t.Errorf("object %d is found at %v: %v", n, got.Tag, err)
		}
	}
}
