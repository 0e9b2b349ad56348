package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// The trigger is that both of one machine's clocks leap past an object's expiry, just before a read there.
func TestASmallLeapOfBothClocksEndsNoLifeEarly(t *testing.T) {
	clockedHomeLayout("aaabc", 0).compare(t, t, func(s homeTrial) {
		const leap = 1900 * ms
		s.awaitDone(time.Minute, "the wait for the time", s.allHaveTheTime)
		p := s.where("a")[0].proc
		put := s.newCounterCall(s.counter, putWithTTL)
		put.req.Update = &update.Update{Action: update.Put, Value: put.req.Update.Value, TTL: leap - 100*ms}
		s.require(s.succeedsAt(p, put), "the put fails")
		if s.triggered {
			p.keeper.zero, p.wallError = p.keeper.zero-leap, leap
		}
		var reply *node.Reply
		p.do(node.Request{Op: node.Read, Name: s.counter.name, Timeout: time.Second}, func(r node.Reply) { reply = &r })
		s.stepUntil(func() bool { return reply != nil })
		s.expect(reply.Status != register.OK || !reply.Version.Value.Deleted, "the object has expired early")
		s.awaitDone(time.Minute, "the wait for the time", s.allHaveTheTime)
	})
}
