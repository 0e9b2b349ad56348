package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/server"
	"github.com/theseus-mem/theseus/internal/store"
)

var fileOperations = map[string]errorfs.OpKind{
	"create": errorfs.OpCreate, "open": errorfs.OpOpen, "opendir": errorfs.OpOpenDir, "mkdir": errorfs.OpMkdirAll,
	"remove": errorfs.OpRemove, "rename": errorfs.OpRename, "lock": errorfs.OpLock,
	"list": errorfs.OpList, "stat": errorfs.OpStat, "statfs": errorfs.OpGetDiskUsage, "fstat": errorfs.OpFileStat,
	"read": errorfs.OpFileRead, "pread": errorfs.OpFileReadAt, "write": errorfs.OpFileWrite, "pwrite": errorfs.OpFileWriteAt, "close": errorfs.OpFileClose,
	"fsync": errorfs.OpFileSync, "fdatasync": errorfs.OpFileSyncData,
}

// victim is a real server on real files, run inside the test so that the system can
// be made to refuse one of its file operations. Like systemd, the test starts it again.
type victim struct {
	t       *testing.T
	cfg     server.Config
	refuse  atomic.Pointer[func(errorfs.Op) bool]
	refused atomic.Pointer[errorfs.Op]

	drain   chan struct{}
	restart chan os.Signal
	kill    context.CancelFunc
	ended   chan error
}

func newVictim(c testCluster, region string) *victim {
	ports, release, err := cluster.ReservePorts(0)
	must(c.t, err)
	c.t.Cleanup(release)
	p := &victim{t: c.t, drain: make(chan struct{}), restart: make(chan os.Signal, 1)}
	p.cfg = server.Config{
		DataDir: c.t.TempDir(), Region: region, Listen: fmt.Sprint("127.0.0.1:", ports.Native), Join: c.Addresses(),
		Restart: p.restart, Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelError})),
		FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(p.inject)),
	}
	c.t.Cleanup(p.stop)
	return p
}

func (p *victim) inject(op errorfs.Op) error {
	if chosen := p.refuse.Load(); chosen == nil || !(*chosen)(op) || !p.refuse.CompareAndSwap(chosen, nil) {
		return nil
	}
	p.refused.Store(&op)
	errno := syscall.EIO
	if op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpCreate {
		errno = syscall.EMFILE
	}
	return &fs.PathError{Op: "injected", Path: op.Path, Err: errno}
}

func (p *victim) refuseNext(chosen func(errorfs.Op) bool) {
	p.refused.Store(nil)
	p.refuse.Store(&chosen)
}

func (p *victim) start() {
	// Another test's child, between fork and exec, may hold a copy of the last start's sockets.
	eventually(p.t, "the port to be free", func() error {
		conn, err := net.DialTimeout("tcp", p.cfg.Listen, time.Second)
		if err != nil {
			return nil
		}
		conn.Close()
		return errors.New("something listens on it")
	})
	ctx, kill := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	p.kill, p.ended = kill, ended
	go func() { ended <- server.Run(ctx, p.cfg, p.drain) }()
}

func (p *victim) stop() {
	if p.ended != nil {
		p.kill()
		<-p.ended
		p.ended = nil
	}
}

// superviseUntil returns when done passes, or when the server has drained. The only
// other ways in which the server may end are a restart and an honest report of the refusal.
func (p *victim) superviseUntil(what string, done func() error) (drained bool) {
	p.t.Helper()
	eventually(p.t, what, func() error {
		select {
		case err := <-p.ended:
			if p.ended, drained = nil, err == nil; drained {
				return nil
			}
			if !errors.Is(err, server.ErrRestart) && (!errors.Is(err, store.ErrFailing) || p.refused.Load() == nil) {
				p.t.Fatalf("%+v was refused, and the server ended with: %v", p.refused.Load(), err)
			}
			p.start()
			return err
		default:
			return done()
		}
	})
	if aside, _ := filepath.Glob(filepath.Join(p.cfg.DataDir, "set-aside*")); len(aside) > 0 {
		p.t.Fatalf("%+v was refused, and the disk was set aside", p.refused.Load())
	}
	return drained
}

func (p *victim) status() (st api.Status, err error) {
	ctx, cancel := context.WithTimeout(p.t.Context(), time.Second)
	defer cancel()
	db, err := client.Dial(ctx, p.cfg.Listen, client.Pinned())
	if err != nil {
		return st, err
	}
	defer db.Close()
	return db.Status(ctx)
}

// awaitWhole waits until the server has started boots times, and votes in all the shards of a settled cluster.
func (p *victim) awaitWhole(boots uint64) (st api.Status) {
	p.t.Helper()
	p.superviseUntil("the server to hold every shard", func() (err error) {
		st, err = p.status()
		row, _ := client.FindServer(st, st.Self.ID) // Copies also counts those that it has only agreed to take
		if err == nil && (!st.Settled || st.Self.State != api.Live || min(st.Self.Copies, row.Shards) < st.Shards || st.Self.Boot < boots) {
			err = fmt.Errorf("its status is %+v", st)
		}
		return err
	})
	return st
}

