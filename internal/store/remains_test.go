package store

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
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
