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

// No fault. An application server reads one small place for a dozen callers, and writes there too.
func TestOneClientsReadsOfAPlaceDoNotStarveEachOther(t *testing.T) {
	c := start(t, cluster.Options{Shards: 16, RTT: cluster.ThreeRegions, Env: []string{"THESEUS_EAGER_TOMBSTONE_GC=false"}})
	dial := func(region string) *client.Client {
		db, err := client.Dial(t.Context(), c.Target(), client.WithRegion(region))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { db.Close() })
		return db
	}
	var runs sync.WaitGroup
	for _, run := range []struct {
		name    string
		readers int
		apart   bool
	}{{"one reader", 1, false}, {"a client each", 12, true}, {"twelve readers", 12, false}} {
		db, other, ctx := dial("c"), dial("a"), t.Context()
		readers := make([]*client.Client, run.readers)
		for i := range readers {
			if readers[i] = db; run.apart {
				readers[i] = dial("c")
			}
		}
		runs.Go(func() {
			place, end := "{"+run.name+"}/", time.Now().Add(25*time.Second)
			var all sync.WaitGroup
			loop := func(gap time.Duration, f func()) {
				all.Go(func() {
					for ; time.Now().Before(end); time.Sleep(rand.N(gap)) {
						f()
					}
				})
			}
			churn := func(db *client.Client, stem string) { // twenty names come and go, 100 times a second in all
				loop(20*time.Millisecond, func() {
					client.Go(ctx, func(ctx context.Context) {
						if name := fmt.Sprint(place, stem, rand.N(20)); rand.N(2) == 0 {
							db.Put(ctx, name, []byte("v"))
						} else {
							db.Delete(ctx, name)
						}
					})
				})
			}
			churn(other, "guest")
			churn(db, "own")
			loop(40*time.Millisecond, func() {
				client.Go(ctx, func(ctx context.Context) { db.Add(ctx, fmt.Sprint(place, "count", rand.N(5)), 1) })
			})
			var ok, failed, slow atomic.Int64
			for _, db := range readers {
				loop(300*time.Millisecond, func() {
					began := time.Now()
					if _, err := db.GetPlace(ctx, place); err != nil {
						failed.Add(1)
					} else if ok.Add(1); time.Since(began) > 2*time.Second {
						slow.Add(1)
					}
				})
			}
			all.Wait()
			report := t.Logf
			if failed.Load() > 0 {
				report = t.Errorf
			}
			report("%s: %d reads, of which %d took over 2 s; %d more failed", run.name, ok.Load(), slow.Load(), failed.Load())
		})
	}
	runs.Wait()
}
