package faults

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// Every sync takes a second, and a client in each region adds to one counter.
func TestRivalAddsEndThoughEveryDiskIsSlow(t *testing.T) {
	if !*full {
		t.Skip("needs -full; the simulator has a quick test of the same rule")
	}
	c := start(t, cluster.Options{Shards: 4, RTT: cluster.ThreeRegions})
	for _, s := range c.Servers() {
		must(t, s.SlowDisk(bounded(t), time.Second))
	}
	var rivals sync.WaitGroup
	for _, s := range c.Servers() {
		db := c.pinned(s)
		rivals.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if _, err := db.Add(ctx, "score", 1); err != nil {
				t.Errorf("an add at %s: %v", s.Name, err)
			}
		})
	}
	rivals.Wait()
}

// One server's syncs take three seconds, which is not long enough for it to exit. The other two are a healthy majority.
func TestOneVerySlowDiskFailsNoCall(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := start(t, cluster.Options{Shards: 16, RTT: cluster.ThreeRegions})
	var calls sync.WaitGroup
	var failed atomic.Int64
	end := time.Now().Add(30 * time.Second)
	repeat := func(first int, call func(name string) error) {
		calls.Go(func() {
			for i := first; time.Now().Before(end); i++ {
				if err := call(fmt.Sprint(i % 15)); err != nil && !errors.Is(err, client.ErrNotFound) {
					failed.Add(1)
				}
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
	for n, region := range []string{"a", "b", "c", "b", "b"} {
		db := dial(t, c.Target(), client.WithRegion(region), client.Unordered())
		repeat(3*n, func(name string) error { _, err := db.Get(t.Context(), name); return err })
		repeat(3*n, func(name string) error { _, err := db.Put(t.Context(), name, nil); return err })
		repeat(3*n, func(name string) error {
			_, err := db.Put(t.Context(), "brief/"+name, nil, client.TTL(100*time.Millisecond))
			return err
		})
	}
	time.Sleep(5 * time.Second)
	must(t, c.in("b")[0].SlowDisk(bounded(t), 3*time.Second))
	if calls.Wait(); failed.Load() > 0 {
		t.Errorf("%d calls failed", failed.Load())
	}
}
