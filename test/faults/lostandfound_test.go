package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/store"
)

func (c testCluster) acceptLossOf(at *cluster.Server, ids ...string) {
	eventually(c.t, "the recovery", func() error {
		if out, code := theseus(c.t, "", "recover", "--addr", at.Address, "--accept-data-loss", strings.Join(ids, ",")); code != 0 {
			return errors.New(out)
		}
		return nil
	})
}

// savedOnceAlone waits until no server has a copy without a seat, and then reads all that is under "lost+found/".
func (c testCluster) savedOnceAlone(db *client.Client, shards int) (saved []client.Object) {
	c.settle()
	eventually(c.t, "the copies without a seat to go", func() error {
		copies := 0
		for _, s := range c.Running() {
			status, err := s.Status(c.t.Context())
			if err != nil {
				return err
			}
			copies += status.Self.Copies
		}
		if copies != 3*shards {
			return fmt.Errorf("there are %d copies", copies)
		}
		return nil
	})
	for name, err := range db.List(bounded(c.t), "lost+found/") {
		must(c.t, err)
		if o, err := db.Get(bounded(c.t), name); !errors.Is(err, client.ErrNotFound) {
			must(c.t, err)
			saved = append(saved, o)
		}
	}
	return saved
}

// Objects with a time to live are on two servers, which die and are given up. One of them is started again.
func TestASavedValueKeepsItsExpiry(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	a, b, survivor := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	lost, db := []string{a.ID(), b.ID()}, c.pinned(a)
	survivor.Kill()
	_, err := db.Put(bounded(t), "lasting", []byte("lasting"), client.TTL(time.Hour))
	must(t, err)
	lasting, err := db.Get(bounded(t), "lasting")
	must(t, err)
	for i := range 20 {
		_, err := db.Put(bounded(t), fmt.Sprint("session/", i), []byte("secret"), client.TTL(5*time.Second))
		must(t, err)
	}
	over := time.After(5 * time.Second)
	a.Kill()
	b.Kill()
	c.boot(survivor)
	c.add("a")
	c.add("b")
	c.acceptLossOf(survivor, lost...)
	c.settle()
	<-over
	c.boot(a)
	db = c.pinned(survivor)
	eventually(t, "the lasting value alone to be saved", func() error {
		saved := c.savedOnceAlone(db, 2)
		if len(saved) != 1 || string(saved[0].Value) != "lasting" || saved[0].Expires.Sub(lasting.Expires).Abs() > time.Second {
			return fmt.Errorf("%d values are saved: %.300v", len(saved), fmt.Sprint(saved))
		}
		return nil
	})
}

// The last member is draining. Objects that were created on a condition are deleted as soon as a recovery allows it.
func TestWhatIsDeletedJustAfterARecoveryIsNotSaved(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	const shards, sessions = 16, 300
	c := start(t, cluster.Options{Shards: shards, RTT: cluster.ThreeRegions, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}})
	first := c.Servers()[:3]
	lost, db := []string{first[1].ID(), first[2].ID()}, dial(t, first[0].Address, client.Pinned(), client.Unordered())
	var wg sync.WaitGroup
	for i := range sessions {
		wg.Go(func() { db.Put(bounded(t), fmt.Sprint("session/", i), []byte("secret"), client.IfAbsent()) })
	}
	wg.Wait()
	first[1].Kill()
	first[2].Kill()
	c.add("a")
	c.add("b")
	at := c.add("c")
	first[0].ExpectExit()
	must(t, db.Drain(bounded(t), first[0].ID()))
	eventually(t, "the survivor to hand its copies on", func() error {
		status, err := first[0].Status(t.Context())
		if err == nil && status.Self.HandedOn < shards {
			return fmt.Errorf("%d are safe", status.Self.HandedOn)
		}
		return err
	})
	db = dial(t, at.Address, client.Pinned(), client.Unordered())
	var deleted atomic.Int64
	for i := range sessions {
		wg.Go(func() {
			for ctx := bounded(t); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				if err := db.Delete(ctx, fmt.Sprint("session/", i), client.IfPresent()); err == nil {
					deleted.Add(1)
					return
				} else if errors.Is(err, client.ErrConditionFailed) {
					return
				}
			}
		})
	}
	c.acceptLossOf(at, lost...)
	wg.Wait()
	c.awaitExit(first[0])
	if saved := c.savedOnceAlone(db, shards); len(saved) > 0 || deleted.Load() == 0 {
		t.Errorf("%d deletes succeeded, and %d values are under lost+found/", deleted.Load(), len(saved))
	}
}

// A server saves a displaced version, and its disk is set aside before anybody has pulled that.
func TestAVersionThatOnlyASetAsideDiskHasSavedOutlastsTheDisk(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1})
	s, data := c.Servers()[0], []byte("displaced")
	v := register.Version{Tag: register.Tag{Time: uint64(time.Now().UnixMicro()), Seq: 1}, Value: register.Value{Data: data, Sum: api.Checksum(data)}}
	name := reconfig.LostAndFoundFolder + reconfig.VersionedName("k", v.Tag) + ".0"
	s.Kill()
	synced := make(chan uint64, 16)
	opts := store.Options{Dir: s.DataDir, Region: s.Region, Synced: func(seq uint64) { synced <- seq }}
	disk, err := store.Open(opts)
	must(t, err)
	seq := disk.Put(0, name, v)
	for disk.Flush(); <-synced < seq; {
	}
	must(t, disk.Close())
	must(t, store.SetAside(opts))
	c.boot(s)
	c.settle()
	eventually(t, "the disk to be of no more use", func() error {
		status, err := s.Status(t.Context())
		if err == nil && status.Self.SetAside > 0 {
			return errors.New("it is needed")
		}
		return err
	})
	if o, err := c.pinned(c.Servers()[1]).Get(bounded(t), name); string(o.Value) != string(data) {
		t.Errorf("the saved version is %q, %v", o.Value, err)
	}
}

func TestStatusAndRecoverNameASetAsideDiskThatCannotBeRead(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c, p, _ := admitVictim(t, hoard{10, 16 << 10})
	p.stop()
	must(t, store.SetAside(store.Options{Dir: p.cfg.DataDir}))
	folder := filepath.Join(p.cfg.DataDir, "set-aside")
	p.cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, folder) && strings.HasSuffix(op.Path, ".log") {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	p.start()
	for _, command := range [][]string{{"status"}, {"status", "--json"}, {"recover"}, {"recover", "--json"}} {
		eventually(t, fmt.Sprint(command, " to name the disk"), func() error {
			if out, _ := theseus(t, "", append(command, "--addr", c.in("b")[0].Address)...); !strings.Contains(out, folder) {
				return errors.New(out)
			}
			return nil
		})
	}
}
