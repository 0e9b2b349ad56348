package aside

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/store"
)

// wornLog gives EIO for each read of the log that includes one offset, unless that is negative.
type wornLog struct {
	vfs.FS
	offset *atomic.Int64
}

type wornLogFile struct {
	vfs.File
	offset *atomic.Int64
}

func (d wornLog) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, opts...)
	if err != nil || filepath.Base(path) != "00000001.log" {
		return file, err
	}
	return wornLogFile{file, d.offset}, nil
}

func (f wornLogFile) ReadAt(b []byte, from int64) (int, error) {
	if at := f.offset.Load(); from <= at && at < from+int64(len(b)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, from)
}

// wornSetAside has the objects "0" to "2", each from a commit of its own, and a bad sector so far into the value of "1".
// Its commits have no echoes of their names, like those of an older build.
func wornSetAside(t *testing.T, into int) (*disk, *atomic.Int64) {
	d, offset := wornSetAsideWithEchoes(t, 20<<10, 1, into)
	file := filepath.Join(d.opts.Dir, "theseus.db", "00000001.log")
	log, err := os.ReadFile(file)
	if err == nil {
		echo := bytes.Clone(log[:8]) // each begins as the file does, but masked
		for i := range echo {
			echo[i] ^= 0xa5
		}
		err = os.WriteFile(file, bytes.ReplaceAll(log, echo, make([]byte, len(echo))), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return d, offset
}

func wornSetAsideWithEchoes(t *testing.T, size, worn, into int) (*disk, *atomic.Int64) {
	synced := make(chan uint64, 16)
	opts := store.Options{Dir: t.TempDir(), Region: "a", Synced: func(seq uint64) { synced <- seq }}
	s, err := store.Open(opts)
	if err != nil {
		t.Fatal(err)
	}
	value := func(i int) []byte { return bytes.Repeat([]byte{byte('a' + i)}, size) }
	for i := range 3 {
		seq := s.Put(0, fmt.Sprint(i), register.Version{Tag: register.Tag{Time: 7, Seq: 1}, Value: register.Value{Data: value(i), Sum: api.Checksum(value(i))}})
		s.Flush()
		for <-synced < seq {
		}
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	log, err := os.ReadFile(filepath.Join(opts.Dir, "theseus.db", "00000001.log"))
	if err != nil {
		t.Fatal(err)
	}
	offset := new(atomic.Int64)
	offset.Store(int64(bytes.LastIndex(log, value(worn)) + into)) // the CRC before the value may end in the same byte
	opts.FS = wornLog{vfs.Default, offset}
	d := &disk{opts: opts}
	t.Cleanup(d.release)
	return d, offset
}

func requirePage(t *testing.T, d *disk, objects int, unread ...register.Entry) {
	t.Helper()
	if page, err := d.page(0, ""); err != nil || len(page.Objects) != objects || !slices.Equal(page.Unread, unread) {
		t.Fatalf("the page has %d objects and lacks %v, with the error %v", len(page.Objects), page.Unread, err)
	}
}

// These lie just before and after the value.
const (
	onTheHeader = -1
	onTheNames  = 20 << 10
)

func TestABadSectorOnItsHeaderHidesNoCommit(t *testing.T) {
	d, _ := wornSetAside(t, onTheHeader)
	requirePage(t, d, 3)
}

func TestABadSectorCostsASetAsideDiskOneValue(t *testing.T) {
	d, offset := wornSetAside(t, 10<<10)
	if _, err := d.page(0, ""); err == nil {
		t.Fatal("an error that has only just begun is not waited for")
	}
	d.refusedAt = time.Now().Add(-awaitSetAside)
	requirePage(t, d, 2, register.Entry{Name: "1", Tag: register.Tag{Time: 7, Seq: 1}})
	offset.Store(-1)
	requirePage(t, d, 3)
}

func TestASetAsideDiskSaysThatABadSectorMayHideACommit(t *testing.T) {
	d, offset := wornSetAside(t, onTheNames)
	d.refusedAt = time.Now().Add(-awaitSetAside)
	requirePage(t, d, 2, reconfig.Hidden)
	offset.Store(-1)
	d.openedAt = time.Now().Add(-2 * reopenSetAside)
	requirePage(t, d, 3)
}

func TestAServerNamesASetAsideDiskThatMayHideACommit(t *testing.T) {
	for into, want := range map[int]int{onTheNames: 1, 10 << 10: 0} {
		d, _ := wornSetAside(t, into)
		d.surveyed = d.open() == nil
		if named := (&Disks{all: []*disk{d}}).Unread(); len(named) != want {
			t.Errorf("with a bad sector %d bytes into a value, it names %d disks", into, len(named))
		}
	}
}

func TestABadSectorOnItsNamesHidesNoLargeCommit(t *testing.T) {
	d, _ := wornSetAsideWithEchoes(t, 20<<10, 1, onTheNames)
	requirePage(t, d, 3)
}

// namesWornSmallCommit reports whether a recovery hears of an object whose commit lies on one bad page.
func namesWornSmallCommit(t *testing.T, worn int) bool {
	d, _ := wornSetAsideWithEchoes(t, 100, worn, 0)
	d.refusedAt = time.Now().Add(-awaitSetAside)
	page, err := d.page(0, "")
	if err != nil || len(page.Objects) != 2 {
		t.Fatalf("the page has %d objects, with the error %v", len(page.Objects), err)
	}
	return slices.ContainsFunc(page.Unread, func(e register.Entry) bool { return e.Name == fmt.Sprint(worn) })
}

func TestABadSectorHidesNoSmallCommitThatAnotherFollows(t *testing.T) {
	if !namesWornSmallCommit(t, 1) {
		t.Error("the object is not named as unread")
	}
}

func TestABadSectorHidesNoSmallCommitThatEndsItsSegment(t *testing.T) {
	if !namesWornSmallCommit(t, 2) {
		t.Error("the object is not named as unread")
	}
}
