package security

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// BenchmarkNeighbours times the puts of the headsets in one room, while one in a hundred sends as much as its token's limits allow.
// Run it with -benchtime 1x. results/players.md has its figures.
func BenchmarkNeighbours(b *testing.B) {
	c := clustertest.Start(b, cluster.Options{Secure: true, Shards: 16, RTT: "a-b=40,a-c=80,b-c=120"})
	dial := func(who string, quota auth.Quota) *client.Client {
		token, _ := credentials.Token(c.Credentials(), auth.Grant{Subject: who, Expires: time.Now().Add(time.Hour), Write: under("{room}/p/" + who + "/"), Quota: quota})
		db, err := client.Dial(b.Context(), c.Running()[0].Address, c.Login(client.WithToken(token), client.Pinned())...)
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { db.Close() })
		return db
	}
	var others []*client.Client
	for _, greedy := range []int{1, 5} {
		for len(others) < 99*greedy {
			others = append(others, dial(fmt.Sprint(len(others)), auth.Quota{}))
		}
		for _, greed := range []struct {
			name       string
			rate, size int
			quota      auth.Quota
		}{
			{"idle", 1, 100, auth.Quota{}},
			{"small", 1900, 100, auth.Quota{}},
			{"large", 475, 64 << 10, auth.Quota{}},
			{"unpaced", 475, 64 << 10, auth.Quota{BytesPerSecond: math.MaxInt32}},
		} {
			b.Run(fmt.Sprint(100*greedy, "/", greed.name), func(b *testing.B) {
				const seconds = 5
				ctx, stop := context.WithTimeout(b.Context(), seconds*time.Second)
				defer stop()
				var all sync.WaitGroup
				took := make([][]time.Duration, len(others))
				for i := range greedy {
					who := fmt.Sprint(b.Name(), i)
					db := dial(who, greed.quota)
					all.Go(func() { putEvery(ctx, db, "{room}/p/"+who+"/", time.Second/time.Duration(greed.rate), greed.size, 30) })
				}
				for i, db := range others {
					all.Go(func() { took[i] = putEvery(ctx, db, fmt.Sprint("{room}/p/", i, "/"), time.Second/10, 100, 1) })
				}
				all.Wait()
				sorted := slices.Sorted(slices.Values(slices.Concat(took...)))
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(len(sorted))/seconds, "served/s")
				b.ReportMetric(sorted[len(sorted)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(sorted[len(sorted)*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}

// putEvery writes some names in turn, on a schedule, and returns the times of the puts that succeed.
func putEvery(ctx context.Context, db *client.Client, prefix string, gap time.Duration, size, names int) (took []time.Duration) {
	var (
		mu    sync.Mutex
		puts  sync.WaitGroup
		count atomic.Int64
	)
	for due := time.Now().Add(rand.N(gap)); ctx.Err() == nil; due = due.Add(gap) {
		time.Sleep(time.Until(due))
		puts.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
			defer cancel()
			if _, err := db.Put(ctx, fmt.Sprint(prefix, count.Add(1)%int64(names)), make([]byte, size)); err == nil {
				mu.Lock()
				defer mu.Unlock()
				took = append(took, time.Since(due))
			}
		})
	}
	puts.Wait()
	return took
}
