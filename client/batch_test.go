package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

// Each caller reads all the counters in an order of its own, and raises its own ones without waiting for that.
func TestOverlappingGetManysKeepTheirPlacesAndAllEnd(t *testing.T) {
	const callers, counters, rounds = 4, 300, 5
	c := dial(t, frontendtest.NewCluster(t).Add("a").Address, client.WithCache(1<<20))
	var all sync.WaitGroup
	defer all.Wait()
	for caller := range callers {
		all.Go(func() {
			for round := range rounds {
				var names []string
				for _, i := range rand.Perm(counters) {
					names = append(names, fmt.Sprint(i))
				}
				all.Add(1)
				client.Go(withDeadline(t), func(ctx context.Context) {
					defer all.Done()
					objects, err := c.GetMany(ctx, names...)
					for i := caller; i < counters; i += 10 * callers {
						if got, _ := strconv.Atoi(string(objects[fmt.Sprint(i)].Value)); got != round || err != nil {
							t.Errorf("after %d puts, counter %d was read as %d, with %v", round, i, got, err)
						}
					}
				})
				for i := caller; i < counters; i += 10 * callers {
					all.Add(1)
					client.Go(withDeadline(t), func(ctx context.Context) {
						defer all.Done()
						if _, err := c.Put(ctx, fmt.Sprint(i), fmt.Append(nil, round+1)); err != nil {
							t.Error(err)
						}
					})
				}
			}
		})
	}
}
