package store

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// The shards share every file, so the space comes back only if files are rewritten.
func TestDroppedShardsGiveTheirSpaceBack(t *testing.T) {
	const shards, each, size = 8, 300, 32 << 10
	dir := t.TempDir()
	r, v := mustOpen(t, Options{Dir: dir, tick: 50 * time.Millisecond}), version(1, size)
	for n := range each {
		var seq uint64
		for shard := range quorum.Shard(shards) {
			seq = r.Put(shard, fmt.Sprint(n), v)
		}
		must(t, r.sync(seq))
	}
	for shard := range quorum.Shard(shards - 1) {
		must(t, r.sync(r.DropShard(shard)))
	}
	eventually(t, "files shrink to three times the live data", func() bool { return folderBytes(dir) < 3*each*size })
	if got, err := r.Get(shards-1, "7"); err != nil || got.Tag != v.Tag {
		t.Fatalf("the shard that was kept: %v, %v", got.Tag, err)
	}
}

func folderBytes(dir string) (total int64) {
	entries, _ := os.ReadDir(filepath.Join(dir, storeDir))
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			total += info.Size()
		}
	}
	return total
}

func TestGarbageIsKeptOnRequestUnlessTheDiskIsFilling(t *testing.T) {
	const shards, each, size, tick = 8, 100, 32 << 10, 50 * time.Millisecond
	dir := t.TempDir()
	r, v := mustOpen(t, Options{Dir: dir, tick: tick}), version(1, size)
	r.KeepGarbage(true)
	for n := range each {
		var seq uint64
		for shard := range quorum.Shard(shards) {
			seq = r.Put(shard, fmt.Sprint(n), v)
		}
		must(t, r.sync(seq))
	}
	for shard := range quorum.Shard(shards - 1) {
		must(t, r.sync(r.DropShard(shard)))
	}
	time.Sleep(4 * spareTicks * tick)
	if kept := folderBytes(dir); kept < shards*each*size {
		t.Errorf("the files have shrunk to %d bytes", kept)
	}
	r.ReclaimEagerly(10)
	eventually(t, "files shrink to half", func() bool { return folderBytes(dir) < shards*each*size/2 })
}

// The next tests play by hand the races between the cleaner and everything else.

// sparse returns a store that cleans only when told to. Its first segment is
// full, and holds kept and nothing else of use. The next read of a value first calls *during.
func sparse(t *testing.T) (r *rig, kept register.Version, during *atomic.Pointer[func()]) {
	kept, during = version(1, 8<<10), new(atomic.Pointer[func()])
	r = mustOpen(t, small(before(vfs.NewMem(), func(op errorfs.Op) error {
		if f := during.Load(); op.Kind == errorfs.OpFileReadAt && f != nil && during.CompareAndSwap(f, nil) {
			(*f)()
		}
		return nil
	})))
	r.Put(0, "kept", kept)
	must(t, r.sync(r.Put(0, "unwanted", version(2, 4*smallSegment))))
	must(t, r.sync(r.Remove(0, "unwanted")))
	return r, kept, during
}

func (r *rig) mustHold(t *testing.T, want register.Version) {
	t.Helper()
	if got, err := r.Get(0, "kept"); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("it holds %v, not %v: %v", got.Tag, want.Tag, err)
	}
}

func TestCleaningUndoesNoChange(t *testing.T) {
	for _, committed := range []bool{true, false} { // before the move, or together with it
		for _, change := range []func(*rig) (register.Version, uint64){
			func(r *rig) (register.Version, uint64) { return version(3, 100), r.Put(0, "kept", version(3, 100)) },
			func(r *rig) (register.Version, uint64) { return register.Version{}, r.Remove(0, "kept") },
			func(r *rig) (register.Version, uint64) { return register.Version{}, r.DropShard(0) },
		} {
			r, _, during := sparse(t)
			var want register.Version
			during.Store(new(func() {
				var seq uint64
				if want, seq = change(r); committed {
					must(t, r.sync(seq))
				}
				r.queue.mu.Lock()
				defer r.queue.mu.Unlock()
				r.queue.flushed = len(r.queue.changes) // without waking the writer
			}))
			if must(t, r.clean(true)); during.Load() != nil {
				t.Fatal("nothing was moved")
			}
			r.mustHold(t, want)
		}
	}
}

func TestASegmentIsNotReusedUnderARead(t *testing.T) {
	r, kept, during := sparse(t)
	reused := make(chan error, 1)
	during.Store(new(func() {
		go func() {
			err := r.clean(true)
			for n := uint64(0); n < 3 && err == nil; n++ {
				err = r.sync(r.Put(0, "other", version(n+3, smallSegment)))
			}
			reused <- err
		}()
		time.Sleep(100 * time.Millisecond) // if that is too short, the test just passes
	}))
	r.mustHold(t, kept)
	must(t, <-reused)
	if r.mustHold(t, kept); r.index.segments[1] != nil {
		t.Fatal("the segment is still there")
	}
}

