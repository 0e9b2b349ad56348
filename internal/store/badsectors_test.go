package store

import (
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/rollback"
)

// A value on a bad sector stops nothing and is not given up. It is back when the error passes, or when it is put again.
func TestAnUnreadableValueIsKeptUntilItIsReadOrReplaced(t *testing.T) {
	for _, passes := range []bool{true, false} {
		disk, kept := wornDisk{vfs.NewMem(), new(atomic.Pointer[wornSpot])}, version(1, 4*pageSize)
		var reports []bool
		opts := Options{FS: disk, tick: time.Hour}
		opts.Unreadable = func(_ quorum.Shard, _ string, _ register.Tag, lasting bool) { reports = append(reports, lasting) }
		opts.BadValue = func(quorum.Shard, string, register.Tag) { t.Error("the value was reported as damaged") }
		r := mustOpen(t, opts)
		must(t, r.sync(r.Put(0, "kept", kept)))
		must(t, r.Close())
		r.loseParity(t, 1)

		r = mustOpen(t, opts)
		disk.spot.Store(&wornSpot{r.segmentPath(1), int64(r.index.get(object{0, "kept"}).at.offset)})
		_, err := r.Get(0, "kept")
		unreadable, ok := errors.AsType[*UnreadableError](err)
		if !ok {
			t.Fatalf("the read said %v", err)
		}
		r.ReclaimEagerly(1)
		for range lastingTicks {
			must(t, errors.Join(r.retryUnreadable(), new(scrubber).step(r.Store), r.clean(false)))
		}
		if len(reports) != lastingTicks+1 || reports[lastingTicks-1] || !reports[lastingTicks] || r.Unreadable() != 1 {
			t.Fatalf("it was reported as lasting %v, and %d values are unreadable", reports, r.Unreadable())
		}
		if passes {
			disk.spot.Store(nil)
			must(t, r.retryUnreadable())
		} else {
			must(t, r.sync(r.Put(0, "kept", kept)))
		}
		select {
		case <-unreadable.Over:
		default:
			t.Fatal("its readers still wait")
		}
		r.mustHold(t, kept)
	}
}

// refusingReads gives EIO for each positioned read of the files whose names contain part, while that is set.
func refusingReads(disk vfs.FS, part *atomic.Pointer[string]) vfs.FS {
	return before(disk, func(op errorfs.Op) error {
		if p := part.Load(); p != nil && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, *p) {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	})
}

func TestADiskThatRefusesManyPlacesIsFailing(t *testing.T) {
	var part atomic.Pointer[string]
	r := mustOpen(t, Options{FS: refusingReads(vfs.NewMem(), &part), tick: time.Hour, Unreadable: func(quorum.Shard, string, register.Tag, bool) {}})
	for n := range maxBadPages + 1 {
		must(t, r.sync(r.Put(0, fmt.Sprint(n), version(1, 10))))
	}
	part.Store(new(""))
	for n := range maxBadPages + 1 {
		if _, err := r.Get(0, fmt.Sprint(n)); errors.Is(err, ErrFailing) != (n == maxBadPages) {
			t.Fatalf("read %d said %v", n, err)
		}
	}
}

// threeCommits leaves a closed store whose first segment has a commit for each of three objects. Each takes three pages, and its parity three more.
func threeCommits(t *testing.T, opts Options) (log string, value register.Version) {
	r, value := mustOpen(t, opts), version(1, 2*pageSize)
	for n := range 3 {
		must(t, r.sync(r.Put(0, fmt.Sprint(n), value)))
	}
	must(t, r.Close())
	return r.segmentPath(1), value
}

