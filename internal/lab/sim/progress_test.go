package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// These scenes are failures of progress that took about a million seeds each to find
// (journal/runs/soaks.md). In most, a clock that once ran ahead has dated something in the future.

// ahead runs f while one server's clock is an hour fast.
func (s scene) ahead(id quorum.ServerID, f func()) {
	p := s.listener(id)
	p.skew = time.Hour
	f()
	p.skew = 0
}

// forgetAFutureWrite leaves every member's vote log with a gap that reaches an hour ahead.
func (s scene) forgetAFutureWrite(o *object) {
	s.ahead(1, func() { s.doTo(o, 1, opWrite) })
	s.runFor(2 * timing.RetryWindow)
}

func (s scene) requireOK(c *call) {
	for !c.ended {
		s.runFor(ms)
	}
	if c.status != register.OK {
		s.failf("%v ends as %s", c, statusNames[c.status])
	}
}

// The relay learns the object's time from its first attempt, which expires. The
// coordinator of the second dies as soon as a peer has stored the value.
func TestADeathFailsNoWriteToAnObjectThatIsDatedAhead(t *testing.T) {
	play(t, func(s scene) {
		o := s.objects[0]
		s.addServer("a") // which is given no shard
		s.forgetAFutureWrite(o)
		c := s.call(s.listener(4), opWrite, o, 5*time.Second, nil)
		for c.tag.IsZero() {
			s.runFor(ms / 2)
		}
		for _, p := range s.running()[:3] {
			if k := p.receiving; k != nil && isOffer(k) {
				s.stop(k.from.machine)
			}
		}
		s.require(len(s.running()) == 3, "the coordinator was not found")
		s.requireOK(c)
	})
}

func isOffer(k *packet) bool {
	m, ok := k.Body.(*register.Message)
	return ok && m.Kind == register.Offer
}

// One member is dead, and the offer to the other is lost. No log can vouch for the write, but its
// first coordinator is alive, and knows the only tag that the write has had.
func TestALostOfferFailsNoWriteInAShardThatIsDatedAhead(t *testing.T) {
	m := plain
	m.Objects = 2
	playWith(t, m, func(s scene) {
		s.forgetAFutureWrite(s.objects[1])
		s.stop(s.machines[2])
		s.runFor(3 * time.Second)
		s.dropValues(s.machines[0], s.machines[1], timing.RetryWindow*6/10) // until the write has been retried
		c := s.call(s.listener(1), opWrite, s.objects[0], callLimit, nil)
		s.runFor(20 * ms)
		s.call(s.listener(2), opRead, s.objects[0], callLimit, nil) // so that server 2 isn't silent
		s.requireOK(c)
	})
}

// An add is sent to a member that has just died, and the others find it out of its object's window.
// They would do so for ever, so the caller must soon be told, and given a time that would do.
func TestAnUpdateOutOfItsWindowDoesNotWaitForADeadMember(t *testing.T) {
	for dead := range 3 {
		play(t, func(s scene) {
			o := &counter{name: "u0", versions: map[register.Tag]*counterVersion{}}
			s.counters = append(s.counters, o)
			s.addServer("a") // which is given no shard
			s.runFor(time.Second)
			add := func(at quorum.ServerID) *counterCall {
				c := s.newCounterCall(o, addTo)
				s.attemptAt(s.listener(at), c, callLimit)
				s.runFor(3 * time.Second)
				return c
			}
			// The second add forgets the first, and so moves the window an hour ahead.
			s.ahead(1, func() {
				add(1)
				s.runFor(limits.Default.OutcomeWindow)
				add(1)
			})
			s.stop(s.machines[dead])
			if c := add(4); c.open > 0 || c.timeHint == 0 {
				s.failf("with server %d dead, %v has %d attempts open, and was given the time %d", dead+1, c, c.open, c.timeHint)
			}
		})
	}
}

// A server with no shard is missing from gossip for long enough to be forgotten, but its links are
// open. If the members took it out of their ledgers, they would drop all that it sends on those links.
func TestAServerWithAnOpenLinkIsNotForgotten(t *testing.T) {
	play(t, func(s scene) {
		members := s.running()
		s.addServer("a") // which is given no shard
		s.runFor(time.Second)
		relay := s.listener(4)
		for _, p := range members {
			s.require(s.handshake(relay, p), "a link did not open")
			p.unaware = relay.id
		}
		s.runFor(time.Second)
		for _, p := range members {
			p.setClock(p.pace, 2*timing.ForgetServer)
		}
		s.addServer("a") // so that the members plan again
		s.runFor(time.Second)
		s.do(relay.id, opWrite)
		s.require(s.marks["message from an earlier start"] == 0, "a message from a running server was dropped")
	})
}