func TestABadValueDoesNotStopCleaning(t *testing.T) {
	var reported []register.Tag
	r, kept, _ := sparse(t)
	r.opts.BadValue = func(_ quorum.Shard, _ string, tag register.Tag) { reported = append(reported, tag) }
	r.loseParity(t, 1)
	_, err := r.index.segments[1].file.WriteAt([]byte("damage"), 1000)
	must(t, err)
	if must(t, r.clean(true)); r.index.segments[1] != nil || len(reported) != 1 || reported[0] != kept.Tag {
		t.Fatalf("the segment is still there, or %v were reported", reported)
	}
	if got, err := r.Get(0, "kept"); !isBadValue(err) || got.Tag != kept.Tag {
		t.Fatalf("it is read with tag %v and error %v", got.Tag, err)
	}
	must(t, r.sync(r.Put(0, "kept", kept)))
	r.mustHold(t, kept)
}

// Each start leaves a small segment, and a value can be smaller than its head. Cleaning must gather the former, and come to an end.
func TestCleaningComesToAnEnd(t *testing.T) {
	opts := small(vfs.NewMem())
	for start := range 50 {
		r := mustOpen(t, opts)
		for n := range 10 {
			r.Put(0, fmt.Sprint(start, "/", n), version(1, 1))
		}
		must(t, r.Close())
	}
	r := mustOpen(t, opts)
	if must(t, r.clean(false)); len(r.index.segments) > 20 {
		t.Errorf("%d segments are left", len(r.index.segments))
	}
	r.ReclaimEagerly(1)
	for round, before := 0, uint64(0); r.Progress() != before; round++ {
		before = r.Progress()
		if must(t, r.clean(false)); round == 20 {
			t.Fatal("it goes on moving values")
		}
	}
}

// withLargeSegment returns a store whose first segment is one commit of so many MiB, as an older build could write.
func withLargeSegment(t *testing.T, disk vfs.FS, objects int) *rig {
	r, v := mustOpen(t, Options{FS: disk, tick: time.Hour, leastSegment: int64(objects) << 20}), version(1, 1<<20)
	for n := range objects {
		r.Put(0, fmt.Sprint(n), v)
	}
	must(t, r.Close())
	return mustOpen(t, Options{FS: disk, tick: time.Hour})
}

func TestTheCleanerWaitsForRoomToEmptyALargeSegment(t *testing.T) {
	const objects = 40 // of 1 MiB
	disk := smallDisk{vfs.NewMem(), new(atomic.Uint64)}
	disk.free.Store(1 << 30)
	r := withLargeSegment(t, disk, objects)
	must(t, r.sync(r.Remove(0, "0")))
	r.ReclaimEagerly(1)
	cleanWith := func(free int64) (written uint64) {
		disk.free.Store(uint64(free))
		r.RefreshSpace()
		before := r.Stats().BytesWritten
		must(t, r.clean(false))
		return r.Stats().BytesWritten - before
	}
	if written := cleanWith(minFreeBytes + objects<<20/2); written > 0 {
		t.Errorf("the cleaner wrote %d bytes of a segment that doesn't fit", written)
	}
	if cleanWith(r.Space().Reserve) == 0 {
		t.Error("the reserve is too small to clean the segment")
	}
}

// cramped returns a store whose disk has room to clean segments of the usual size, but no larger one.
// Its first commit had 40 MiB, of which 10 have been deleted. That commit may lie in one segment.
func cramped(t *testing.T, oneSegment bool) *rig {
	disk := smallDisk{vfs.NewMem(), new(atomic.Uint64)}
	disk.free.Store(1 << 30)
	var r *rig
	first, v := 0, version(1, 1<<20)
	if oneSegment {
		r, first = withLargeSegment(t, disk, 40), 40
	} else {
		r = mustOpen(t, Options{FS: disk, tick: time.Hour})
	}
	for n := first; n < 60; n++ {
		if seq := r.Put(0, fmt.Sprint(n), v); n >= 39 {
			must(t, r.sync(seq))
		}
	}
	for n := range 10 {
		must(t, r.sync(r.Remove(0, fmt.Sprint(n))))
	}
	disk.free.Store(minFreeBytes + 20<<20)
	r.RefreshSpace()
	r.ReclaimEagerly(1)
	return r
}

func TestGarbageThatIsOutOfReachCausesNoRewriting(t *testing.T) {
	r := cramped(t, true)
	before := r.Stats().BytesWritten
	for range 3 {
		must(t, r.clean(false))
	}
	if written := r.Stats().BytesWritten - before; written > 0 {
		t.Errorf("the cleaner rewrote %d MiB of segments that have no garbage", written>>20)
	}
}

func TestDeletesFromALargeSegmentGiveRoomBackOnAFullDisk(t *testing.T) {
	r := cramped(t, false)
	before := r.Stats().DiskBytes
	for range 3 {
		must(t, r.clean(false))
	}
	if freed := before - r.Stats().DiskBytes; freed < 5<<20 {
		t.Errorf("deleting 10 MiB gave back %d MiB", freed>>20)
	}
}

// Each of the cleaner's own commits ends in padding, which is garbage too.
func TestCleaningAFullDiskComesToAnEnd(t *testing.T) {
	for _, size := range []int{64 << 10, 32 << 10, 60_000} {
		r, v := mustOpen(t, Options{FS: vfs.NewMem(), tick: time.Hour}), version(1, size)
		for n := range 3 * leastSegment / size {
			must(t, r.sync(r.Put(0, fmt.Sprint(n), v)))
		}
		r.ReclaimEagerly(1)
		for round, before := 0, uint64(0); r.Progress() != before; round++ {
			before = r.Progress()
			if must(t, r.clean(false)); round == 10 {
				t.Fatalf("it goes on moving values of %d bytes", size)
			}
		}
	}
}
