package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// Each of two objects in a sequenced place has a rival in each region, which swaps again as soon as it is answered.
func TestNoRegionStarvesInAPlace(t *testing.T) {
	m := plain
	m.Regions, m.Spaces = 3, []space.Space{{Name: "s0", Shards: 1, Transactions: true}}
	for _, rtt := range [][3]time.Duration{{40, 80, 120}, {120, 40, 80}, {4, 100, 100}} {
		playWith(t, m, func(s scene) {
			s.createSpaces()
			s.placeOnMap(rtt)
			s.runFor(10 * time.Second)
			contests := []*contest{{scene: s}, {scene: s}}
			var swap func(ball, at int, version register.Tag)
			swap = func(ball, at int, version register.Tag) {
				u := &update.Update{Action: update.Put, Condition: update.IfVersion, Version: version, Value: counterValue(1)}
				if version.IsZero() {
					u.Condition = update.IfAbsent
				}
				c, p := contests[ball], s.machines[at].proc
				u.ID = register.Tag{Time: p.Time(), Boot: uint64(at + 1), Seq: uint64(ball)}
				req := node.Request{Op: node.Update, Name: space.Qualify("s0", fmt.Sprint(room, ball)), Update: u, Value: u.Value, Timeout: 5 * time.Second}
				p.run(func() {
					p.do(req, func(r node.Reply) {
						if s.require(r.Status == register.OK, "a swap has failed"); r.Verdict == update.Applied {
							c.winners = append(c.winners, at)
						}
						if len(c.winners) < 100 {
							s.after(0, func() { swap(ball, at, r.Version.Tag) })
						}
					})
				})
			}
			for i := range 2 * len(s.machines) {
				swap(i%2, i/2, register.Tag{})
			}
			s.runFor(40 * time.Second)
			for _, c := range contests {
				c.requireFair(40) // near rivals go on winning while a far one's loss is on its way
			}
		})
	}
}
