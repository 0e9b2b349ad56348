package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Tiny pages make a few thousand names as slow to compare as a real shard's hundred thousand.
// The tombstones must go all the same, and an index must still work.
func TestTombstonesDoNotPileUpInABusyShardOfManyPages(t *testing.T) {
	const rate, rotation = 100, 60 // names a second, and seconds until a GC is due
	m := plain
	m.Limits.ListingPage = 12
	playWith(t, m, func(s scene) {
		for _, from := range s.machines {
			for _, to := range s.machines {
				from.route(to.id).calm = 40 * ms
			}
		}
		s.every(time.Second/rate, func(round int) {
			p := s.machines[round%3].proc
			p.run(func() {
				p.node.Do(node.Request{Op: node.Write, Name: fmt.Sprint("n", round), Value: register.Value{Deleted: true}, Timeout: time.Second}, func(node.Reply) {})
			})
		})
		for range 10 {
			s.runFor(30 * time.Second)
			p := s.machines[0].proc
			if kept := len(p.disk.others); kept > 2*rate*rotation {
				s.failf("%v has %d tombstones", p, kept)
			}
			p.run(func() {
				p.node.Index(0, "n", "", nil, callLimit, func(r node.Reply) {
					if r.Status != register.OK {
						t.Errorf("at %v an index ends as %s", s.now, statusNames[r.Status])
					}
				})
			})
		}
	})
}
