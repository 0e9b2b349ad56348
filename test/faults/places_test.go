package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
	"github.com/theseus-mem/theseus/internal/lab/recording"
)

func TestNamesOfOnePlaceShareAShardAndAreListedFromIt(t *testing.T) {
	c := start(t, cluster.Options{Servers: 3, Shards: 64})
	ctx := bounded(t)
	db, err := c.Running()[0].Dial(ctx)
	must(t, err)
	defer db.Close()
	var names []string
	shards := map[int]bool{}
	for i := range 1100 { // more than a page
		name := fmt.Sprintf("world/{plaza}/%04d", i)
		names = append(names, name)
		_, err := db.Put(ctx, name, []byte("x"))
		must(t, err)
		if i%100 == 0 {
			in, err := db.Inspect(ctx, name)
			must(t, err)
			shards[in.Shard] = true
		}
	}
	if len(shards) != 1 {
		t.Errorf("one place is in shards %v", shards)
	}
	for _, prefix := range []string{"world/{plaza}", "world/{plaza"} {
		var listed []string
		for name, err := range db.List(ctx, prefix) {
			must(t, err)
			listed = append(listed, name)
		}
		if slices.Sort(listed); !slices.Equal(listed, names) {
			t.Errorf("%q lists %d names, want %d", prefix, len(listed), len(names))
		}
	}
}

// Each kind of client must find its way back to the holders after every fault. No
// fault may fail a read, and a replacement with notice may fail nothing.
func TestClientsKeepGoingStraightToTheHoldersThroughChurn(t *testing.T) {
	for kind, routing := range map[string]bool{"application servers": true, "headsets": false} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := start(t, cluster.Options{Servers: 9, Shards: 64, RTT: nearRegions, Secure: true})
			w := startWalkers(t, c, routing)
			w.awaitNoRelays()
			w.walk()
			w.awaitNoRelays()

			leaver := w.holder("a")
			c.add("a")
			c.retire(leaver)
			c.settle()
			w.awaitNoRelays()
			if n := w.failedWrites.Load(); n > 0 {
				t.Errorf("walking and a replacement failed %d writes", n)
			}

			must(t, w.holder("b").Unplug())
			c.settle()
			w.awaitNoRelays()

			frozen := w.holder("c")
			frozen.Pause()
			w.awaitNoRelays()
			frozen.Resume()
			c.settle()
			w.awaitNoRelays()

			w.stop()
			w.readBack(w.clients[0])
			w.check()
		})
	}
}

const places, objectsInPlace = 16, 4

// walkers are clients that each keep to one place, or with routing use them all.
type walkers struct {
	*record
	cluster      testCluster
	clients      []*client.Client
	walks        atomic.Uint64
	answered     []atomic.Int64 // by client
	failedWrites atomic.Int64
	stop         func()
}

func startWalkers(t *testing.T, c testCluster, routing bool) *walkers {
	calls := recording.New(func(object uint64) string { return fmt.Sprintf("{%d}/%d", object/objectsInPlace, object) }, recording.Fixed(512))
	w := &walkers{record: &record{t: t, timeout: waitLimit, calls: calls, history: calls.History}, cluster: c}
	login := c.Login()
	if routing {
		login = append(login, client.WithRouting())
	}
	w.clients = dialMany(t, c.Target(), 9, login...)
	w.answered = make([]atomic.Int64, len(w.clients))
	var all sync.WaitGroup
	var stopped atomic.Bool
	for i, db := range w.clients {
		all.Go(func() {
			for ; !stopped.Load(); time.Sleep(10 * time.Millisecond) {
				place := w.place(i)
				if routing {
					place = rand.Uint64N(places)
				}
				kind := [...]history.Kind{history.Get, history.Put}[rand.N(2)]
				switch err := w.do(db, kind, place*objectsInPlace+rand.Uint64N(objectsInPlace)); {
				case err == nil:
					w.answered[i].Add(1)
				case kind == history.Put && errors.Is(err, client.ErrUnknown):
					w.failedWrites.Add(1)
				default:
					t.Errorf("a %v failed: %v", kind, err)
				}
			}
		})
	}
	w.stop = func() { stopped.Store(true); all.Wait() }
	t.Cleanup(w.stop)
	return w
}

// place is shared by a client of each region.
func (w *walkers) place(client int) uint64 { return (uint64(client/3) + 3*w.walks.Load()) % places }

func (w *walkers) walk() { w.walks.Add(1) }

// holder returns the server of a region that holds the first clients' place.
func (w *walkers) holder(region string) *cluster.Server {
	in, err := w.clients[0].Inspect(bounded(w.t), w.name(w.place(0)*objectsInPlace))
	must(w.t, err)
	i := slices.IndexFunc(in.Copies, func(c client.Copy) bool { return c.Region == region })
	if i < 0 {
		w.t.Fatalf("region %s holds no copy: %+v", region, in)
	}
	return w.cluster.ByID(in.Copies[i].ID)
}

// awaitNoRelays waits for a stretch in which every client works, and nothing is relayed.
func (w *walkers) awaitNoRelays() {
	w.t.Helper()
	eventually(w.t, "work without a relay", func() error {
		before := w.cluster.total("theseus_relayed_total")
		goals := make([]int64, len(w.answered))
		for i := range goals {
			goals[i] = w.answered[i].Load() + 20
		}
		eventually(w.t, "every client to work", func() error {
			for i, goal := range goals {
				if w.answered[i].Load() < goal {
					return fmt.Errorf("client %d is behind", i)
				}
			}
			return nil
		})
		if n := w.cluster.total("theseus_relayed_total") - before; n != 0 {
			return fmt.Errorf("%v operations were relayed", n)
		}
		return nil
	})
}
