package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// before calls hook ahead of each operation on fs, which fails if hook does.
func before(fs vfs.FS, hook func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(reuseInTwoSteps{fs}, errorfs.InjectorFunc(hook))
}

// reuseInTwoSteps avoids MemFS.ReuseForWrite, which takes a read lock twice and
// so deadlocks with a power cut on another goroutine.
type reuseInTwoSteps struct{ vfs.FS }

func (fs reuseInTwoSteps) ReuseForWrite(old, name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(old, name); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(name, c)
}

func isWrite(op errorfs.Op) bool { return op.Kind.ReadOrWrite() == errorfs.OpIsWrite }

func powerCut(fs *vfs.MemFS, seed uint64) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(seed%3) * 45, RNG: rand.New(rand.NewPCG(seed, 0))})
}

// history is what a disk should hold at each Progress.
type history map[uint64]contents

// extend commits n batches, one at a time, until the disk fails. A batch that
// wasn't acknowledged is recorded too, since it may have landed.
func (h history) extend(r *rig, rng *rand.Rand, n int) error {
	for range n {
		at := r.Progress()
		next := newContents()
		if last, ok := h[at]; ok {
			next = last.clone()
		}
		h[at+1] = next
		if err := r.sync(next.mutate(r.Store, rng)); err != nil {
			return err
		}
	}
	return nil
}

// check opens a disk, which must hold exactly what it did at some Progress from least on.
func (h history) check(t *testing.T, fs vfs.FS, least uint64) {
	t.Helper()
	r := mustOpen(t, Options{FS: fs})
	defer r.Close()
	got, err := readAll(t, r.Store)
	must(t, err)
	at := r.Lineage().Running().Progress
	want, ok := h[at]
	if !ok {
		want = newContents()
	}
	if at < least || !got.equal(want) {
		t.Fatalf("came back at %d with %d objects; %d was acknowledged, and %d had %d", at, len(got.objects), least, at, len(want.objects))
	}
}

// The power is cut at random points of a life that spans creation, several
// logs, flushes, compactions and the deletion of spare logs.
func TestPowerCut(t *testing.T) {
	type cut struct {
		fs    *vfs.MemFS
		acked uint64
	}
	var store atomic.Pointer[Store]
	var ops atomic.Uint64
	mem, cuts := vfs.NewCrashableMem(), make(chan cut, 1000)
	fs := before(mem, func(op errorfs.Op) error {
		s, n := store.Load(), ops.Add(1)
		routine := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileSyncData
		if !isWrite(op) || s != nil && routine && n%13 != 0 {
			return nil
		}
		var c cut
		if s != nil {
			c.acked = s.Progress()
		}
		c.fs = powerCut(mem, n)
		select {
		case cuts <- c:
		default:
		}
		return nil
	})
	r, h := mustOpen(t, Options{FS: fs}), history{}
	store.Store(r.Store)
	must(t, h.extend(r, rand.New(rand.NewPCG(2, 2)), 250))
	must(t, r.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	for range 2 {
		must(t, r.dropLogs(r.measure().logs))
		must(t, h.extend(r, rand.New(rand.NewPCG(6, r.Progress())), 10))
	}
	must(t, r.Close())
	close(cuts)
	t.Logf("%d cuts", len(cuts))
	for c := range cuts {
		h.check(t, c.fs, c.acked)
	}
}

// Changes that race with the writer still commit in the groups that Flush made.
func TestFlushedChangesCommitTogether(t *testing.T) {
	const group = 5
	split := make(chan uint64, 1000)
	s, err := Open(Options{Dir: testDir, FS: vfs.NewMem(), Synced: func(seq uint64) {
		if seq%group != 0 {
			split <- seq
		}
	}})
	must(t, err)
	for n := range uint64(1000 * group) {
		if s.Put(0, fmt.Sprint(n), version(n, 2000))%group == 0 {
			s.Flush()
		}
	}
	must(t, s.Close())
	if len(split) > 0 {
		t.Fatalf("a commit ended at %d", <-split)
	}
}

// One write in turn fails, from the first of Open on. The disk then works
// again, which must not tempt the store to carry on.
func TestFailedWriteIsNeverAcknowledged(t *testing.T) {
	for nth := int64(1); nth < 260; nth += 1 + nth/70*2 {
		cause, want := syscall.EIO, ErrFailing
		if nth%2 == 0 {
			cause, want = syscall.ENOSPC, ErrFull
		}
		var writes atomic.Int64
		mem, h := vfs.NewCrashableMem(), history{}
		r, err := tryOpen(Options{FS: before(mem, func(op errorfs.Op) error {
			if isWrite(op) && op.Kind != errorfs.OpLock && op.Kind != errorfs.OpFileClose && writes.Add(1) == nth {
				return cause
			}
			return nil
		})})
		var acked uint64
		if err == nil {
			err = h.extend(r, rand.New(rand.NewPCG(3, 3)), 300)
			synced := r.synced.Load()
			r.SetRecord("late", []byte{1})
			if closed := r.Close(); !errors.Is(closed, want) || r.synced.Load() != synced {
				t.Fatalf("write %d: Close gave %v, and Synced went from %d to %d", nth, closed, synced, r.synced.Load())
			}
			acked = r.Progress()
		}
		if !errors.Is(err, want) {
			t.Fatalf("write %d failed with %v, and the store said %v", nth, cause, err)
		}
		h.check(t, powerCut(mem, 0), acked)
		h.check(t, mem, acked)
	}
}

func TestStallIsReportedWhileStuck(t *testing.T) {
	var stuck atomic.Bool
	release := make(chan struct{})
	r := mustOpen(t, Options{tick: 20 * time.Millisecond, FS: before(vfs.NewMem(), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && stuck.Load() {
			<-release
		}
		return nil
	})})
	stuck.Store(true)
	err := r.sync(r.Put(0, "x", version(1, 10)))
	close(release)
	r.Close()
	if !errors.Is(err, ErrFailing) || r.synced.Load() != 0 {
		t.Fatalf("got %v, with %d acknowledged", err, r.synced.Load())
	}
}

type smallDisk struct {
	vfs.FS
	free *atomic.Uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free.Load()}, nil
}

func TestNearlyFullDiskStopsEarly(t *testing.T) {
	disk := smallDisk{vfs.NewMem(), new(atomic.Uint64)}
	disk.free.Store(1 << 30)
	r := mustOpen(t, Options{FS: disk})
	disk.free.Store(20 << 20)
	var err error
	for n := uint64(1); err == nil && n < 20; n++ {
		err = r.sync(r.Put(0, "x", version(n, 1<<20)))
	}
	r.Close()
	if _, again := tryOpen(Options{FS: disk}); !errors.Is(err, ErrFull) || !errors.Is(again, ErrFull) {
		t.Fatalf("writing gave %v, and opening %v", err, again)
	}
	disk.free.Store(1 << 30)
	if got, err := mustOpen(t, Options{FS: disk}).Get(0, "x"); err != nil || got.Tag.Time != r.synced.Load() {
		t.Fatalf("with room again: tag %v, error %v", got.Tag, err)
	}
}
