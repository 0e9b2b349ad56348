package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// The other two members agree, so a listing has no need to read the values that the first lacks.
func TestAListingAtAMemberThatIsBehindReadsNoValues(t *testing.T) {
	m := plain
	m.Objects, m.Limits.FetchBytes = 6, 1
	playWith(t, m, func(s scene) {
		behind := s.machines[0]
		for _, other := range s.machines[1:] {
			s.cut(other, behind, 500*ms, false)
		}
		for _, o := range s.objects {
			s.call(s.listener(2), opWrite, o, 5*time.Second, nil)
		}
		s.runFor(501 * ms)
		s.require(behind.disk.objects[0].Tag.IsZero(), "the member is not behind")
		var reply *node.Reply
		behind.proc.run(func() {
			behind.proc.node.DoInShard(0, node.Request{Op: node.Scan, Name: "k", Limit: 100, Timeout: time.Second}, func(r node.Reply) { reply = &r })
		})
		s.stepUntil(func() bool { return reply != nil })
		s.require(reply.Status == register.OK && len(reply.Names) == len(s.objects), "the listing is incomplete")
		s.require(reply.Cost == 0, "the listing has read values")
	})
}
