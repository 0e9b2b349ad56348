package conformance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// The watcher finds names absent just before another client creates them.
func TestAWatchKeepsItsRateBesideItsClientsGets(t *testing.T) {
	c := clustertest.Start(t, options(3))
	watcher, writer := must(client.Dial(t.Context(), c.Target()))(t), must(client.Dial(t.Context(), c.Target()))(t)
	defer watcher.Close()
	defer writer.Close()
	watching, stop := context.WithCancel(t.Context())
	var loop sync.WaitGroup
	ticks, began := 0, time.Now()
	loop.Go(func() {
		for changes := range watcher.WatchPlace(watching, "{room}/", client.AtMost(1)) {
			if slices.ContainsFunc(changes, func(c client.Change) bool { return c.Name == "{room}/clock" }) {
				ticks++
			}
		}
	})
	for i := range 100 {
		name := fmt.Sprint("{room}/", i)
		if _, err := watcher.Get(t.Context(), name); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("%s: %v", name, err)
		}
		must(writer.Put(t.Context(), name, nil))(t)
		must(writer.Put(t.Context(), "{room}/clock", []byte(name)))(t)
		time.Sleep(50 * time.Millisecond)
	}
	stop()
	loop.Wait()
	afresh := 2 * watcher.Stats().Moves // a new server gives a state, and the next change at once
	if took := time.Since(began); ticks > int(took.Seconds())+3+afresh {
		t.Errorf("at one a second, the watch showed an object %d times in %v", ticks, took)
	}
}
