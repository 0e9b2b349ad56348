package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// No fault at all. In one place, players in three regions take short locks on its 8,000 props, and
// short-lived events come and go. The events' tombstones must be collected.
func TestLocksDoNotStarveTombstoneGC(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const props, locksPerSecond, eventsPerSecond, runFor = 8000, 400, 300, 75 * time.Second
	c := start(t, cluster.Options{Shards: 8, RTT: cluster.ThreeRegions, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}})
	var clients []*client.Client
	for _, s := range c.Servers() {
		clients = append(clients, c.pinned(s))
	}
	var released sync.WaitGroup // every lock has been used before
	for first := range 400 {
		released.Go(func() {
			for i := first; i < props; i += 400 {
				_ = clients[i%len(clients)].Delete(t.Context(), fmt.Sprint("{plaza}/lock/", i))
			}
		})
	}
	released.Wait()
	ctx, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	var taken, events atomic.Int64
	offer := func(rate int, call func(db *client.Client, n int)) {
		all.Go(func() {
			for began, n := time.Now(), 0; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				for ; n < int(time.Since(began).Seconds()*float64(rate)); n++ {
					i := n
					all.Go(func() { call(clients[i%len(clients)], i) })
				}
			}
		})
	}
	offer(locksPerSecond, func(db *client.Client, _ int) {
		if _, err := db.Put(ctx, fmt.Sprint("{plaza}/lock/", rand.N(props)), []byte("me"), client.IfAbsent(), client.TTL(time.Second)); err == nil {
			taken.Add(1)
		}
	})
	offer(eventsPerSecond, func(db *client.Client, n int) {
		if _, err := db.Put(ctx, fmt.Sprintf("{plaza}/event/%08d", n), []byte("x"), client.TTL(time.Second)); err == nil {
			events.Add(1)
		}
	})
	at := c.in("a")[0]
	var course string
	var dropped []float64
	for began := time.Now(); time.Since(began) < runFor; {
		time.Sleep(15 * time.Second)
		dropped = append(dropped, c.metric(at, "theseus_tombstones_dropped_total"))
		course += fmt.Sprintf("\n  %3.0f s: %6.0f tombstones, %6.0f dropped so far", time.Since(began).Seconds(), c.metric(at, "theseus_tombstones"), dropped[len(dropped)-1])
	}
	stop()
	all.Wait()
	t.Logf("%d locks were taken and %d events written%s", taken.Load(), events.Load(), course)
	if n := len(dropped); dropped[n-1] == dropped[n-4] {
		t.Error("no tombstone was collected in the last 45 s, with every server healthy")
	}
}
