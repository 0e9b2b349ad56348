package store

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// refuseNth makes the system refuse one operation, and says which that was.
func refuseNth(disk vfs.FS, nth int64) (vfs.FS, *atomic.Pointer[errorfs.Op]) {
	var count atomic.Int64
	var refused atomic.Pointer[errorfs.Op]
	return before(disk, func(op errorfs.Op) error {
		// A close that is skipped would leave a file of the memory file system open.
		if op.Kind == errorfs.OpFileClose || count.Add(1) != nth {
			return nil
		}
		refused.Store(&op)
		errnos := []syscall.Errno{syscall.EMFILE, syscall.ENOMEM, syscall.EIO}
		return &fs.PathError{Op: "refused", Path: op.Path, Err: errnos[nth%3]}
	}), &refused
}

// Each file operation in turn is refused, during a start, reads, a scrub and
// cleaning. That may stop the store, but must not be called damage or lose anything.
func TestARefusalIsNeverTakenForDamage(t *testing.T) {
	logged, h, last, _ := livedIn(t)
	withOneCopy := readFiles(t, logged.with(t, checkpointPaths[0], nil), testDir)
	for _, c := range []struct {
		disk files
		want contents
	}{{logged, h[last]}, {withOneCopy, h[last]}} {
		kinds := map[errorfs.OpKind]int{}
		for nth := int64(1); ; nth++ {
			disk := c.disk.with(t, "", nil)
			faulty, refused := refuseNth(disk, nth)
			err := useEverything(t, faulty, c.want)
			op := refused.Load()
			if op == nil {
				must(t, err)
				break
			}
			if kinds[op.Kind]++; err != nil && !errors.Is(err, ErrFailing) {
				t.Fatalf("operation %d, %+v, was refused, and the store said: %v", nth, *op, err)
			}
			if err := useEverything(t, disk, c.want); err != nil {
				t.Fatalf("operation %d, %+v, was refused, and the next start said: %v", nth, *op, err)
			}
		}
		t.Log("refusals by kind of operation:", kinds)
		if kinds[errorfs.OpOpen] == 0 || kinds[errorfs.OpFileReadAt] == 0 || kinds[errorfs.OpFileRead] == 0 {
			t.Fatal("no read was refused")
		}
	}
}

func useEverything(t *testing.T, disk vfs.FS, want contents) (err error) {
	r, err := tryOpen(small(disk))
	if err != nil {
		return err
	}
	defer func() {
		if closed := r.Close(); err == nil && r.health.err() != nil {
			err = closed
		}
	}()
	got, err := readAll(t, r.Store)
	if err == nil && !got.equal(want) {
		return errors.New("the contents are wrong")
	}
	if err != nil {
		return err
	}
	r.ReclaimEagerly(10)
	return errors.Join(new(scrubber).step(r.Store), r.clean(true))
}
