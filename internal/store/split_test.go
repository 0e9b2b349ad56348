package store

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// fillThreeShards leaves garbage, empty values, an alias and records in several segments.
func fillThreeShards(t *testing.T, opts Options) {
	r := mustOpen(t, opts)
	r.SetRecord("config", []byte("c"))
	for n := range uint64(40) {
		r.SetRecord(ShardRecord(quorum.Shard(n%3)), fmt.Append(nil, n))
		must(t, r.sync(r.Put(quorum.Shard(n%3), fmt.Sprint(n%27), version(n+1, int(n%5)*1500))))
	}
	must(t, r.sync(r.Alias(1, "alias", "22")))
	must(t, r.Close())
}

// remainsOf reads all of a set-aside disk but one shard's objects.
func remainsOf(t *testing.T, opts Options, but quorum.Shard) contents {
	t.Helper()
	r, err := OpenRemains(opts)
	must(t, err)
	defer r.Close()
	all := contents{map[object]register.Version{}, r.Records()}
	r.Entries(func(shard quorum.Shard, e register.Entry) {
		v, err := r.Get(shard, e.Name)
		if must(t, err); shard != but {
			all.objects[object{shard, e.Name}] = v
		}
	})
	return all
}

// splitDropping drops a shard as soon as some values have moved.
func splitDropping(t *testing.T, opts Options, shard quorum.Shard) {
	t.Helper()
	r, err := OpenRemains(opts)
	must(t, err)
	defer r.Close()
	for step, done := 0, false; !done; step++ {
		done, err = r.Split()
		if must(t, err); (step == 3 || done) && !r.Dropped(shard) {
			must(t, r.Drop(shard))
		}
	}
}

func TestASplitSurvivesAPowerCutAtEveryStep(t *testing.T) {
	fs := vfs.NewCrashableMem()
	fillThreeShards(t, small(fs))
	want := remainsOf(t, small(fs), 0)
	var cuts []*vfs.MemFS
	splitDropping(t, small(before(fs, func(op errorfs.Op) error {
		for seed := range uint64(3) {
			if isWrite(op) {
				cuts = append(cuts, powerCut(fs, uint64(len(cuts))/3*3+seed))
			}
		}
		return nil
	})), 0)
	for i, cut := range append(cuts, fs) {
		if !remainsOf(t, small(cut), 0).equal(want) {
			t.Fatalf("cut %d of %d has changed the disk", i, len(cuts))
		}
		if splitDropping(t, small(cut), 0); !remainsOf(t, small(cut), noShard).equal(want) {
			t.Fatalf("after cut %d, a split that goes on doesn't leave just the other shards", i)
		}
	}
	if names, _ := fs.List(fs.PathJoin(testDir, storeDir)); !reflect.DeepEqual(names, []string{splitDir}) {
		t.Errorf("the split has left %v", names)
	}
}

func TestDamageToASplitDiskCostsWhatItTouches(t *testing.T) {
	t.Run("one copy of the summary", func(t *testing.T) { damageASplitDisk(t, false, splitSummary) })
	t.Run("both copies", func(t *testing.T) { damageASplitDisk(t, true, splitSummary, splitSummary+copySuffix) })
}

// damageASplitDisk flips the last bit of one shard's file, and of the given ones.
func damageASplitDisk(t *testing.T, wantGaps bool, files ...string) {
	opts := small(nil)
	opts.Dir = t.TempDir()
	fillThreeShards(t, opts)
	splitDropping(t, opts, 0)
	for _, name := range append(files, shardFile(1)) {
		path := filepath.Join(opts.Dir, storeDir, splitDir, name)
		b, err := os.ReadFile(path)
		must(t, err)
		b[len(b)-1] ^= 1
		must(t, os.WriteFile(path, b, 0o600))
	}
	r, err := OpenRemains(opts)
	must(t, err)
	defer r.Close()
	sound, damaged := 0, 0
	r.Entries(func(shard quorum.Shard, e register.Entry) {
		if v, err := r.Get(shard, e.Name); err == nil {
			sound++
		} else if isBadValue(err) && v.Value.Damaged && v.Tag == e.Tag {
			damaged++
		}
	})
	if sound != 18 || damaged != 1 || r.HasGaps(2) != wantGaps {
		t.Errorf("%d values are sound and %d damaged, and gaps is %v", sound, damaged, r.HasGaps(2))
	}
}

func TestASplitDiskHasItsNamesTwice(t *testing.T) {
	opts := small(nil)
	opts.Dir = t.TempDir()
	fillThreeShards(t, opts)
	splitDropping(t, opts, 0)
	want := remainsOf(t, opts, noShard)
	flip := func(name string) {
		path := filepath.Join(opts.Dir, storeDir, splitDir, name)
		b, err := os.ReadFile(path)
		must(t, err)
		b[100] ^= 1
		must(t, os.WriteFile(path, b, 0o600))
	}
	if flip(shardFile(1)); !remainsOf(t, opts, noShard).equal(want) {
		t.Error("one flipped bit has cost some objects")
	}
	flip(shardFile(1) + copySuffix)
	r, err := OpenRemains(opts)
	must(t, err)
	defer r.Close()
	if !r.MayHideCommits() {
		t.Error("the loss of both copies is not reported")
	}
}

func TestABadSectorHoldsUpOnlyItsOwnSegmentInASplit(t *testing.T) {
	disk := wornDisk{vfs.NewMem(), new(atomic.Pointer[wornSpot])}
	fillThreeShards(t, small(disk))
	want := remainsOf(t, small(disk), noShard)
	r, err := OpenRemains(small(disk))
	must(t, err)
	defer r.Close()
	worn := r.store.index.get(object{1, "13"}).at
	disk.spot.Store(&wornSpot{r.store.segmentPath(worn.segment), int64(worn.offset)})
	requireLeft := func(segments int) {
		for done := false; !done; {
			done, err = r.Split()
			must(t, err)
		}
		if left := len(r.store.index.segments); left != segments {
			t.Fatalf("%d segments are left, not %d", left, segments)
		}
	}
	requireLeft(1)
	disk.spot.Store(nil)
	if requireLeft(0); !remainsOf(t, small(disk), noShard).equal(want) {
		t.Error("an error that has passed has cost a value")
	}
}

func TestASplitWaitsForNamesThatCannotBeRead(t *testing.T) {
	fs := vfs.NewMem()
	fillThreeShards(t, small(fs))
	want := remainsOf(t, small(fs), noShard)
	r, err := OpenRemains(small(fs))
	must(t, err)
	_, err = r.Split() // which writes only the names
	must(t, err)
	r.Close()

	r, err = OpenRemains(small(before(fs, func(op errorfs.Op) error {
		if !isWrite(op) && strings.Contains(op.Path, shardFile(1)) {
			return syscall.EIO
		}
		return nil
	})))
	must(t, err)
	for done := false; !done && err == nil; {
		done, err = r.Split()
	}
	if r.Close(); err == nil {
		t.Error("the split has ended without a shard")
	}
	if splitDropping(t, small(fs), noShard); !remainsOf(t, small(fs), noShard).equal(want) {
		t.Error("an error that has passed has cost some values")
	}
}
