package client

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

func TestAProcessWithABacklogIsShortOfCPU(t *testing.T) {
	var stop atomic.Bool
	var backlog sync.WaitGroup
	defer backlog.Wait()
	defer stop.Store(true)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for range 20 {
		backlog.Go(func() {
			for !stop.Load() {
				runtime.KeepAlive(time.Now())
			}
		})
	}
	awaitTrue(t, "the backlog to show", shortOfCPU)
}

func TestAStarvedClientMovesOnlyIfItsServerAsks(t *testing.T) {
	cluster := frontendtest.NewCluster(t)
	servers := map[string]*frontendtest.Server{}
	first := cluster.Add("a")
	for _, s := range []*frontendtest.Server{first, cluster.Add("a"), cluster.Add("a")} {
		servers[s.Address] = s
	}
	c, err := Dial(t.Context(), first.Address, WithServer(first.Address), func(o *options) { o.shortOfCPU = func() bool { return true } })
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	cn, err := c.connection(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	before := c.Stats()
	for name, blame := range map[string]func(*conn){"slow": c.leaveSlow, "failing": c.distrust} {
		blame(cn)
		awaitTrue(t, "the client to make up its mind", func() bool { u, _ := c.moveReason(); return u != leave })
		if after := c.Stats(); after.Dials != before.Dials {
			t.Fatalf("it dialled %d times for a server that seemed %s", after.Dials-before.Dials, name)
		}
	}
	servers[cn.server.Address].Unready.Store(true)
	awaitTrue(t, "the client to leave", func() bool { return c.LastServer().Address != cn.server.Address })
}

func awaitTrue(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

func TestAStarvedClientLeavesServersThatServeNothing(t *testing.T) {
	for name, elsewhere := range map[string]string{"a cut-off region": "b", "a failing server": "a"} {
		t.Run(name, func(t *testing.T) {
			cluster := frontendtest.NewCluster(t)
			first, healthy := cluster.Add("a"), cluster.Add(elsewhere)
			c, err := Dial(t.Context(), first.Address, WithRegion("a"), WithServer(first.Address), func(o *options) { o.shortOfCPU = func() bool { return true } })
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			cn, err := c.connection(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			awaitTrue(t, "the client to leave", func() bool {
				c.distrust(cn) // as after each failed call
				return c.LastServer().Address == healthy.Address
			})
		})
	}
}

func TestAStarvedProcessSpacesItsSearches(t *testing.T) {
	var searches searchGate
	began, allowed := time.Now(), 0
	for ms := range 1000 {
		if searches.allow(began.Add(time.Duration(ms) * time.Millisecond)) {
			allowed++
		}
	}
	if want := int(time.Second / starvedSearchGap); allowed != want {
		t.Errorf("%d searches in a second, and not %d", allowed, want)
	}
}
