package store

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The first start is cut short at each of its syncs in turn. What the second acknowledges must survive a power cut.
func TestAnInterruptedFirstStartCostsNoLaterWrite(t *testing.T) {
	for nth := int64(1); ; nth++ {
		var syncs atomic.Int64
		mem := vfs.NewCrashableMem()
		options := func(fs vfs.FS) Options {
			opts := small(fs)
			opts.Dir = "/var/lib/data"
			return opts
		}
		first, err := tryOpen(options(before(mem, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && syncs.Add(1) >= nth {
				return syscall.EIO // or the process is killed here
			}
			return nil
		})))
		if err == nil {
			first.Close()
			return
		}
		second := mustOpen(t, options(mem))
		must(t, second.sync(second.Put(0, "x", version(1, 100))))
		third := mustOpen(t, options(powerCut(mem, 0)))
		if got, err := third.Get(0, "x"); err != nil || got.Tag.IsZero() || third.ID() != second.ID() {
			t.Errorf("cut at sync %d: server %v came back as %v, with the tag %v: %v", nth, second.ID(), third.ID(), got.Tag, err)
		}
	}
}

// A disk that loses power while it writes a page may leave anything in all of that page.
func TestATornPageCostsNoEarlierCommit(t *testing.T) {
	mem := vfs.NewMem()
	r := mustOpen(t, Options{FS: mem})
	must(t, r.sync(r.Put(0, "acknowledged", version(1, 100))))
	next := r.index.lockedEnd()
	must(t, r.sync(r.Put(0, "torn", version(2, 100))))
	must(t, r.Close())

	disk := readFiles(t, mem, testDir)
	for path, data := range disk {
		if path == r.segmentPath(next.segment) {
			clear(data[next.offset&^(pageSize-1):])
		}
	}
	after := mustOpen(t, Options{FS: disk.with(t, "", nil)})
	for name, want := range map[string]bool{"acknowledged": true, "torn": false} {
		if got, err := after.Get(0, name); err != nil || got.Tag.IsZero() == want {
			t.Errorf("the %s write has the tag %v: %v", name, got.Tag, err)
		}
	}
}
