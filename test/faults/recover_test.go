package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// disaster is a cluster with objects on every shard, some of whose servers go for good.
type disaster struct {
	testCluster
	*record
	shards  int
	objects []uint64
	holders map[uint64][]string // by object, beforehand
	lost    []string
}

func newDisaster(t *testing.T, opts cluster.Options) *disaster {
	opts.RTT = nearRegions
	d := &disaster{testCluster: start(t, opts), record: newRecord(t, 512), shards: opts.Shards, objects: span(0, 120), holders: map[uint64][]string{}}
	db := dial(t, d.Target())
	d.insist(db, history.Put, d.objects...)
	d.awaitEqualCopies(d.names(d.objects))
	for _, object := range d.objects {
		in, err := db.Inspect(t.Context(), d.name(object))
		must(t, err)
		d.holders[object] = in.Current
	}
	return d
}

func (d *disaster) strike(servers ...*cluster.Server) {
	for _, s := range servers {
		d.lost = append(d.lost, s.ID())
	}
	for _, s := range servers {
		s.Signal(syscall.SIGKILL)
	}
	for _, s := range servers {
		s.Kill()
	}
}

// sort splits the objects by what is left of their copies.
func (d *disaster) sort() (majority, some, none []uint64) {
	for _, object := range d.objects {
		holders := d.holders[object]
		switch left := len(slices.DeleteFunc(slices.Clone(holders), func(id string) bool { return slices.Contains(d.lost, id) })); {
		case left > len(holders)/2:
			majority = append(majority, object)
		case left > 0:
			some = append(some, object)
		default:
			none = append(none, object)
		}
	}
	return majority, some, none
}

// awaitNamed waits until status names the shards of exactly these objects as lost.
func (d *disaster) awaitNamed(at *cluster.Server, objects []uint64) {
	t := d.testCluster.t
	eventually(t, "status to name the lost shards", func() error {
		status, err := at.Status(t.Context())
		for _, object := range d.objects {
			shard := int(quorum.ShardOf(d.name(object), d.shards))
			if slices.Contains(status.Lost, shard) != slices.Contains(objects, object) {
				return fmt.Errorf("it is wrong about shard %d: it names %v (%v)", shard, status.Lost, err)
			}
		}
		for _, row := range status.Servers {
			if slices.Contains(d.lost, row.ID) && row.State != "dead" {
				return fmt.Errorf("%s is still %s", row.ID, row.State)
			}
		}
		return nil
	})
}

func (d *disaster) accept(at *cluster.Server) {
	t := d.testCluster.t
	if out, code := theseus(t, "", "recover", "--addr", at.Address, "--accept-data-loss", strings.Join(d.lost, ",")); code != 0 {
		t.Fatal(out)
	}
}

func TestLostShardsRefuseUntilAnOperatorAcceptsTheLoss(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct{ copies, servers, lose int }{{3, 6, 3}, {5, 8, 3}} {
		t.Run(fmt.Sprint(tc.copies, " copies"), func(t *testing.T) {
			t.Parallel()
			d := newDisaster(t, cluster.Options{Servers: tc.servers, Replicas: tc.copies, Shards: 32})
			for _, id := range d.holders[0][:tc.lose] { // so that some shard certainly goes
				d.strike(d.ByID(id))
			}
			majority, some, none := d.sort()
			t.Logf("%d objects keep a majority, %d some copy and %d none", len(majority), len(some), len(none))
			at, stricken := d.Running()[0], slices.Concat(some, none)
			db := d.pinned(at)
			d.awaitNamed(at, stricken)
			d.insist(db, history.Put, majority...)

			if out, _ := theseus(t, "", "recover", "--addr", at.Address); !strings.Contains(out, d.lost[0]) {
				t.Errorf("recover alone doesn't name the dead: %s", out)
			}
			if out, code := theseus(t, "", "recover", "--addr", at.Address, "--accept-data-loss", at.ID()); code == 0 {
				t.Errorf("the loss of a live server was accepted: %s", out)
			}
			if n := d.attempt(db, history.Get, stricken...); n > 0 {
				t.Errorf("%d objects without a majority were read", n)
			}

			d.accept(at)
			for _, object := range none { // their loss is what was accepted
				now := d.history.Now()
				d.history.Record(history.Op{Kind: history.Delete, Object: object, Start: now, End: now})
			}
			d.insist(db, history.Get, d.objects...)
			for _, region := range []string{"a", "b", "c"} {
				d.add(region)
			}
			d.insist(db, history.Put, none...)
			d.settle()
			d.awaitEqualCopies(d.names(d.objects))
			d.readBack(db)
			d.check()
		})
	}
}

