package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// copyIn packs a whole shard, and puts most of it, as a copy from a peer would.
func (h history) copyIn(t *testing.T, r *rig, rng *rand.Rand) error {
	shard, values := quorum.Shard(rng.IntN(4)), map[string]register.Version{}
	for i := range 12 {
		values[fmt.Sprint("object-", i)] = version(rng.Uint64(), 6<<10+rng.IntN(8<<10))
	}
	ready := make(chan func(), 1)
	if !r.Pack(shard, maps.All(values), func(release func()) { ready <- release }) {
		t.Fatal("it wasn't packed")
	}
	var release func()
	select {
	case release = <-ready:
	case err := <-r.failure:
		return err
	}
	next := newContents()
	if last, ok := h[r.Progress()]; ok {
		next = last.clone()
	}
	h[r.Progress()+1] = next
	var seq uint64
	for i := range 10 {
		o := object{shard, fmt.Sprint("object-", i)}
		if next.objects[o] = values[o.name]; i == 0 {
			next.objects[o] = version(rng.Uint64(), 2000) // a client's write got there first
		}
		seq = r.Put(o.shard, o.name, next.objects[o])
	}
	release()
	return r.sync(seq)
}

// churn copies, overwrites and tidies, with a restart now and then to seal the open pack.
func (h history) churn(t *testing.T, opts Options, rounds int, opened func(*Store)) error {
	opts.tick = time.Hour // so that nothing commits but what is recorded here
	rng := rand.New(rand.NewPCG(7, 7))
	for range rounds {
		r, err := tryOpen(opts)
		if err != nil {
			return err
		}
		opened(r.Store)
		h.unchanged(r.Progress()-1, 1)
		for i := 0; i < 2 && err == nil; i++ {
			if err = h.copyIn(t, r, rng); err == nil {
				err = h.extend(r, rng, 3)
			}
			if err == nil {
				h.unchanged(r.Progress(), 1)
				err = r.read(r.tidyPacks)
			}
		}
		h.unchanged(r.Progress(), 1)
		if err := errors.Join(err, r.Close()); err != nil {
			return err
		}
	}
	return nil
}

// unchanged says that the n commits after at, if there are any, change no contents.
func (h history) unchanged(at uint64, n uint64) {
	for i := at + 1; h[at].objects != nil && i <= at+n; i++ {
		if _, known := h[i]; !known {
			h[i] = h[at]
		}
	}
}

func packFiles(t *testing.T, fs vfs.FS) files {
	all := readFiles(t, fs, testDir)
	maps.DeleteFunc(all, func(path string, _ []byte) bool { return !strings.HasSuffix(path, packSuffix) })
	return all
}

func TestPacksSurvivePowerCuts(t *testing.T) {
	type cut struct {
		fs    *vfs.MemFS
		acked uint64
	}
	var store atomic.Pointer[Store]
	var ops atomic.Uint64
	mem, cuts, h := vfs.NewCrashableMem(), make(chan cut, 1000), history{}
	fs := before(mem, func(op errorfs.Op) error {
		if s := store.Load(); s != nil && isWrite(op) && (strings.HasSuffix(op.Path, packSuffix) || strings.HasSuffix(op.Path, ".log")) {
			acked := s.Progress()
			cuts <- cut{powerCut(mem, ops.Add(1)), acked}
		}
		return nil
	})
	must(t, h.churn(t, Options{FS: fs}, 8, store.Store))
	close(cuts)
	if left := len(packFiles(t, mem)); left == 0 || left == 8 {
		t.Fatalf("%d of 8 packs are left, so some of this went untested", left)
	}
	for c := range cuts {
		h.check(t, c.fs, c.acked)
	}
}

func TestFailedPackWriteIsNeverAcknowledged(t *testing.T) {
	for nth := int64(1); nth <= 12; nth++ {
		var writes atomic.Int64
		var last *Store
		mem, h := vfs.NewCrashableMem(), history{}
		err := h.churn(t, Options{FS: before(mem, func(op errorfs.Op) error {
			if isWrite(op) && strings.HasSuffix(op.Path, packSuffix) && op.Kind != errorfs.OpFileClose && writes.Add(1) == nth {
				return syscall.EIO
			}
			return nil
		})}, 4, func(s *Store) { last = s })
		if !errors.Is(err, ErrFailing) {
			t.Fatalf("write %d: %v", nth, err)
		}
		h.check(t, powerCut(mem, 0), last.Progress())
	}
}

func TestDamagedPacks(t *testing.T) {
	var last *Store
	mem, h := vfs.NewMem(), history{}
	must(t, h.churn(t, Options{FS: mem}, 2, func(s *Store) { last = s }))
	disk, outcomes := readFiles(t, mem, testDir), map[string]int{}
	for path, data := range packFiles(t, mem) {
		for harm, instead := range harms(data, rand.New(rand.NewPCG(8, 8))) {
			outcome, err := openDamaged(t, disk.with(t, path, instead), h, last.Progress())
			if err != nil {
				t.Errorf("%s, %s: %v", path, harm, err)
			}
			outcomes[outcome]++
		}
	}
	if outcomes["refused"] == 0 || outcomes["found by reading"] == 0 || outcomes["earlier state"] > 0 {
		t.Fatal(outcomes)
	}
}

// Readers race with the packs being emptied and deleted under them.
func TestSparsePacksGoAway(t *testing.T) {
	mem, values := vfs.NewMem(), map[string]register.Version{}
	r := mustOpen(t, Options{FS: mem, tick: 5 * time.Millisecond})
	for n := range uint64(100) {
		values[fmt.Sprint(n)] = version(n+1, 20<<10)
	}
	ready := make(chan func())
	r.Pack(0, maps.All(values), func(release func()) { ready <- release })
	release := <-ready
	for name, v := range values {
		r.Put(0, name, v)
	}
	release()
	must(t, r.sync(100))
	if written := r.Stats().BytesWritten; written > 100<<10 {
		t.Fatalf("%d bytes went through Pebble", written)
	}
	for n := range 70 {
		r.Remove(0, fmt.Sprint(n))
	}
	r.Flush()
	eventually(t, "the pack is deleted", func() bool {
		gone := !r.packs.any()
		for n := 70; n < 100; n++ {
			got, err := r.Get(0, fmt.Sprint(n))
			if err != nil || string(got.Value.Data) != string(values[fmt.Sprint(n)].Value.Data) {
				t.Fatalf("object %d: %d bytes, %v", n, len(got.Value.Data), err)
			}
		}
		return gone
	})
	must(t, r.Close())
	if left := len(packFiles(t, mem)); left > 0 {
		t.Fatalf("%d files are left", left)
	}
}

func TestSmallPacksAreEmptiedOnlyAmongTooMany(t *testing.T) {
	p, live := packs{all: map[uint32]*pack{}}, map[uint32]int64{}
	add := func(size int64) uint32 {
		p.last++
		p.all[p.last], live[p.last] = &pack{size: size}, size
		_, sparsest := p.survey(live, sparsePack)
		return sparsest
	}
	add(leastPacked)
	for range manyPacks - 1 {
		if number := add(packBytes); number != 0 {
			t.Fatalf("pack %d of %d is emptied, though all of it is current", number, len(p.all))
		}
	}
	if number := add(packBytes); number != 1 {
		t.Errorf("pack %d is emptied, and not the small one", number)
	}
}
