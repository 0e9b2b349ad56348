package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// playAtRelay has a member and a spare server in each of three regions. The script is played with each spare, and the member beside it.
func playAtRelay(t *testing.T, script func(s scene, relay, neighbour *process)) {
	t.Helper()
	m := plain
	m.Servers, m.Regions, m.Silence = 6, 3, 2*time.Second
	for i := range m.Regions {
		playWith(t, m, func(s scene) {
			newContest(s, [3]time.Duration{40, 80, 120})
			s.runFor(5 * time.Second)
			neighbour, running := s.member(i), s.running()
			spare := slices.IndexFunc(running, func(p *process) bool { return p != neighbour && p.region == neighbour.region })
			script(s, running[spare], neighbour)
		})
	}
}

func TestARelayHasALinkToTheNextMemberBeforeItNeedsOne(t *testing.T) {
	playAtRelay(t, func(s scene, relay, neighbour *process) {
		var linked quorum.Set
		var asked quorum.ServerID
		dead := false
		s.loses = func(k *packet) bool {
			if _, isRequest := k.Body.(*node.Request); k.from == relay && isRequest {
				asked = k.to
			} else if k.from == relay && k.Body == nil && !dead {
				linked.Add(k.to)
			}
			return dead && (k.to == neighbour.id || k.from == neighbour)
		}
		s.do(relay.id, opRead)
		s.require(asked == neighbour.id, "the relay passed over its neighbour")
		dead = true
		s.do(relay.id, opRead)
		if asked == neighbour.id || !linked.Has(asked) || len(linked) != 1 {
			s.failf("the relay turned to %v, and had opened links to %v", asked, linked)
		}
	})
}

// The relay has had no call for the dead server, so only the client knows of the death.
func TestARetryIsNotSentToTheServerThatItsClientHasLeft(t *testing.T) {
	playAtRelay(t, func(s scene, relay, neighbour *process) {
		s.do(relay.id, opWrite)
		s.loses = func(k *packet) bool {
			_, isRequest := k.Body.(*node.Request)
			s.require(!isRequest || k.to != neighbour.id, "the retry was sent to the dead server")
			return k.to == neighbour.id || k.from == neighbour
		}
		c, now := s.newCall(relay, opWrite, s.objects[0], 5*time.Second, nil), relay.Time()
		req := c.req
		req.Attempt = register.Attempt{ID: tags.NewWriteID(1, 1), Born: now - 1000, From: now, Until: now + uint64(time.Second.Microseconds())}
		relay.run(func() { relay.do(req, func(r node.Reply) { s.end(c, r) }) })
		s.awaitDone(time.Minute, "the retry", func() bool { return c.ended })
		s.require(c.status == register.OK, "the retry failed")
	})
}

// The relay shares no shard with the dead server, and so sees only that its neighbour's answers are overdue.
func TestARelayDoesNotTurnToTheDeadMemberThatHasMadeItsNeighbourLate(t *testing.T) {
	playAtRelay(t, func(s scene, relay, neighbour *process) {
		var dead quorum.ServerID
		s.loses = func(k *packet) bool {
			if _, isRegister := k.Body.(*register.Message); dead == 0 && isRegister && k.from == neighbour {
				dead = k.to
			}
			m, isRequest := k.Body.(*node.Request)
			s.require(!isRequest || k.to != dead || m.Op != node.Write, "a write was sent to the dead server")
			return k.to == dead || k.from.id == dead
		}
		var calls []*call
		for range 50 {
			calls = append(calls, s.call(relay, opRead, s.objects[0], 5*time.Second, nil), s.call(relay, opWrite, s.objects[0], 5*time.Second, nil))
			s.runFor(10 * ms)
		}
		for _, c := range calls {
			s.awaitDone(time.Minute, "a call", func() bool { return c.ended })
			s.require(c.status == register.OK, "a call failed")
		}
	})
}
