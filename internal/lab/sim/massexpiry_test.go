package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// Each name is a place of its own, so each delete needs a ballot. That makes two round trips, or longer than the test takes between two counts.
func TestExpiriesInSequencedPlacesAreBounded(t *testing.T) {
	const objects, mostAtOnce = 3000, 3 * 256
	m := plain
	m.Spaces = []space.Space{{Name: "s0", Shards: 16, Transactions: true}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		p, written := s.listener(1), 0
		due := p.Time() + 4e6
		for i := range objects {
			put := node.Request{Op: node.Write, Name: space.Qualify("s0", fmt.Sprint("n", i)), Value: counterValue(1), Timeout: 5 * time.Second}
			put.Attempt.TTL, put.Attempt.ExpiresBy = time.Hour, due
			p.run(func() { p.do(put, func(node.Reply) { written++ }) })
			s.runFor(ms)
		}
		s.awaitDone(callLimit, "the puts", func() bool { return written == objects })
		for _, from := range s.machines {
			for _, to := range s.machines {
				from.route(to.id).calm = 60 * ms
			}
		}
		for gone := 0; gone < objects; s.runFor(200 * ms) {
			before := gone
			gone = 0
			for i := range objects {
				if p.disk.others[fmt.Sprint("n", i)].Value.Deleted {
					gone++
				}
			}
			if gone-before > mostAtOnce || p.Time() > due+10e6 {
				s.failf("%d objects have gone, %d of them at once", gone, gone-before)
			}
		}
	})
}
