package outside

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// TestBurstsOfAddsAreExact sends thousands of adds to one counter at once, unmerged. With no
// fault, none may end as unknown. Odd seeds add faults.
func TestBurstsOfAddsAreExact(t *testing.T) {
	needLong(t)
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		c := startCluster(t, evidence(t), sh)
		c.options, c.timeout = []client.Option{client.Unordered()}, generous
		l := newLoad(t, c.site)
		a := &atomics{load: l, prefix: "atomics/" + l.prefix, steps: map[string][]step{}}
		l.atomics = a
		l.repeat(0, 500*time.Millisecond, func(driver) {
			name := fmt.Sprint(a.prefix, "counter/", rand.IntN(2))
			var adds sync.WaitGroup
			for range anyOf([]int{300, 2000, 6000}) {
				adds.Go(func() {
					a.take(&nativeDriver{Client: anyOf(l.natives)}, step{op: op{name: name, kind: add}, expect: always, delta: 1})
				})
			}
			adds.Wait()
		})
		storm := newChaos(c, l)
		if sh.seed%2 == 1 {
			storm.run(r, only("kill", "pause", "isolate", "drain", "power cut"), *duration)
		} else {
			time.Sleep(*duration)
			l.halt()
			l.checkNoneFailed(0, func(o op) bool { return o.outcome != refused })
		}
		storm.finish(l)
	})
}
