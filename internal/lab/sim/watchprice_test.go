package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A turn has room for a few hundred, and these have too little time to wait for the next.
func TestEveryKindOfReadPassesTheLimiter(t *testing.T) {
	for _, op := range []node.Op{node.Read, node.Await, node.Follow, node.Index, node.SnapshotPage, node.Replay} {
		playBank(t, plain, func(s scene, o *place) {
			p, refused := s.machines[0].proc, 0
			count := func(r node.Reply) {
				if r.Status == register.Unavailable {
					refused++
				}
			}
			p.run(func() {
				for range 1000 {
					if op == node.Index {
						p.node.Index(o.shard, o.prefix, "", nil, 15*ms, count)
					} else {
						p.node.DoInShard(o.shard, node.Request{Op: op, Name: o.prefix, Prefix: o.prefix, Timeout: 15 * ms}, count)
					}
				}
			})
			if refused < 500 || refused == 1000 {
				s.failf("%d of 1,000 requests with op %d are refused at once", refused, op)
			}
		})
	}
}

func TestWaitingReadsLeaveRoomForCalls(t *testing.T) {
	m := plain
	m.Servers = 4
	playWith(t, m, func(s scene) {
		for _, at := range s.machines { // one of which relays
			p, waiting := at.proc, 0
			for range 10 {
				p.run(func() {
					for range 100 {
						waiting++
						p.node.Do(node.Request{Op: node.Await, Name: "quiet", Timeout: 4 * time.Second}, func(node.Reply) { waiting-- })
					}
				})
				s.runFor(50 * ms)
			}
			read := false
			p.run(func() {
				p.node.Do(node.Request{Op: node.Read, Name: "other", Timeout: 4 * time.Second}, func(r node.Reply) { read = r.Status == register.OK })
			})
			s.runFor(300 * ms)
			if !read || waiting != 1000 {
				s.failf("at %v, with %d reads waiting for a change, another has succeeded: %v", p, waiting, read)
			}
			s.runFor(3 * time.Second)
		}
	})
}
