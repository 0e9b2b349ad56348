package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/feed"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// keepFollowing counts the values that a server's own copy passes on.
func (s farScene) keepFollowing(p *process, cursor feed.Cursor, values *int) {
	cursor.Follower = 1
	p.run(func() {
		p.node.DoInShard(s.object.shard, node.Request{Op: node.Follow, Name: s.object.name, Cursor: cursor, Timeout: 5 * time.Second}, func(r node.Reply) {
			*values += len(r.Readable)
			if *values < watchedWrites {
				s.after(0, func() { s.keepFollowing(p, r.Cursor, values) })
			}
		})
	})
}

const watchedWrites = 5

func TestWatchersAtHomeHearOfAWriteWithoutARead(t *testing.T) {
	for name, c := range map[string]struct {
		oneWay   time.Duration // from the coordinator to the other copy at home
		voteLost bool
	}{
		"calm":       {oneWay: ms / 4},
		"late votes": {oneWay: 30 * ms},
		"lost votes": {oneWay: ms / 4, voteLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			playWithFarCopy(t, space.Zone, 3, func(s farScene) {
				home, _ := s.members()
				var values [2]int
				for i, p := range home {
					s.keepFollowing(p, feed.Cursor{}, &values[i])
				}
				reads, link := 0, home[0].route(home[1].id)
				s.loses = func(k *packet) bool {
					m, ok := k.Body.(*register.Message)
					if !ok {
						return false
					} else if m.Kind == register.Query && m.TagProposal == nil {
						reads++
					} else if m.Kind == register.Accept {
						link.calm = c.oneWay
					}
					return c.voteLost && values[1] > 0 && m.Kind == register.Holds && k.to == home[1].id
				}
				for range watchedWrites {
					link.calm = ms / 4
					s.doTo(s.object, home[0].id, opWrite)
					s.runFor(200 * ms)
				}
				if values != [2]int{watchedWrites, watchedWrites} || reads > 0 != c.voteLost {
					s.failf("the copies passed on %v of %d values, with %d reads", values, watchedWrites, reads)
				}
			})
		})
	}
}
