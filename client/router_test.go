package client_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/frontend/native"
)

// region is some servers of which each holds the shard with its own index.
type region struct {
	*frontendtest.Cluster
	t       *testing.T
	servers []*frontendtest.Server
}

func newRegion(t *testing.T, servers int) region {
	r := region{Cluster: frontendtest.NewCluster(t), t: t}
	for range servers {
		r.servers = append(r.servers, r.Add("a"))
	}
	r.Hold(r.servers...)
	return r
}

// nameIn returns a name with a hash tag that is in the given shard.
func (r region) nameIn(shard int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprintf("{%d}/ball", i); int(quorum.Sharding{Count: len(r.servers)}.Of(name)) == shard {
			return name
		}
	}
}

// await writes to a shard until a write goes to the wanted server, or to any other
// if at is false. Every write must succeed.
func (r region) await(c *client.Client, shard int, s *frontendtest.Server, at bool) {
	r.t.Helper()
	frontendtest.Eventually(r.t, fmt.Sprintf("it is %v that shard %d is reached through %s", at, shard, s.Address), func() bool {
		before := s.Requests.Load()
		put(r.t, c, r.nameIn(shard), "x")
		return s.Requests.Load() > before == at
	})
}

func (r region) routing(opts ...client.Option) *client.Client {
	c := dial(r.t, r.servers[0].Address, append(opts, client.WithRouting())...)
	frontendtest.Eventually(r.t, "every server is connected", func() bool { return c.Stats().Routes == len(r.servers) })
	return c
}

func TestRoutingFollowsTheMapByDeltas(t *testing.T) {
	r := newRegion(t, 3)
	c := r.routing()
	for shard, s := range r.servers {
		for range 10 {
			put(t, c, r.nameIn(shard), "x")
		}
		if n := s.Requests.Load(); n != 10 {
			t.Fatalf("the holder of shard %d got %d of its 10 requests", shard, n)
		}
	}
	heir := r.Add("a")
	r.Hold(r.servers[0], heir, r.servers[2])
	r.await(c, 1, heir, true)
	if err := r.servers[1].Retire(); err != nil {
		t.Fatal(err)
	}
	r.await(c, 2, r.servers[2], true)
	if n := c.Stats().Routes; n != 3 {
		t.Errorf("%d routes are connected, want 3", n)
	}
}

func TestARoutedWatchFollowsItsObject(t *testing.T) {
	r := newRegion(t, 2)
	c, name := r.routing(), r.nameIn(0)
	var polledAtHeir atomic.Bool
	r.servers[1].Intercept(func(req api.Request, done func(api.Result)) {
		polledAtHeir.CompareAndSwap(false, req.Await)
		r.Store.Do(req, done)
	})
	for _, err := range c.Watch(withDeadline(t), name) {
		if err != nil {
			t.Fatal(err)
		}
		if polledAtHeir.Load() {
			return
		}
		r.Hold(r.servers[1], r.servers[0])
		put(t, c, name, "x")
	}
}

func TestRoutingGoesAroundAHolderThatTheMapStillNames(t *testing.T) {
	for fault, cause := range map[string]func(region, *wires, *frontendtest.Server){
		"dead":      func(_ region, _ *wires, s *frontendtest.Server) { s.Kill() },
		"silent":    func(r region, w *wires, s *frontendtest.Server) { r.t.Cleanup(w.freeze(s.Address)) },
		"not ready": func(_ region, _ *wires, s *frontendtest.Server) { s.Unready.Store(true) },
		"cut off":   func(_ region, _ *wires, s *frontendtest.Server) { s.Intercept(refuseAfter(600 * time.Millisecond)) },
	} {
		t.Run(fault, func(t *testing.T) {
			r, w := newRegion(t, 3), new(wires)
			c := r.routing(w.option())
			for shard := range r.servers {
				put(t, c, r.nameIn(shard), "x")
			}
			cause(r, w, r.servers[1])
			frontendtest.Eventually(t, "reads avoid the holder", func() bool {
				before, others := r.servers[1].Requests.Load(), r.servers[0].Requests.Load()+r.servers[2].Requests.Load()
				wantValue(t, c, r.nameIn(1), "x")
				return r.servers[1].Requests.Load() == before && r.servers[0].Requests.Load()+r.servers[2].Requests.Load() > others
			})
			r.await(c, 1, r.servers[1], false)
		})
	}
}

