package faults

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
	"github.com/theseus-mem/theseus/internal/store"
)

// Two of three servers die. The fleet is then replaced twice over, as a spot market or
// an autoscaler would do, before an operator gets round to the recovery.
func TestTheLastCopiesMoveOnWithTheFleet(t *testing.T) {
	t.Parallel()
	d := newDisaster(t, cluster.Options{Shards: 8})
	survivor := d.Servers()[0]
	d.strike(d.Servers()[1:]...)
	d.awaitNamed(survivor, d.objects)
	d.lost = append(d.lost, survivor.ID())

	fleet := []*cluster.Server{survivor}
	for range 2 {
		next := []*cluster.Server{d.add("a"), d.add("b"), d.add("c")}
		for _, s := range next {
			eventually(t, "a replacement to join", func() error { return s.Joined(t.Context()) })
		}
		for _, s := range fleet {
			if s == survivor { // it stays to vote, so its notice runs out
				s.Signal(syscall.SIGTERM)
				d.awaitHandedOn(s)
			} else if exit := s.Terminate(waitLimit); exit.Code != 0 {
				t.Fatalf("the drain of a server with a last copy ended with %+v", exit)
			}
			must(t, s.Remove())
		}
		fleet = next
	}
	db := d.pinned(fleet[1])
	if n := d.attempt(db, history.Get, d.objects...); n > 0 {
		t.Errorf("%d objects were read before the operator had decided", n)
	}
	d.awaitNamed(fleet[1], d.objects)
	d.accept(fleet[1])
	d.readBack(db)
	d.settle()
	d.awaitEqualCopies(d.names(d.objects))
	d.check()
}

func (d *disaster) awaitHandedOn(s *cluster.Server) {
	t := d.testCluster.t
	eventually(t, "the survivor to hand its copies on", func() error {
		status, err := s.Status(t.Context())
		if err == nil && status.Self.HandedOn < d.shards {
			err = fmt.Errorf("only %d so far", status.Self.HandedOn)
		}
		return err
	})
}

// A survivor can't know that the others are gone for good, so it keeps its vote after it
// has handed its copies on. Here one of them comes back, and no recovery is needed.
func TestADrainingSurvivorKeepsItsVote(t *testing.T) {
	t.Parallel()
	d := newDisaster(t, cluster.Options{Shards: 4})
	survivor, returning := d.Servers()[0], d.Servers()[1]
	d.strike(d.Servers()[1:]...)
	d.awaitNamed(survivor, d.objects)
	heir := d.add("a")
	d.add("c")
	exited := make(chan cluster.Exit, 1)
	go func() { exited <- survivor.Terminate(waitLimit) }()
	d.awaitHandedOn(survivor)
	if out, code := theseus(t, "", "status", "--addr", heir.Address, survivor.ID()); code == 0 || !strings.Contains(out, "its vote is needed") {
		t.Errorf("status of the survivor exits with %d: %s", code, out)
	}

	d.boot(returning)
	if exit := <-exited; exit.Code != 0 {
		t.Fatalf("the drain ended with %+v", exit)
	}
	must(t, survivor.Remove())
	d.settle()
	d.readBack(d.pinned(heir))
	d.check()
}

// Every member dies as the newcomer consents. The recovery is run at another server.
func TestRecoveryKeepsARunningNewcomersCopy(t *testing.T) {
	t.Parallel()
	d := newDisaster(t, cluster.Options{Shards: 1})
	members := d.Servers()
	newcomer := d.add("a")
	d.settle()
	if !slices.Equal(d.inspect(members[0], d.name(0)).Current, d.holders[0]) {
		t.Fatal("the shard has moved, so the test needs another way to get a newcomer")
	}
	must(t, newcomer.DieAt(t.Context(), 0, string(reconfig.Consented)))
	members[0].Signal(syscall.SIGTERM)
	eventually(t, "the newcomer's consent", func() error {
		if slices.Contains(d.Running(), newcomer) {
			return fmt.Errorf("not yet")
		}
		return nil
	})
	d.strike(members...)
	d.boot(newcomer)
	other := d.add("b")
	d.awaitNamed(other, d.objects)
	d.accept(other)
	d.readBack(d.pinned(other))
	d.check()
}

// The last writes are on two disks. One is lost and the other is set aside, so the only
// member that is left has the older values. The set-aside disk's machine may be drained first.
func TestRecoveryUsesASetAsideDisk(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"in place", "after a drain"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDisaster(t, cluster.Options{Shards: 4})
			spoilt, dead, laggard := d.Servers()[0], d.Servers()[1], d.Servers()[2]
			laggard.Kill()
			d.insist(d.pinned(spoilt), history.Put, d.objects...)
			d.insist(d.pinned(spoilt), history.Delete, d.objects[:10]...)
			bulk := hoard{800, 32 << 10} // many pages a shard
			bulk.write(t, d.pinned(spoilt))
			d.strike(spoilt, dead)
			must(t, store.SetAside(store.Options{Dir: spoilt.DataDir}))
			d.boot(laggard, spoilt)
			d.add("b")
			d.awaitNamed(laggard, d.objects)
			eventually(t, "the new server to join", func() error { return spoilt.Joined(t.Context()) })
			if name == "after a drain" {
				if exit := spoilt.Terminate(waitLimit); exit.Code != 0 {
					t.Fatalf("the drain ended with %+v", exit)
				}
				must(t, spoilt.Remove())
			}
			d.accept(laggard)
			d.readBack(d.pinned(laggard))
			bulk.check(t, d.pinned(laggard))
			d.check()
		})
	}
}

// Once the operator has given the others up, nothing needs the survivor's vote any more.
func TestADrainingSurvivorExitsAfterARecovery(t *testing.T) {
	t.Parallel()
	d := newDisaster(t, cluster.Options{Shards: 4})
	survivor := d.Servers()[0]
	d.strike(d.Servers()[1:]...)
	d.awaitNamed(survivor, d.objects)
	heir := d.add("a")
	d.add("b")
	d.add("c")
	exited := make(chan cluster.Exit, 1)
	go func() { exited <- survivor.Terminate(waitLimit) }()
	d.awaitHandedOn(survivor)
	d.awaitNamed(heir, d.objects)
	d.accept(heir)
	if exit := <-exited; exit.Code != 0 {
		t.Fatalf("the drain ended with %+v\n%s", exit, survivor.LogTail())
	}
	must(t, survivor.Remove())
	d.settle()
	d.readBack(d.pinned(heir))
	d.check()
}
