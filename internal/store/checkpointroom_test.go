package store

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// peakingDisk calls atPeak when both new copies of a checkpoint lie beside the old ones, with their room taken off.
type peakingDisk struct {
	smallDisk
	atPeak func()
}

func (d *peakingDisk) Rename(from, to string) error {
	if info, err := d.Stat(from); err == nil && d.atPeak != nil && strings.HasSuffix(to, checkpointFiles[0]) {
		free := d.free.Load()
		d.free.Store(free - 2*uint64(info.Size()))
		d.atPeak()
		d.free.Store(free)
	}
	return d.smallDisk.Rename(from, to)
}

func TestACheckpointWaitsUntilItFits(t *testing.T) {
	disk := &peakingDisk{smallDisk: smallDisk{vfs.NewMem(), new(atomic.Uint64)}}
	disk.free.Store(1 << 30)
	r := mustOpen(t, Options{FS: disk, tick: time.Hour})
	for n := range 5000 {
		r.Put(0, fmt.Sprint("entry/", n), version(1, 1))
	}
	must(t, r.Close())
	r = mustOpen(t, Options{FS: disk, tick: time.Hour})
	checkpoints, size := 0, uint64(r.last.size)
	disk.atPeak = func() {
		checkpoints++
		r.RefreshSpace() // as a server does every second
	}
	r.last.age = checkpointTicks
	for want, room := range []uint64{size, 3 * size} {
		disk.free.Store(minFreeBytes + room)
		r.RefreshSpace()
		must(t, r.clean(false))
		if must(t, r.health.err()); checkpoints != want {
			t.Fatalf("%d checkpoints were made in %d bytes, and each copy takes %d", checkpoints, room, size)
		}
	}
}

func TestACheckpointThatFreesASegmentBorrowsItsRoom(t *testing.T) {
	disk := &peakingDisk{smallDisk: smallDisk{vfs.NewMem(), new(atomic.Uint64)}}
	disk.free.Store(1 << 30)
	r := mustOpen(t, Options{FS: disk, tick: time.Hour})
	for n := range 5000 {
		r.Put(0, fmt.Sprint("entry/", n), version(1, 1))
	}
	must(t, r.Close())
	r = mustOpen(t, Options{FS: disk, tick: time.Hour})
	must(t, r.sync(r.Put(0, "junk", version(1, leastSegment))))
	must(t, r.sync(r.Remove(0, "junk")))
	disk.atPeak = r.RefreshSpace
	disk.free.Store(minFreeBytes + uint64(r.last.size))
	r.RefreshSpace()
	r.ReclaimEagerly(1)
	before := r.Stats().DiskBytes
	must(t, r.clean(false))
	if must(t, r.health.err()); r.Stats().DiskBytes > before-leastSegment/2 {
		t.Error("the segment is still there")
	}
}
