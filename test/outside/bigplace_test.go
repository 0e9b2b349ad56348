package outside

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// TestAPlaceOfManyPagesIsListedExactly has a place whose names fill many messages, and are mostly tombstones. It is
// listed, read whole and watched while its objects come and go, and while servers fail. Odd seeds keep their tombstones.
func TestAPlaceOfManyPagesIsListedExactly(t *testing.T) {
	needLong(t)
	const names, writers = 4000, 40
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		if sh.seed%2 == 1 {
			sh.env = []string{lazyGC}
		}
		c := startCluster(t, evidence(t), sh)
		l := newLoad(t, c.site)
		prefix := l.prefix + "{big}/"
		nameOf := func(i int) string { return fmt.Sprintf("%s%04d/%s", prefix, i, strings.Repeat("x", i%900)) }
		for range writers {
			l.repeat(0, 10*time.Millisecond, func(d driver) {
				name := nameOf(rand.IntN(names))
				if l.do(d, put, name); rand.IntN(4) > 0 {
					l.do(d, del, name)
				}
			})
		}
		var states atomic.Int64
		l.repeat(0, 200*time.Millisecond, func(driver) { l.list(prefix) })
		l.repeat(0, 200*time.Millisecond, func(driver) {
			state := listing{prefix: prefix, start: l.now(), names: map[string]int{}}
			if found, err := anyOf(l.natives).GetPlace(soon(t, 5*time.Second), prefix); l.outcomeOf(err) == ok {
				for name := range found {
					state.names[name]++
				}
				state.end = l.now()
				l.addListing(state)
				states.Add(1)
			}
		})
		watching, stop := context.WithCancel(t.Context())
		defer stop()
		m := &mirror{prefix: prefix, values: map[string]int64{}}
		watched := make(chan struct{})
		go func() { defer close(watched); l.watchPlace(watching, l.natives[0], m) }()

		storm := newChaos(c, l)
		storm.run(r, only("kill", "pause", "isolate", "drain", "empty disk", "power cut"), *duration)
		l.halt()
		c.await("the watch to end on the place's state", func() bool {
			found, err := l.natives[1].GetPlace(soon(t, generous), prefix)
			m.showing.Lock()
			defer m.showing.Unlock()
			for name, object := range found {
				if m.values[name] != decode(name, object.Value) {
					return false
				}
			}
			return err == nil && len(found) == len(m.values)
		})
		stop()
		if <-watched; states.Load() == 0 {
			t.Error("the place was never read whole")
		}
		storm.finish(l)
	})
}
