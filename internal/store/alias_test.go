package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

var tagAlone = register.Version{Tag: register.Tag{Time: 9}, Value: register.Value{Damaged: true}}

// The value's first name is overwritten while the disk refuses it. Neither the cleaner nor a start may let the bytes go.
func TestAnAliasKeepsAValueThatCannotBeRead(t *testing.T) {
	disk, kept := wornDisk{vfs.NewMem(), new(atomic.Pointer[wornSpot])}, version(1, 4*pageSize)
	opts := Options{FS: disk, tick: time.Hour, Unreadable: func(quorum.Shard, string, register.Tag, bool) {}}
	r := mustOpen(t, opts)
	r.Put(0, "first", kept)
	must(t, r.sync(r.Put(0, "garbage", version(2, 64*pageSize))))
	must(t, r.sync(r.Remove(0, "garbage")))
	spot := &wornSpot{r.segmentPath(1), int64(r.index.get(object{0, "first"}).at.offset)}
	must(t, r.Close())

	r = mustOpen(t, opts)
	disk.spot.Store(spot)
	r.Alias(0, "kept", "first")
	must(t, r.sync(r.Put(0, "first", tagAlone)))
	for range 2 {
		r.ReclaimEagerly(1)
		must(t, r.clean(false))
		if _, err := r.Get(0, "kept"); !isUnreadable(err) {
			t.Fatalf("the read said %v", err)
		}
		must(t, r.Close())
		r = mustOpen(t, opts)
	}

	disk.spot.Store(nil)
	r.mustHold(t, kept)
	r.ReclaimEagerly(1)
	must(t, r.clean(false))
	if r.index.liveIn(1) != 0 {
		t.Error("the cleaner has not moved the value")
	}
	r.mustHold(t, kept)
}

func TestAnAliasSeesAPutOfTheSameCommit(t *testing.T) {
	opts, kept := Options{FS: vfs.NewMem()}, version(2, 100)
	r := mustOpen(t, opts)
	must(t, r.sync(r.Put(0, "first", version(1, 100))))
	r.Put(0, "first", kept)
	r.Alias(0, "kept", "first")
	must(t, r.sync(r.Put(0, "first", tagAlone)))
	r.mustHold(t, kept)
	if r.Backlog() != 0 {
		t.Errorf("the backlog is %d", r.Backlog())
	}
	must(t, r.Close())
	mustOpen(t, opts).mustHold(t, kept)
}

// An older build would give the value up. It refuses a disk with any record that it doesn't know.
func TestAnAliasKeepsOlderBuildsOffTheDisk(t *testing.T) {
	for how, end := range map[string]func(*Store) uint64{
		"replaced": func(s *Store) uint64 { return s.Put(3, "kept: 1", version(10, 0)) },
		"removed":  func(s *Store) uint64 { return s.Remove(3, "kept: 1") },
		"dropped":  func(s *Store) uint64 { return s.DropShard(3) },
	} {
		t.Run(how, func(t *testing.T) {
			opts := Options{FS: vfs.NewMem(), tick: time.Hour}
			r := mustOpen(t, opts)
			restartWith := func(records int) {
				t.Helper()
				for range 2 { // from the log, and then from a checkpoint
					must(t, r.Close())
					if r = mustOpen(t, opts); len(r.index.records) != records || len(r.Records()) != 0 {
						t.Fatalf("an older build sees the records %q, and this one %q", r.index.records, r.Records())
					}
				}
			}
			must(t, r.sync(r.Put(3, "first", version(1, 100))))
			r.Alias(3, "kept: 1", "first")
			r.DropShard(4)
			must(t, r.sync(r.Put(3, "first", tagAlone)))
			restartWith(1)
			must(t, r.sync(end(r.Store)))
			restartWith(0)
		})
	}
}
