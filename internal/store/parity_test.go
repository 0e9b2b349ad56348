package store

import (
	"bytes"
	"fmt"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// mixedSizes are those of the values of one commit.
var mixedSizes = []int{1, 700, 5*pageSize + 3, 90, pageSize, 70 << 10, 11}

// mixedCommit returns a disk with such a commit before its checkpoint, and the path of that segment.
func mixedCommit(t *testing.T, free uint64) (_ files, log string, heads []head) {
	disk := smallDisk{vfs.NewMem(), new(atomic.Uint64)}
	disk.free.Store(free)
	r := mustOpen(t, Options{FS: disk, tick: time.Hour})
	for n, size := range mixedSizes {
		r.Put(0, fmt.Sprint(n), version(uint64(n+1), size))
	}
	must(t, r.Close())
	for n := range mixedSizes {
		heads = append(heads, r.index.get(object{0, fmt.Sprint(n)}))
	}
	must(t, mustOpen(t, Options{FS: disk, tick: time.Hour}).Close())
	return readFiles(t, disk, testDir), r.segmentPath(1), heads
}

// badValuesIn counts the values of a mixed commit that can't be read. The others must be right.
func badValuesIn(t *testing.T, r *rig) (bad int) {
	t.Helper()
	for n, size := range mixedSizes {
		if got, err := r.Get(0, fmt.Sprint(n)); isBadValue(err) || isUnreadable(err) {
			bad++
		} else if err != nil || !reflect.DeepEqual(got, version(uint64(n+1), size)) {
			t.Fatalf("object %d has the wrong value, or the error %v", n, err)
		}
	}
	return bad
}

func inverted(data []byte, from, to uint32) []byte {
	data = bytes.Clone(data)
	invert(data[from:to])
	return data
}

// loseParity leaves a segment as a release without parity would have written it.
func (r *rig) loseParity(t *testing.T, segment uint32) {
	file, err := r.fs.OpenReadWrite(r.segmentPath(segment), vfs.WriteCategoryUnspecified)
	must(t, err)
	defer file.Close()
	data := readFiles(t, r.fs, testDir)[r.segmentPath(segment)]
	_, err = file.WriteAt(bytes.ReplaceAll(data, []byte(parityMagic), make([]byte, len(parityMagic))), 0)
	must(t, err)
}

func TestAnyOneValueOfACommitIsRebuiltAndWrittenAgain(t *testing.T) {
	disk, log, heads := mixedCommit(t, 2*wideParityRoom)
	for n, h := range heads {
		r := mustOpen(t, Options{FS: disk.with(t, log, inverted(disk[log], h.at.offset, h.at.offset+h.size)), tick: time.Hour})
		if bad := badValuesIn(t, r); bad != 0 || r.Stats().BadValues != 1 {
			t.Errorf("without value %d, %d can't be read, and %d were counted", n, bad, r.Stats().BadValues)
		}
		if r.index.get(object{0, fmt.Sprint(n)}).at == h.at {
			t.Errorf("value %d is still where it was damaged", n)
		}
	}
}

func TestAnyOnePageOfValuesIsRebuilt(t *testing.T) {
	for _, free := range []uint64{wideParityRoom / 2, 2 * wideParityRoom} {
		disk, log, heads := mixedCommit(t, free)
		last := heads[len(heads)-1]
		from, to := heads[0].at.offset, last.at.offset+last.size
		for page := uint32(0); page < to; page += pageSize {
			r := mustOpen(t, Options{FS: disk.with(t, log, inverted(disk[log], max(from, page), min(to, page+pageSize))), tick: time.Hour})
			if bad := badValuesIn(t, r); bad != 0 {
				t.Errorf("with %d bytes free, the page at %d has cost %d values", free, page, bad)
			}
		}
	}
}

func TestDamageBeyondTheParityIsReported(t *testing.T) {
	disk, log, heads := mixedCommit(t, 2*wideParityRoom)
	clear(disk[log][heads[2].at.offset:heads[6].at.offset])
	if badValuesIn(t, mustOpen(t, Options{FS: disk.with(t, "", nil), tick: time.Hour})) == 0 {
		t.Error("every value was read")
	}
}

func TestValuesOnABadSectorAreRebuiltIfNoPeerSuppliesThem(t *testing.T) {
	files, log, heads := mixedCommit(t, 2*wideParityRoom)
	disk := wornDisk{files.with(t, "", nil), new(atomic.Pointer[wornSpot])}
	disk.spot.Store(&wornSpot{log, int64(heads[5].at.offset)})
	r := mustOpen(t, Options{FS: disk, tick: time.Hour, Unreadable: func(_ quorum.Shard, name string, _ register.Tag, lasting bool) {
		if lasting {
			t.Errorf("object %s may be given up", name)
		}
	}})
	if badValuesIn(t, r) == 0 {
		t.Fatal("the sector was read")
	}
	for range lastingTicks {
		must(t, r.retryUnreadable())
	}
	if bad := badValuesIn(t, r); bad != 0 {
		t.Errorf("%d values can't be read", bad)
	}
}

func TestTheLastPageOfValuesIsRebuilt(t *testing.T) {
	disk, log, heads := mixedCommit(t, 2*wideParityRoom)
	clear(disk[log][heads[len(heads)-1].at.offset&^(pageSize-1):][:pageSize])
	if bad := badValuesIn(t, mustOpen(t, Options{FS: disk.with(t, "", nil), tick: time.Hour})); bad != 0 {
		t.Errorf("%d values can't be read", bad)
	}
}

func TestTheFirstPageOfASegmentIsRebuilt(t *testing.T) {
	disk, log, _ := mixedCommit(t, 2*wideParityRoom)
	clear(disk[log][:pageSize])
	if bad := badValuesIn(t, mustOpen(t, Options{FS: disk.with(t, "", nil), tick: time.Hour})); bad != 0 {
		t.Errorf("%d values can't be read", bad)
	}
}
