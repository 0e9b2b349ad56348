package faults

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// One server of six loses its links to the others, but not to its clients. Every shard keeps its majority.
func TestAServerThatIsCutOffFromItsPeersFailsNoCall(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := start(t, cluster.Options{Servers: 6, Shards: 16, RTT: cluster.ThreeRegions})
	var mu sync.Mutex
	var failures []string
	made, routed := 0, 0
	for round, s := range c.Servers()[:3] {
		var dbs []*client.Client
		for range 6 { // the even ones route
			dbs = append(dbs, dial(t, c.Target(), client.WithRegion(s.Region), client.WithRouting()), dial(t, c.Target(), client.WithRegion(s.Region)))
		}
		time.Sleep(time.Second)
		var calls sync.WaitGroup
		var cutAt time.Time
		for i := range 3600 {
			if time.Sleep(time.Millisecond); i == 1200 {
				must(t, cluster.Isolate(bounded(t), s))
				cutAt = time.Now()
			}
			calls.Go(func() {
				db, name, began := dbs[i%len(dbs)], fmt.Sprint(round, "/", i), time.Now()
				var err error
				kind := []string{"get", "put", "add", "get", "add"}[i%5]
				switch kind {
				case "get":
					_, err = db.Get(context.Background(), name)
				case "put":
					_, err = db.Put(context.Background(), name, nil)
				case "add":
					_, err = db.Add(context.Background(), name, 1)
				}
				mu.Lock()
				defer mu.Unlock()
				if made++; err != nil && !errors.Is(err, client.ErrNotFound) {
					routed += 1 - i%2
					failures = append(failures, fmt.Sprintf("%s by client %d, %v into the cut of %s, after %v: %v", kind, i%len(dbs),
						began.Sub(cutAt).Round(time.Millisecond), s.Name, time.Since(began).Round(time.Millisecond), err))
				}
			})
		}
		calls.Wait()
		must(t, cluster.Heal(bounded(t), s))
		for _, db := range dbs {
			db.Close()
		}
		c.settle()
	}
	if len(failures) > 0 {
		for i := 0; i < len(failures); i += 1 + len(failures)/12 {
			t.Log(failures[i])
		}
		t.Errorf("%d of %d calls failed, %d of them from routing clients, though every shard had a majority", len(failures), made, routed)
	}
}
