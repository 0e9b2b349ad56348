package store

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// gatedFolders holds up each sync of a folder while its gate is locked.
type gatedFolders struct {
	vfs.FS
	gate *sync.Mutex
}

func (g gatedFolders) OpenDir(name string) (vfs.File, error) {
	g.gate.Lock()
	defer g.gate.Unlock()
	return g.FS.OpenDir(name)
}

func TestACommitThatBeginsASegmentWaitsForNoSyncOfTheFolder(t *testing.T) {
	const size = 16 * pageSize
	disk := gatedFolders{vfs.NewMem(), new(sync.Mutex)}
	r := mustOpen(t, Options{FS: disk, tick: time.Hour, leastSegment: size})
	must(t, r.sync(r.Put(0, "first", version(1, size/3)))) // with its parity, that is over half
	eventually(t, "a spare", func() bool { return r.supply.count() == 1 })
	must(t, r.dropSpares())

	disk.gate.Lock()
	for n := uint64(0); r.index.lockedEnd().segment == 1 || r.index.lockedEnd().offset < size; n++ {
		must(t, r.sync(r.Put(0, fmt.Sprint(n), version(n+1, pageSize)))) // the next spare is held up meanwhile
	}
	disk.gate.Unlock()
	must(t, r.sync(r.Put(0, "last", version(1, 1))))
	if end := r.index.lockedEnd(); end.segment != 3 {
		t.Errorf("the log ends in segment %d", end.segment)
	}
}
