package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// In most shards, objects keep falling due faster than background work may sweep them. In the last, an object
// is updated once. Its tombstone could not be collected until the proposal has gone.
func TestRecordsAreRetiredThoughSweepsStayBehind(t *testing.T) {
	t.Parallel()
	m := plain
	m.Shards = 8
	playWith(t, m, func(s scene) {
		p, names := s.listener(1), 0
		nameIn := func(shard quorum.Shard) string {
			for {
				if names++; quorum.ShardOf(fmt.Sprint("mass/", names), m.Shards) == shard {
					return fmt.Sprint("mass/", names)
				}
			}
		}
		do := func(req node.Request) {
			req.Timeout = time.Second
			p.run(func() { p.do(req, func(r node.Reply) { s.require(r.Status == register.OK, "a write has failed") }) })
		}
		once := nameIn(0)
		do(node.Request{Op: node.Update, Name: once, Update: &update.Update{Action: update.Add}})
		s.runFor(time.Second)
		record := func() otherObject { return p.disk.others[register.InternalPrefix+"a"+once] }
		s.require(len(record().Value.Data) > 0, "the update has left no proposal")

		mortal := func(shard quorum.Shard) {
			do(node.Request{Op: node.Write, Name: nameIn(shard), Attempt: register.Attempt{TTL: time.Second}})
		}
		for i := range 8000 {
			if mortal(1); i%200 == 199 {
				s.runFor(20 * ms)
			}
		}
		s.runFor(1200 * ms) // every server has swept a slice, and has more to do
		for _, p := range s.running() {
			p.run(func() { p.node.Background(1<<40, func() {}) })
		}
		for i := range 60 {
			mortal(quorum.Shard(1 + i%7))
			s.runFor(time.Second)
		}
		s.require(len(record().Value.Data) == 0, "the proposal has not been retired")
	})
}
