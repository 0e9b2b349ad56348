package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

const (
	testDir = "/data"
	timeout = 30 * time.Second // only a test that is failing waits this long
)

// rig is a store with its callbacks recorded.
type rig struct {
	*Store
	synced   atomic.Uint64
	advanced chan struct{}
	failure  chan error
}

func tryOpen(opts Options) (*rig, error) {
	r := &rig{advanced: make(chan struct{}, 1), failure: make(chan error, 1)}
	if opts.Dir == "" {
		opts.Dir = testDir
	}
	opts.Failed = func(err error) { r.failure <- err }
	opts.Synced = func(seq uint64) {
		r.synced.Store(seq)
		select {
		case r.advanced <- struct{}{}:
		default:
		}
	}
	var err error
	r.Store, err = Open(opts)
	return r, err
}

func mustOpen(t testing.TB, opts Options) *rig {
	t.Helper()
	r, err := tryOpen(opts)
	must(t, err)
	t.Cleanup(func() { r.Close() })
	return r
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sync flushes, and waits for seq to be durable or for the disk to fail.
func (r *rig) sync(seq uint64) error {
	r.Flush()
	for r.synced.Load() < seq {
		select {
		case <-r.advanced:
		case err := <-r.failure:
			return err
		case <-time.After(timeout):
			panic("neither synced nor failed")
		}
	}
	return nil
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > timeout {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func version(n uint64, size int) register.Version {
	data := make([]byte, size)
	var seed [32]byte
	be.PutUint64(seed[:], n)
	rand.NewChaCha8(seed).Read(data)
	return register.Version{Tag: register.Tag{Time: n, Seq: n, RMW: n % 3}, Value: register.Value{Data: data, Sum: api.Checksum(data)}}
}

// contents is a model of a disk.
type contents struct {
	objects map[object]register.Version
	records map[string][]byte
}

func newContents() contents { return contents{map[object]register.Version{}, map[string][]byte{}} }

func (c contents) clone() contents { return contents{maps.Clone(c.objects), maps.Clone(c.records)} }

func (c contents) equal(d contents) bool {
	return reflect.DeepEqual(c.objects, d.objects) && reflect.DeepEqual(c.records, d.records)
}

// mutate makes a few random changes to both the model and the store.
func (c contents) mutate(s *Store, rng *rand.Rand) (seq uint64) {
	for range 1 + rng.IntN(8) {
		o := object{quorum.Shard(rng.IntN(4)), fmt.Sprint("object-", rng.IntN(12))}
		switch n := rng.IntN(40); {
		case n == 0:
			maps.DeleteFunc(c.objects, func(k object, _ register.Version) bool { return k.shard == o.shard })
			seq = s.DropShard(o.shard)
		case n < 3:
			delete(c.objects, o)
			seq = s.Remove(o.shard, o.name)
		case n < 5:
			delete(c.records, o.name)
			seq = s.SetRecord(o.name, nil)
		case n < 9:
			c.records[o.name] = version(rng.Uint64(), rng.IntN(3)*700).Value.Data
			seq = s.SetRecord(o.name, c.records[o.name])
		case n < 12:
			c.objects[o] = register.Version{Tag: register.Tag{Time: rng.Uint64()}, Value: register.Value{Deleted: true}}
			seq = s.Put(o.shard, o.name, c.objects[o])
		default:
			c.objects[o] = version(rng.Uint64(), 1+rng.IntN(8<<10))
			seq = s.Put(o.shard, o.name, c.objects[o])
		}
	}
	return seq
}

// readAll reads a store as a server would. It asks for every name that mutate uses.
func readAll(t testing.TB, s *Store) (c contents, err error) {
	t.Helper()
	c = newContents()
	c.records = s.Records()
	listed := map[object]register.Entry{}
	s.Entries(func(shard quorum.Shard, e register.Entry) { listed[object{shard, e.Name}] = e })
	for i := range 4 * 12 {
		o := object{quorum.Shard(i / 12), fmt.Sprint("object-", i%12)}
		v, err := s.Get(o.shard, o.name)
		if err != nil {
			return c, err
		}
		if e := listed[o]; e.Tag != v.Tag || e.Size != len(v.Value.Data) || e.Deleted != v.Value.Deleted {
			t.Fatalf("%v is listed as %+v, and read with tag %v and %d bytes", o, e, v.Tag, len(v.Value.Data))
		}
		if !v.Tag.IsZero() {
			c.objects[o] = v
		}
	}
	return c, nil
}

func TestChangesSurviveRestarts(t *testing.T) {
	opts := Options{Dir: t.TempDir() + "/new/folder", Region: "a"}
	rng, want := rand.New(rand.NewPCG(1, 1)), newContents()
	var last *rig
	for start := range uint64(4) {
		r := mustOpen(t, opts)
		now := r.Lineage().Running()
		if now.Number != start+1 || r.ID() == 0 {
			t.Fatalf("start %d has id %v and lineage %v", start+1, r.ID(), r.Lineage())
		}
		if last != nil && (r.ID() != last.ID() || now.Progress != last.Progress() || !r.Lineage().Remembers(last.Lineage().Running())) {
			t.Fatalf("server %v at %d came back as %v with %v", last.ID(), last.Progress(), r.ID(), r.Lineage())
		}
		for range 30 {
			got, err := readAll(t, r.Store)
			if err != nil || !got.equal(want) || r.Backlog() != 0 {
				t.Fatalf("start %d: wrong contents, or error %v, or backlog %d", start+1, err, r.Backlog())
			}
			must(t, r.sync(want.mutate(r.Store, rng)))
		}
		want.mutate(r.Store, rng) // Close commits these
		must(t, r.Close())
		last = r
	}
	if _, err := last.Get(0, "object-0"); err != ErrClosed {
		t.Fatalf("Get after Close: %v", err)
	}
}

func TestHotObjectIsWrittenOnceACommit(t *testing.T) {
	r := mustOpen(t, Options{FS: vfs.NewMem()})
	var seq uint64
	for n := range uint64(100) {
		seq = r.Put(1, "hot", version(n+1, 64<<10))
	}
	if r.Backlog() < 100*64<<10 {
		t.Fatalf("backlog is %d", r.Backlog())
	}
	must(t, r.sync(seq))
	got, err := r.Get(1, "hot")
	must(t, err)
	if stats := r.Stats(); got.Tag.Time != 100 || stats.BytesWritten > 65<<10 || stats.LiveBytes != 64<<10 {
		t.Fatalf("read tag %v after %+v", got.Tag, stats)
	}
}

func TestAValueInThePageCacheIsReadAtOnce(t *testing.T) {
	r, v := mustOpen(t, Options{Dir: t.TempDir()}), version(1, 20<<10)
	must(t, r.sync(r.Put(0, "x", v)))
	got, ok := r.TryGet(0, "x")
	if !ok {
		t.Skip("this file system can't read without waiting")
	}
	if !reflect.DeepEqual(got, v) {
		t.Fatalf("it has tag %v and %d bytes", got.Tag, len(got.Value.Data))
	}
	v.Value.Data[7] ^= 1
	must(t, r.sync(r.Put(0, "x", v)))
	if _, ok := r.TryGet(0, "x"); ok {
		t.Fatal("a value that fails its checksum was returned")
	}
}