// The newcomer dies in the joint view, and so does a majority with it. The last
// writes are on only one of the servers that are left.
func TestRecoveryInAHandoverKeepsWhatAnySurvivorHas(t *testing.T) {
	t.Parallel()
	d := newDisaster(t, cluster.Options{Servers: 5, Replicas: 5, Shards: 1})
	var old []*cluster.Server
	for _, id := range d.holders[0] {
		old = append(old, d.ByID(id))
	}
	behind, leaver := old[2:4], old[4]
	for _, s := range behind {
		s.Kill()
	}
	d.insist(d.pinned(leaver), history.Put, d.objects...)

	fresh := d.add(leaver.Region)
	doomed := []*cluster.Server{old[0], old[1], fresh}
	for _, s := range doomed {
		d.lost = append(d.lost, s.ID())
		must(t, s.DieAt(t.Context(), 0, string(reconfig.Sealed)))
	}
	must(t, fresh.DieAt(t.Context(), 0, string(reconfig.Filled)))
	leaver.Signal(syscall.SIGTERM)
	eventually(t, "the joint view", func() error {
		if len(d.inspect(leaver, d.name(0)).Next) == 0 {
			return fmt.Errorf("not yet")
		}
		return nil
	})
	for _, s := range doomed {
		s.Kill()
	}
	d.boot(behind...)
	d.awaitNamed(leaver, d.objects)
	d.accept(leaver)
	d.readBack(d.pinned(behind[0]))
	d.check()
}

// Two servers that were given up are started again, and are a majority of the
// configuration that they remember.
func TestServersGivenUpForLostServeNothingOldOnTheirReturn(t *testing.T) {
	t.Parallel()
	d := newDisaster(t, cluster.Options{Shards: 4})
	survivor, gone := d.Servers()[0], d.Servers()[1:]
	d.strike(gone...)
	d.awaitNamed(survivor, d.objects)
	d.accept(survivor)
	d.insist(d.pinned(survivor), history.Put, d.objects...)

	must(t, cluster.Slow(t.Context(), 150*time.Millisecond, survivor)) // so its news comes late
	d.boot(gone...)
	eager := &load{record: d.record, clients: []*client.Client{d.pinned(gone[0]), d.pinned(gone[1])}}
	stop := eager.offer(200, func() (history.Kind, uint64) { return history.Get, d.objects[rand.N(len(d.objects))] })
	defer stop()
	eager.flow()
	stop()
	must(t, cluster.Heal(t.Context(), survivor))
	d.settle()
	d.awaitEqualCopies(d.names(d.objects))
	d.readBack(d.pinned(gone[1]))
	d.check()
}

// Each of two operators makes a different server start the same shards empty. Both halt when they meet, until one is chosen.
func TestRivalRecoveriesEndInOneChain(t *testing.T) {
	t.Parallel()
	d := newDisaster(t, cluster.Options{Shards: 1})
	founders := d.Servers()
	one, other := d.add("a"), d.add("b")
	d.settle()
	d.strike(founders...)
	for _, s := range []*cluster.Server{one, other} {
		d.awaitNamed(s, d.objects)
	}
	must(t, cluster.Isolate(t.Context(), one))
	d.accept(one)
	d.accept(other)
	must(t, cluster.Heal(t.Context(), one))
	d.awaitHalted(one, other)
	d.awaitHalted(other, one)
	d.giveWay(other)
	d.add("c")
	d.settle()
	eventually(t, "one view", func() error {
		if a, b := d.inspect(one, "x"), d.inspect(other, "x"); !slices.Equal(a.Current, b.Current) {
			return fmt.Errorf("epoch %d is %v, and epoch %d is %v", a.Epoch, a.Current, b.Epoch, b.Current)
		}
		return nil
	})
	after := newRecord(t, 512)
	after.insist(d.pinned(one), history.Put, d.objects...)
	after.readBack(d.pinned(other))
	after.check()
}
