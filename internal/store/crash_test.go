package store

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// before calls hook ahead of each operation on fs, which fails if hook does.
func before(fs vfs.FS, hook func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(hook))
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

const smallSegment = 32 << 10

// small is a store that goes through segments quickly, and cleans only when told to.
func small(fs vfs.FS) Options {
	return Options{Dir: testDir, FS: fs, tick: time.Hour, leastSegment: smallSegment}
}

// unchanged says that the commits after from, up to to, change no contents.
func (h history) unchanged(from, to uint64) {
	for at := from + 1; h[from].objects != nil && at <= to; at++ {
		h[at] = h[from]
	}
}

// live is extend with cleaning after every five batches.
func (h history) live(r *rig, rng *rand.Rand, n int) error {
	for ; n > 0; n -= 5 {
		if err := h.extend(r, rng, 5); err != nil {
			return err
		}
		at := r.Progress()
		err := r.clean(n%4 > 0)
		if h.unchanged(at, r.Progress()+1); err != nil {
			return err
		}
	}
	return nil
}

// check opens a disk, which must hold exactly what it did at some Progress from least on.
func (h history) check(t *testing.T, fs vfs.FS, least uint64) contents {
	t.Helper()
	r := mustOpen(t, small(fs))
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
	return got
}

// The power is cut before every change to the disk, in a life that spans creation,
// restarts, cleaning, checkpoints, and the reuse and deletion of segments.
func TestPowerCut(t *testing.T) {
	type cut struct {
		fs    *vfs.MemFS
		acked uint64
	}
	var store atomic.Pointer[Store]
	var ops, reused, removed atomic.Uint64
	mem, cuts := vfs.NewCrashableMem(), make(chan cut, 10_000)
	fs := before(mem, func(op errorfs.Op) error {
		if !isWrite(op) || op.Kind == errorfs.OpFileClose {
			return nil
		}
		if isSegment := strings.HasSuffix(op.Path, segmentSuffix); isSegment && op.Kind == errorfs.OpRename {
			reused.Add(1)
		} else if isSegment && op.Kind == errorfs.OpRemove {
			removed.Add(1)
		}
		var c cut
		if s := store.Load(); s != nil {
			c.acked = s.Progress()
		}
		c.fs = powerCut(mem, ops.Add(1))
		cuts <- c
		return nil
	})
	h, rng := history{}, rand.New(rand.NewPCG(2, 2))
	for _, batches := range []int{250, 10, 10} {
		r := mustOpen(t, small(fs))
		store.Store(r.Store)
		must(t, h.live(r, rng, batches))
		must(t, r.Close())
	}
	close(cuts)
	if t.Logf("%d cuts", len(cuts)); reused.Load() == 0 || removed.Load() == 0 {
		t.Fatal("no segment was reused, or none removed")
	}
	for c := range cuts {
		h.check(t, c.fs, c.acked)
	}
}

