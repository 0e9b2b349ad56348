package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// wornDisk gives EIO for each read that covers one byte of one file, while that is set.
type wornDisk struct {
	vfs.FS
	spot *atomic.Pointer[wornSpot]
}

type wornSpot struct {
	path   string
	offset int64
}

type wornFile struct {
	vfs.File
	disk wornDisk
	path string
}

func (d wornDisk) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, opts...)
	if err != nil {
		return nil, err
	}
	return wornFile{file, d, path}, nil
}

func (f wornFile) ReadAt(b []byte, offset int64) (int, error) {
	if s := f.disk.spot.Load(); s != nil && s.path == f.path && offset <= s.offset && s.offset < offset+int64(len(b)) {
		return 0, &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return f.File.ReadAt(b, offset)
}

// Each page of the tail in turn can't be read for a while. That stops a start only if
// the page may hide a commit, and neither a start nor the cleaner gives anything up for it.
func TestAPageThatCannotBeReadForAWhileLosesNothing(t *testing.T) {
	const objects, size = 3, 4 * pageSize
	starts := 0
	for offset, end := int64(0), int64(1); offset < end; offset += pageSize {
		disk := wornDisk{vfs.NewMem(), new(atomic.Pointer[wornSpot])}
		opts := Options{FS: disk, tick: time.Hour}
		r := mustOpen(t, opts)
		must(t, r.sync(r.Put(0, "garbage", version(9, size))))
		for n := range uint64(objects) {
			r.Remove(0, "garbage")
			must(t, r.sync(r.Put(0, fmt.Sprint(n), version(n+1, size))))
		}
		end = int64(r.index.lockedEnd().offset)
		must(t, r.Close())

		disk.spot.Store(&wornSpot{r.segmentPath(1), offset})
		if r, err := tryOpen(opts); err == nil {
			starts++
			r.ReclaimEagerly(1)
			if err := cmp.Or(r.clean(false), r.Close()); err != nil && !errors.Is(err, ErrFailing) {
				t.Fatalf("offset %d: the cleaner said %v", offset, err)
			}
		} else if !errors.Is(err, ErrFailing) {
			t.Fatalf("offset %d: the start said %v", offset, err)
		}

		disk.spot.Store(nil)
		r = mustOpen(t, opts)
		for n := range uint64(objects) {
			if got, err := r.Get(0, fmt.Sprint(n)); err != nil || len(got.Value.Data) != size {
				t.Fatalf("offset %d: object %d has %d bytes, and error %v", offset, n, len(got.Value.Data), err)
			}
		}
	}
	// Every commit but the last has an echo, and takes ten pages with its parity.
	if want := 10 * objects; starts != want {
		t.Errorf("%d starts got past the page, want %d", starts, want)
	}
}

// A leaver drops a value that it believes to be damaged. So a store that is refused a read
// must stop, and acknowledge no such drop, rather than call the value damaged.
func TestAReadErrorIsNotTakenForDamage(t *testing.T) {
	for name, read := range map[string]func(*rig) error{
		"a get":       func(r *rig) error { _, err := r.Get(0, "kept"); return err },
		"the scrub":   func(r *rig) error { return new(scrubber).step(r.Store) },
		"the cleaner": func(r *rig) error { r.ReclaimEagerly(1); return r.clean(false) },
	} {
		t.Run(name, func(t *testing.T) {
			disk := wornDisk{vfs.NewMem(), new(atomic.Pointer[wornSpot])}
			opts, kept := Options{FS: disk, tick: time.Hour}, version(1, 4*pageSize)
			r := mustOpen(t, opts)
			must(t, r.sync(r.Put(0, "kept", kept)))
			must(t, r.Close())

			r = mustOpen(t, opts)
			r.opts.BadValue = func(quorum.Shard, string, register.Tag) { t.Error("the value was reported as damaged") }
			disk.spot.Store(&wornSpot{r.segmentPath(1), int64(r.index.get(object{0, "kept"}).at.offset)})
			if err := read(r); !errors.Is(err, ErrFailing) {
				t.Errorf("the read said %v", err)
			}
			r.DropShard(0)
			if err := r.Close(); !errors.Is(err, ErrFailing) {
				t.Errorf("the store carried on, and its close said %v", err)
			}

			disk.spot.Store(nil)
			mustOpen(t, opts).mustHold(t, kept)
		})
	}
}

// The store should either start, or call itself damaged so that its server rejoins as a new one.
func TestABadSectorUnderACommitsHeaderIsNotForEver(t *testing.T) {
	disk := wornDisk{vfs.NewMem(), new(atomic.Pointer[wornSpot])}
	r := mustOpen(t, Options{FS: disk})
	for n := range uint64(3) {
		must(t, r.sync(r.Put(0, fmt.Sprint(n), version(n+1, 100))))
	}
	must(t, r.Close())
	disk.spot.Store(&wornSpot{r.segmentPath(1), 0})
	var err error
	for range 5 {
		if r, err = tryOpen(Options{FS: disk, tick: 100 * time.Millisecond}); err == nil {
			must(t, r.Close())
		}
		if !errors.Is(err, ErrFailing) {
			return
		}
	}
	t.Errorf("five starts in a row said: %v", err)
}
