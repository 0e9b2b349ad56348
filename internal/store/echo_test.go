package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

func TestABadSectorBeforeTheLastCommitStopsNoStartAndCostsNoTag(t *testing.T) {
	mem, want, rng := vfs.NewMem(), newContents(), rand.New(rand.NewPCG(7, 7))
	r := mustOpen(t, Options{FS: mem, tick: time.Hour})
	var lastCommit int64
	for range 20 {
		lastCommit = int64(r.index.lockedEnd().offset)
		must(t, r.sync(want.mutate(r.Store, rng)))
	}
	must(t, r.Close())
	files, progress := readFiles(t, mem, testDir), r.Progress()
	for offset := int64(0); offset < lastCommit; offset += pageSize {
		disk := wornDisk{files.with(t, "", nil), new(atomic.Pointer[wornSpot])}
		disk.spot.Store(&wornSpot{r.segmentPath(1), offset})
		worn := mustOpen(t, Options{FS: disk, tick: time.Hour, Unreadable: func(quorum.Shard, string, register.Tag, bool) {}})
		if worn.Lineage().Running().Progress != progress || !reflect.DeepEqual(worn.Records(), want.records) || int(worn.index.objects) != len(want.objects) {
			t.Fatalf("the page at %d has cost a commit", offset)
		}
		for o, v := range want.objects {
			if got, err := worn.Get(o.shard, o.name); worn.index.get(o).tag != v.Tag || !isUnreadable(err) && !reflect.DeepEqual(got, v) {
				t.Fatalf("without the page at %d, %v is read with the tag %v and the error %v", offset, o, got.Tag, err)
			}
		}
		must(t, worn.Close())
	}
}

func TestAFlippedBitBeforeTheLastCommitHidesNoneFromARecovery(t *testing.T) {
	mem := vfs.NewMem()
	r := mustOpen(t, Options{FS: mem, tick: time.Hour})
	for n := range uint64(3) {
		must(t, r.sync(r.Put(0, fmt.Sprint(n), version(n+1, 10))))
	}
	must(t, r.Close())
	files, path := readFiles(t, mem, testDir), r.segmentPath(1)
	value := int(r.index.get(object{0, "1"}).at.offset)
	for at := value - frameHeaderSize; at < value+400; at++ { // its header, its names, and the echo of the commit before
		if value <= at && at < value+10 {
			continue
		}
		log := bytes.Clone(files[path])
		log[at] ^= 0x10
		remains, err := OpenRemains(Options{Dir: testDir, FS: files.with(t, path, log)})
		must(t, err)
		for n := range uint64(3) {
			if got, err := remains.Get(0, fmt.Sprint(n)); err != nil || !reflect.DeepEqual(got, version(n+1, 10)) || remains.HasGaps(0) {
				t.Fatalf("with a bit flipped at %d, object %d has the tag %v and the error %v", at, n, got.Tag, err)
			}
		}
		remains.Close()
	}
}

// requireLastNames wears out the page of each value in turn, and then flips a bit of its name.
func requireLastNames(t *testing.T, r *rig, mem vfs.FS, names ...string) {
	t.Helper()
	files := readFiles(t, mem, testDir)
	for _, name := range names {
		h := r.index.get(object{0, name})
		path := r.segmentPath(h.at.segment)
		worn := wornDisk{files.with(t, "", nil), new(atomic.Pointer[wornSpot])}
		worn.spot.Store(&wornSpot{path, int64(h.at.offset)})
		flipped := bytes.Clone(files[path])
		flipped[h.at.offset+h.size+9] ^= 1
		for damage, disk := range map[string]vfs.FS{"a bad sector": worn, "a flipped bit": files.with(t, path, flipped)} {
			remains, err := OpenRemains(Options{Dir: testDir, FS: disk, tick: time.Millisecond})
			must(t, err)
			if got, err := remains.Get(0, name); got.Tag != h.tag || (err == nil) != (damage == "a flipped bit") {
				t.Errorf("with %s, %s has the tag %v and the error %v", damage, name, got.Tag, err)
			}
			remains.Close()
		}
	}
}

func TestTheLastCommitOfEachSegmentHasAnEcho(t *testing.T) {
	mem := vfs.NewMem()
	r := mustOpen(t, Options{FS: mem, tick: time.Hour, leastSegment: 4 * pageSize})
	var names []string
	for n := uint64(1); r.index.lockedEnd().segment < 3; n++ {
		names = append(names, fmt.Sprint(n))
		must(t, r.sync(r.Put(0, fmt.Sprint(n), version(n, 10))))
	}
	must(t, r.Close())
	requireLastNames(t, r, mem, names...)
}

func TestAnIdleStoreEchoesItsLastCommit(t *testing.T) {
	mem := vfs.NewMem()
	r := mustOpen(t, Options{FS: mem, tick: 10 * time.Millisecond})
	for n := range uint64(3) {
		must(t, r.sync(r.Put(0, fmt.Sprint(n), version(n+1, 10))))
		end := r.index.lockedEnd()
		eventually(t, "the echo", func() bool { return len(readFiles(t, mem, testDir)[r.segmentPath(end.segment)]) > int(end.offset) })
		requireLastNames(t, r, mem, fmt.Sprint(n))
		if r.index.lockedEnd() != end {
			t.Fatal("the echo has moved the end of the log")
		}
	}
}