// admitVictim makes a victim the only server of region a, with the hoard on its disk and not in its memory.
func admitVictim(t *testing.T, h hoard) (testCluster, *victim, string) {
	c := empty(t, cluster.Options{Shards: 16})
	c.add("b")
	c.add("c")
	p := newVictim(c, "a")
	p.start()
	db := c.pinned(c.Servers()[0])
	eventually(t, "the servers to meet", func() error {
		st, err := db.Status(t.Context())
		if err == nil && len(st.Servers) < 3 {
			err = errors.New("one is missing")
		}
		return err
	})
	must(t, db.Init(bounded(t), client.InitOptions{Shards: 16}))
	id := p.awaitWhole(1).Self.ID
	h.write(t, dial(t, p.cfg.Listen, client.Pinned()))
	p.stop()
	return c, p, id
}

// Each file operation of a start in turn is refused, until one start gets through them all.
func TestEveryFileOperationOfAStartCanBeRefused(t *testing.T) {
	t.Parallel()
	h := hoard{100, 16 << 10}
	c, p, id := admitVictim(t, h)
	refusals := 0
	for nth := int64(1); ; nth += sized[int64](5, 1) {
		var count atomic.Int64
		p.refuseNext(func(errorfs.Op) bool { return count.Add(1) == nth })
		p.start()
		p.superviseUntil("a start", func() error {
			st, err := p.status()
			if err == nil && st.Self.ID != id {
				t.Fatalf("%+v was refused, and the server has a new id", p.refused.Load())
			}
			return err
		})
		p.refuse.Store(nil)
		if p.stop(); p.refused.Load() == nil {
			break
		}
		refusals++
	}
	t.Logf("%d operations were refused", refusals)
	p.start()
	p.awaitWhole(2)
	must(t, c.in("b")[0].Remove())
	h.check(t, dial(t, p.cfg.Listen, client.Pinned()))
}

// One file operation of each kind is refused while the server drains, is copied from,
// copies or restarts, under load. It may stop, but must come back as itself with all its data.
func TestARefusedFileOperationLosesNothing(t *testing.T) {
	t.Parallel()
	h := hoard{200, 32 << 10} // with the load, more than a segment
	for _, tc := range []struct {
		name, usual string // without -full, only that kind is refused
		run         func(c testCluster, p *victim, id string, arm func(*victim))
	}{
		{"drain", "pread", func(c testCluster, p *victim, id string, arm func(*victim)) {
			arm(p)
			close(p.drain)
			c.add("a")
			p.superviseUntil("the drain", func() error { return errors.New("it is still running") })
			requireNothingNames(c.t, c.in("b")[0], id)
		}},
		{"source of re-replication", "", func(c testCluster, p *victim, id string, arm func(*victim)) {
			arm(p)
			lost := c.in("c")[0]
			lostID := lost.ID()
			must(c.t, lost.Remove())
			c.add("c")
			p.superviseUntil("re-replication", func() error {
				st, err := p.status()
				if row, _ := client.FindServer(st, lostID); err == nil && row.Shards > 0 {
					err = errors.New("shards name the dead server")
				}
				return err
			})
			p.awaitWhole(2)
		}},
		{"target of re-replication", "fdatasync", func(c testCluster, p *victim, _ string, arm func(*victim)) {
			p.stop()
			must(c.t, os.RemoveAll(p.cfg.DataDir))
			p.start()
			p.superviseUntil("a start", func() error { _, err := p.status(); return err })
			arm(p)
			p.awaitWhole(1)
		}},
		{"restart", "open", func(_ testCluster, p *victim, _ string, arm func(*victim)) {
			arm(p)
			p.restart <- syscall.SIGUSR1
			p.awaitWhole(3)
		}},
	} {
		for name, kind := range fileOperations {
			if name != tc.usual && !*full {
				continue
			}
			t.Run(tc.name+"/"+name, func(t *testing.T) {
				t.Parallel()
				c, p, id := admitVictim(t, h)
				p.start()
				p.awaitWhole(2)
				l := startLoad(t, c.in("b")[0].Address, traffic{clients: 4, size: 32 << 10, hotWrites: 10, mixed: 20, fresh: 40})
				tc.run(c, p, id, func(p *victim) { p.refuseNext(func(op errorfs.Op) bool { return op.Kind == kind }) })
				if p.refuse.Store(nil); p.ended != nil {
					p.awaitWhole(1) // a refusal may have come at the last moment
				}
				if op := p.refused.Load(); op != nil {
					t.Logf("refused: %s", filepath.Base(op.Path))
				} else if name == tc.usual {
					t.Error("the operation was never made")
				}
				c.in("c")[0].Kill() // so that every quorum needs region a's copy
				h.check(t, c.pinned(c.in("b")[0]))
				l.finish()
			})
		}
	}
}
