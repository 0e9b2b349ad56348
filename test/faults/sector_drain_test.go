package faults

import (
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// No member can read any value for a while, as in an outage of shared storage, and all three are drained meanwhile.
func TestDrainsOutlastReadErrorsOnEveryMember(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	h, c := hoard{50, 16 << 10}, empty(t, cluster.Options{Shards: 4})
	var outage atomic.Bool
	var members []*victim
	for _, region := range []string{"a", "b", "c"} {
		p := newVictim(c, region)
		p.cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if outage.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".log") {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		}))
		if members = append(members, p); len(members) > 1 {
			p.cfg.Join = []string{members[0].cfg.Listen}
		}
		p.start()
	}
	eventually(t, "the servers to meet", func() error {
		st, err := members[0].status()
		if err == nil && len(st.Servers) < 3 {
			err = errors.New("one is missing")
		}
		return err
	})
	db := dial(t, members[0].cfg.Listen, client.Pinned())
	must(t, db.Init(bounded(t), client.InitOptions{Shards: 4}))
	members[0].awaitWhole(1)
	h.write(t, db)
	time.Sleep(3 * time.Second) // so that the values are no longer in memory

	outage.Store(true)
	var newcomer *victim
	for _, p := range members {
		newcomer = newVictim(c, p.cfg.Region)
		newcomer.cfg.Join = []string{p.cfg.Listen}
		newcomer.start()
	}
	eventually(t, "the newcomers to join", func() error {
		st, err := newcomer.status()
		if err == nil && len(st.Servers) < 6 {
			err = errors.New("one is missing")
		}
		return err
	})
	for _, p := range members {
		close(p.drain)
	}
	time.Sleep(6 * time.Second)
	outage.Store(false)
	for _, p := range members {
		p.superviseUntil("the drain", func() error { return errors.New("it is still running") })
	}
	h.check(t, dial(t, newcomer.cfg.Listen, client.Pinned()))
}
