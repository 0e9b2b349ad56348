package faults

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestABadSectorInACheckpointCostsNoVote(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	runOnBadSector(t, false, t.Errorf)
}

func TestABadSectorInAValueCostsNoVote(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	runOnBadSector(t, true, t.Errorf)
}

// One server is dead, and another has one sector that gives EIO whenever it is read, as a worn disk's
// does. All that the sector held is also on the third server, or in the other copy of the checkpoint.
func runOnBadSector(t *testing.T, inValue bool, errorf func(string, ...any)) {
	h := hoard{100, 16 << 10}
	c, p, _ := admitVictim(t, h)
	p.start()
	p.awaitWhole(2) // a start makes a checkpoint, so no value is in the tail
	sound := c.pinned(c.in("b")[0])
	p.stop()
	c.in("c")[0].Kill()

	path, offset := filepath.Join(p.cfg.DataDir, "theseus.db", "a.index"), int64(0)
	if inValue {
		path = filepath.Join(p.cfg.DataDir, "theseus.db", "00000001.log")
		b, err := os.ReadFile(path)
		must(t, err)
		offset = int64(bytes.Index(b, h.value(7)))
	}
	var replaced atomic.Bool
	p.cfg.Logger = slog.New(slog.DiscardHandler)
	p.cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && op.Path == path+".new" {
			replaced.Store(true)
		}
		if reads := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt; reads && op.Path == path && op.Offset == offset && !replaced.Load() {
			return &fs.PathError{Op: "read", Path: filepath.Base(path), Err: syscall.EIO}
		}
		return nil
	}))

	// The server is started again whenever it ends, as by systemd. Nobody reads the damaged object.
	var exits, failed, reads int
	var last error
	p.start()
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(100 * time.Millisecond) {
		select {
		case last = <-p.ended:
			exits++
			p.start()
		default:
		}
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		_, err := sound.Get(ctx, "hoard/50")
		if cancel(); time.Since(began) > 5*time.Second {
			if reads++; err != nil {
				failed++
			}
		}
	}
	if exits > 1 {
		why := fmt.Sprint(last)
		errorf("the server exited %d times in 20 s, and %d of %d reads of another object failed; last: ...%s", exits, failed, reads, why[max(0, len(why)-45):])
	}
}
