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