// Here commits go on during cleaning and checkpoints, and reads beside them. Each batch says which it is.
func TestPowerCutBesideBackgroundWork(t *testing.T) {
	const batches, filler = 1500, 3 * scanSlice
	mem, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(7, 7))
	opts := small(mem)
	r := mustOpen(t, opts)
	for n := range filler { // so that a checkpoint lets the writer in half-way through a shard
		r.Put(quorum.Shard(n%2), fmt.Sprint("filler-", n), register.Version{Tag: register.Tag{Time: 1}, Value: register.Value{Deleted: true}})
	}
	var background sync.WaitGroup
	var done atomic.Bool
	background.Go(func() {
		for !done.Load() {
			if err := cmp.Or(r.clean(true), r.checkpoint()); err != nil {
				t.Error(err)
			}
		}
	})
	background.Go(func() {
		for n := 0; !done.Load(); n++ {
			if _, err := r.Get(quorum.Shard(n%4), fmt.Sprint("object-", n%13)); err != nil {
				t.Error(err)
			}
		}
	})
	type cut struct {
		fs    *vfs.MemFS
		acked int
	}
	var cuts []cut
	states := []contents{newContents()}
	for n := 1; n <= batches; n++ {
		next := states[n-1].clone()
		next.mutate(r.Store, rng)
		next.records["batch"], states = []byte(fmt.Sprint(n)), append(states, next)
		seq := r.SetRecord("batch", next.records["batch"])
		if r.Flush(); n%10 == 0 {
			cuts = append(cuts, cut{powerCut(mem, uint64(n)), n - 1})
		}
		must(t, r.sync(seq))
	}
	done.Store(true)
	background.Wait()
	for _, c := range cuts {
		r := mustOpen(t, small(c.fs))
		got, err := readAll(t, r.Store)
		n, _ := strconv.Atoi(string(got.records["batch"]))
		if must(t, errors.Join(err, r.Close())); n < c.acked || !got.equal(states[n]) {
			t.Fatalf("came back at batch %d, or with other contents; %d was acknowledged", n, c.acked)
		}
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
	for nth := int64(1); nth < 260; nth++ {
		cause, want := syscall.EIO, ErrFailing
		if nth%2 == 0 {
			cause, want = syscall.ENOSPC, ErrFull
		}
		var writes atomic.Int64
		mem, h := vfs.NewCrashableMem(), history{}
		r, err := tryOpen(small(before(mem, func(op errorfs.Op) error {
			if isWrite(op) && op.Kind != errorfs.OpLock && op.Kind != errorfs.OpFileClose && writes.Add(1) == nth {
				return cause
			}
			return nil
		})))
		var acked uint64
		if err == nil {
			err = h.live(r, rand.New(rand.NewPCG(3, 3)), 300)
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
		// What a restart has found must last, though it may not have been synced before.
		found := h.check(t, mem, acked)
		if got, err := readAll(t, mustOpen(t, small(powerCut(mem, 0))).Store); err != nil || !got.equal(found) {
			t.Fatalf("write %d: a power cut undid what a restart had found, or gave %v", nth, err)
		}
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

// No step of this checkpoint is near the limit, but together they take longer.
func TestASlowCheckpointIsNoFailingDisk(t *testing.T) {
	const tick = 50 * time.Millisecond
	var slow atomic.Bool
	r := mustOpen(t, Options{tick: tick, FS: before(vfs.NewMem(), func(op errorfs.Op) error {
		if slow.Load() && isWrite(op) && strings.HasSuffix(op.Path, ".new") && op.Kind != errorfs.OpFileClose {
			time.Sleep(3 * tick)
		}
		return nil
	})})
	slow.Store(true)
	path := r.path(storeDir, checkpointFiles[1])
	must(t, r.fs.Remove(path))
	eventually(t, "the copy is written again", func() bool { _, err := r.fs.Stat(path); return err == nil })
	must(t, r.Close())
}

func TestACheckpointThatHangsOnTheDiskFailsIt(t *testing.T) {
	var hang atomic.Bool
	hung := make(chan struct{})
	r := mustOpen(t, Options{tick: 20 * time.Millisecond, FS: before(vfs.NewMem(), func(op errorfs.Op) error {
		if hang.Load() && strings.HasSuffix(op.Path, ".new") {
			<-hung
		}
		return nil
	})})
	defer close(hung)
	hang.Store(true)
	must(t, r.fs.Remove(r.path(storeDir, checkpointFiles[1])))
	if err := r.sync(1); err == nil || !strings.Contains(err.Error(), "a write has taken") {
		t.Fatalf("got %v", err)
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

// Each write is well within the limit, but the commit's together take twice as long.
// Time is simulated, so that only the disk's delays count, and no wait for a processor does.
func TestALargeCommitOnASlowDiskIsNoStall(t *testing.T) { synctest.Test(t, commitMuchOnASlowDisk) }

func commitMuchOnASlowDisk(t *testing.T) {
	const tick, values = 100 * time.Millisecond, 2 * stallTicks
	var slow atomic.Bool
	r := mustOpen(t, Options{tick: tick, FS: before(vfs.NewMem(), func(op errorfs.Op) error {
		if slow.Load() && op.Kind == errorfs.OpFileWriteAt {
			time.Sleep(tick)
		}
		return nil
	}), leastSegment: writeBytes / 2})
	slow.Store(true)
	var seq uint64
	for n := range 2 * values {
		seq = r.Put(0, fmt.Sprint(n), version(1, writeBytes/2-pageSize))
	}
	must(t, r.sync(seq))
}

// The power is cut before each write of one commit that spans several segments. A start finds all of it or none.
// A recovery finds no less, and may find more: it takes the sound values of a torn commit, which a start drops.
func TestALargeCommitIsAtomic(t *testing.T) {
	const values = 8
	mem, value := vfs.NewCrashableMem(), version(1, smallSegment)
	var cuts []*vfs.MemFS
	var cutting atomic.Bool
	var oneAtATime sync.Mutex // spare segments are made beside the commit
	r := mustOpen(t, small(before(mem, func(op errorfs.Op) error {
		oneAtATime.Lock()
		defer oneAtATime.Unlock()
		if cutting.Load() && isWrite(op) {
			for range 30 { // few cuts tear a value and leave its frame whole
				cuts = append(cuts, powerCut(mem, uint64(len(cuts))))
			}
		}
		return nil
	})))
	cutting.Store(true)
	var seq uint64
	for n := range values {
		seq = r.Put(0, fmt.Sprint("object-", n), value)
	}
	must(t, r.sync(seq))
	oneAtATime.Lock()
	cutting.Store(false)
	oneAtATime.Unlock()
	for i, disk := range append(cuts, powerCut(mem, 0)) {
		remains, err := OpenRemains(small(disk))
		must(t, err)
		found := remains.store.index.objects
		if found != 0 && found < values-1 { // only the last frame's value can be torn
			t.Fatalf("cut %d: a recovery finds %d objects", i, found)
		}
		for n := range values {
			if _, err := remains.Get(0, fmt.Sprint("object-", n)); err != nil {
				t.Fatalf("cut %d: a recovery finds a torn value: %v", i, err)
			}
		}
		remains.Close()
		got, err := readAll(t, mustOpen(t, small(disk)).Store)
		if n := len(got.objects); err != nil || n != values && (n != 0 || i == len(cuts)) || remains.store.index.objects < int64(n) {
			t.Fatalf("cut %d of %d left %d objects, of which a recovery finds %d: %v", i, len(cuts), n, remains.store.index.objects, err)
		}
	}
}