func refuseAfter(d time.Duration) frontendtest.Hook {
	return func(_ api.Request, done func(api.Result)) {
		time.AfterFunc(d, func() { done(api.Result{Err: api.ErrUnavailable}) })
	}
}

func TestAClientFollowsItsPlace(t *testing.T) {
	r := newRegion(t, 4)
	c := dial(t, r.servers[0].Address)
	r.await(c, 1, r.servers[1], true)
	r.await(c, 2, r.servers[2], true)

	// Stray requests, and names in no place, don't draw it away.
	moves := c.Stats().Moves
	for range 100 {
		for _, name := range []string{r.nameIn(2), r.nameIn(3), "hot", "hot", "hot", r.nameIn(3)} {
			put(t, c, name, "x")
		}
	}
	if now := c.Stats(); now.Moves != moves || now.Server.ID != r.servers[2].ID {
		t.Fatalf("stray requests moved the client to %s", now.Server.Address)
	}

	// It goes with its place even if it is idle, and then stays.
	r.Hold(r.servers[0], r.servers[1], r.servers[3], r.servers[3])
	frontendtest.Eventually(t, "the client is at the new holder", func() bool { return c.Stats().Server.ID == r.servers[3].ID })
}

func TestAClientThatAlternatesBetweenPlacesBacksOff(t *testing.T) {
	r := newRegion(t, 2)
	c := dial(t, r.servers[0].Address)
	began := time.Now()
	for i := 0; time.Since(began) < 2*time.Second; i++ {
		put(t, c, r.nameIn(i/20%2), "x")
	}
	// The waits are 0, 0, 1, 2.5 s and so on.
	if moves, most := c.Stats().Moves, 3+int(time.Since(began)/time.Second); moves > most {
		t.Errorf("the client moved %d times, want %d at most", moves, most)
	}
}

func TestACrowdSpillsToRelays(t *testing.T) {
	r := newRegion(t, 8)
	name, holder := r.nameIn(0), r.servers[0]
	crowd := make([]*client.Client, 3*native.MaxResidents)
	for i := range crowd {
		crowd[i] = dial(t, holder.Address)
	}
	put(t, crowd[0], name, "x")
	work := func() (dials int) {
		var all sync.WaitGroup
		for _, c := range crowd {
			all.Go(func() { wantValue(t, c, name, "x") })
			dials += c.Stats().Attempts[holder.Address]
		}
		all.Wait()
		time.Sleep(100 * time.Millisecond)
		return dials
	}
	before := work()
	frontendtest.Eventually(t, "the holder is full", func() bool {
		work()
		return holder.Frontend.Connections() >= native.MaxResidents
	})
	var dials, quiet int
	frontendtest.Eventually(t, "the crowd is at rest", func() bool {
		if now := work(); now != dials {
			dials, quiet = now, 0
		}
		quiet++
		// The others spread over all the servers, the holder among them.
		return quiet > 10 && holder.Frontend.Connections() < native.MaxResidents*3/2
	})
	if dials-before > 2*native.MaxResidents {
		t.Errorf("a crowd of %d made %d connections to the holder", len(crowd), dials-before)
	}
}

func TestARoutingClientInAnotherRegionStopsDiallingItsOldServers(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	old, abroad := r.servers[0], r.Add("b")
	c := r.routing(client.WithWarnings(func(string) {}))
	old.Drain(withDeadline(t))
	old.Kill()
	frontendtest.Eventually(t, "the client has moved", func() bool { return c.Stats().Server.ID == abroad.ID })
	before := c.Stats().Attempts[old.Address]
	time.Sleep(5 * time.Second)
	if n := c.Stats().Attempts[old.Address] - before; n > 2 {
		t.Errorf("it made %d more attempts on a retired server", n)
	}
}
