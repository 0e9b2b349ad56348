package store

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRemainsKnowTheirGaps(t *testing.T) {
	for _, tc := range []struct {
		checkpoint bool
		lostStart  int // whose segment is gone, if any
		gaps       bool
	}{{true, -1, false}, {false, -1, false}, {true, 1, false}, {false, 0, true}, {false, 1, true}} {
		opts := small(nil)
		opts.Dir = t.TempDir()
		var lost string
		for start := range 3 {
			r := mustOpen(t, opts)
			must(t, r.sync(r.Put(1, fmt.Sprint(start), version(1, 10))))
			must(t, r.Close())
			if start == tc.lostStart {
				lost = r.segmentPath(r.index.end.segment)
			}
		}
		if lost != "" {
			must(t, os.Remove(lost))
		}
		for _, name := range checkpointFiles {
			if !tc.checkpoint {
				must(t, os.Truncate(filepath.Join(opts.Dir, storeDir, name), 0))
			}
		}
		for _, when := range []string{"before", "after"} {
			remains, err := OpenRemains(opts)
			must(t, err)
			if gaps, first, last := remains.HasGaps(1), remains.IsCurrent(1, "0"), remains.IsCurrent(1, "2"); gaps != tc.gaps || first == gaps || !last {
				t.Errorf("%+v, %s a split: gaps is %v, and the first and last objects are current: %v, %v", tc, when, gaps, first, last)
			}
			remains.Close()
			splitDropping(t, opts, 0)
		}
	}
}

func TestRemainsHaveEveryValueOfALargeCommit(t *testing.T) {
	const values = 8
	opts := small(nil)
	opts.Dir = t.TempDir()
	r := mustOpen(t, opts)
	var seq uint64
	for n := range uint64(values) {
		seq = r.Put(0, fmt.Sprint(n), version(n+1, smallSegment))
	}
	must(t, r.sync(seq))
	must(t, r.Close())
	for _, name := range checkpointFiles {
		must(t, os.Truncate(filepath.Join(opts.Dir, storeDir, name), 0))
	}
	remains, err := OpenRemains(opts)
	must(t, err)
	defer remains.Close()
	if found := remains.store.index.objects; found != values || remains.HasGaps(0) {
		t.Errorf("a recovery finds %d objects, and gaps is %v", found, remains.HasGaps(0))
	}
}

// Each object is written twice, and its second value is damaged in the tail of the log, with no error.
func TestRemainsGiveNoOlderVersionForADamagedValue(t *testing.T) {
	mem := vfs.NewMem()
	r := mustOpen(t, Options{FS: mem, tick: time.Hour})
	for n := range uint64(2) {
		for _, name := range []string{"middle", "last"} {
			must(t, r.sync(r.Put(0, name, version(n+1, 100))))
		}
	}
	must(t, r.Close())
	files, path := readFiles(t, mem, testDir), r.segmentPath(1)
	for _, tc := range []struct {
		name        string
		parityToo   bool
		wantTime    uint64
		wantDamaged bool
	}{{"middle", false, 2, false}, {"middle", true, 2, true}, {"last", false, 2, false}, {"last", true, 1, false}} { // that one may be torn
		log, at := bytes.Clone(files[path]), int(r.index.get(object{0, tc.name}).at.offset)
		if log[at] ^= 1; tc.parityToo {
			log[at+bytes.Index(log[at:], []byte(parityMagic))+parityHeaderSize+1] ^= 1
		}
		remains, err := OpenRemains(Options{Dir: testDir, FS: files.with(t, path, log)})
		must(t, err)
		got, err := remains.Get(0, tc.name)
		if want := version(tc.wantTime, 100); got.Tag != want.Tag || isBadValue(err) != tc.wantDamaged || !tc.wantDamaged && !reflect.DeepEqual(got, want) {
			t.Errorf("%+v: it has the tag %v and the error %v", tc, got.Tag, err)
		}
		remains.Close()
	}
}