func TestAnOutageOfReadsIsNeverTakenForABadSector(t *testing.T) {
	var part atomic.Pointer[string]
	disk := wornDisk{refusingReads(vfs.NewMem(), &part), new(atomic.Pointer[wornSpot])}
	opts := Options{FS: disk, tick: 100 * time.Millisecond}
	log, _ := threeCommits(t, opts)
	disk.spot.Store(&wornSpot{log, 12 * pageSize})                    // which may hide a later commit
	for _, refused := range []string{segmentSuffix, badSectorsFile} { // the whole log; all that the page cache lacks
		part.Store(&refused)
		for range 2 * badSectorStarts {
			if _, err := tryOpen(opts); !errors.Is(err, ErrFailing) {
				t.Fatalf("with %s refused, a start said %v", refused, err)
			}
		}
	}
}

func TestADiskThatABadSectorHasSetAsideCanBeRead(t *testing.T) {
	disk := wornDisk{vfs.NewMem(), new(atomic.Pointer[wornSpot])}
	opts := Options{FS: disk, Dir: testDir, tick: 100 * time.Millisecond}
	log, value := threeCommits(t, opts)
	disk.spot.Store(&wornSpot{log, 12 * pageSize})
	for start := 1; start <= badSectorStarts; start++ {
		if _, err := tryOpen(opts); errors.Is(err, ErrDamaged) != (start == badSectorStarts) {
			t.Fatalf("start %d said %v", start, err)
		}
	}
	remains, err := OpenRemains(opts)
	must(t, err)
	defer remains.Close()
	for _, name := range []string{"0", "1"} {
		if got, err := remains.Get(0, name); err != nil || !reflect.DeepEqual(got, value) {
			t.Errorf("object %s has the tag %v and the error %v", name, got.Tag, err)
		}
	}
}

// keenWitness has seen every commit.
type keenWitness struct{ progress atomic.Uint64 }

func (w *keenWitness) Saw(uint64) uint64         { return w.progress.Load() }
func (w *keenWitness) Begin(_, _ uint64, _ bool) {}
func (w *keenWitness) Note(_, progress uint64)   { w.progress.Store(progress) }

// The witness shows that the page, which has only bytes of the last commit's value, hides no later commit.
func TestAWitnessLetsAStartPassABadSectorInTheLastCommit(t *testing.T) {
	disk, witness := wornDisk{vfs.NewMem(), new(atomic.Pointer[wornSpot])}, new(keenWitness)
	opts := Options{FS: disk, tick: time.Hour, Witness: func(quorum.ServerID) rollback.Witness { return witness }}
	log, value := threeCommits(t, opts)
	file, err := disk.OpenReadWrite(log, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt(make([]byte, pageSize), 17*pageSize) // the last commit's echo
	must(t, errors.Join(err, file.Close()))
	disk.spot.Store(&wornSpot{log, 12 * pageSize})
	if _, err := tryOpen(opts); !errors.Is(err, ErrFailing) {
		t.Fatalf("without the last commit's header, the start said %v", err)
	}
	disk.spot.Store(&wornSpot{log, 13 * pageSize})
	r := mustOpen(t, opts)
	disk.spot.Store(nil)
	if got, err := r.Get(0, "2"); err != nil || !reflect.DeepEqual(got, value) {
		t.Errorf("the last object has the tag %v and the error %v", got.Tag, err)
	}
}

// Some network file systems say that a file is absent while it is open. Its bytes may come back.
func TestAnOpenFileThatSeemsAbsentIsNoDamage(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileRead, errorfs.OpFileReadAt} {
		var absent atomic.Bool
		opts := Options{tick: time.Hour, FS: before(vfs.NewMem(), func(op errorfs.Op) error {
			if absent.Load() && op.Kind == kind && strings.Contains(op.Path, storeDir) {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.ENOENT}
			}
			return nil
		})}
		threeCommits(t, opts)
		absent.Store(true)
		if _, err := tryOpen(opts); !errors.Is(err, ErrFailing) {
			t.Fatalf("the start said %v", err)
		}
		absent.Store(false)
		r := mustOpen(t, opts)
		absent.Store(true)
		if _, err := r.Get(0, "0"); kind == errorfs.OpFileReadAt && !errors.Is(err, ErrFailing) {
			t.Errorf("the read said %v", err)
		}
	}
}
