package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// clientsRange is too short for a relay to retry in.
const clientsRange = 250 * ms

// writeAsNextPeerFallsSilent has a client write at p. The first server that is sent the value is cut off at that moment, and nobody
// suspects it yet. Queries for votes are lost, as if they took longer than the tag range. The client retries at p, and only when
// it is answered. This returns every answer, and how long they took.
func (s scene) writeAsNextPeerFallsSilent(p *process) (replies []node.Reply, took time.Duration) {
	var silent *machine
	s.loses = func(k *packet) bool {
		m, isRegister := k.Body.(*register.Message)
		if _, isRequest := k.Body.(*node.Request); silent == nil && (isRequest || isRegister && m.Kind == register.Offer) {
			silent = s.listener(k.to).machine
		}
		asksForVote := isRegister && m.Kind == register.Query && m.TagProposal != nil
		return asksForVote || silent != nil && (k.to == silent.id || k.from.id == silent.id)
	}
	c, began := s.newCall(p, opWrite, s.objects[0], 5*time.Second, nil), s.now
	req := c.req
	req.Attempt = register.Attempt{ID: tags.NewWriteID(1, 1), Born: p.Time(), Until: p.Time() + uint64(clientsRange.Microseconds())}
	for len(replies) < 2 {
		n := len(replies)
		p.run(func() { p.do(req, func(r node.Reply) { replies = append(replies, r) }) })
		for len(replies) == n {
			s.runFor(ms)
		}
		if replies[n].Status == register.OK {
			break
		}
		s.require(replies[n].Status == register.Unknown && replies[n].Until != 0, "the write was not handed back")
		s.require(n > 0 || replies[n].Until < req.Attempt.Until, "the write was handed back with all of its range used")
		req.Attempt.From, req.Attempt.Until = replies[n].Until, replies[n].Until+uint64(time.Second.Microseconds())
	}
	s.end(c, replies[len(replies)-1])
	return replies, s.now - began
}

func TestASilentServerCostsAWriteLessThanItsClientsRange(t *testing.T) {
	m := plain
	m.Servers, m.Silence = 4, 2*time.Second
	for name, isMember := range map[string]bool{"its coordinator": false, "its coordinator's nearest member": true} {
		t.Run(name, func(t *testing.T) {
			playWith(t, m, func(s scene) {
				var at *process
				for _, p := range s.running() {
					if s.installed().Has(p.id) == isMember {
						at = p
					}
				}
				s.do(at.id, opWrite)
				replies, took := s.writeAsNextPeerFallsSilent(at)
				if last := replies[len(replies)-1]; last.Status != register.OK || took >= clientsRange {
					s.failf("the write ends as %s after %v", statusNames[last.Status], took)
				}
			})
		})
	}
}

// The third member has just lost its vote log, so the retry can do nothing unless it is told the first attempt's tag.
func TestAWriteThatIsHandedBackKeepsItsTag(t *testing.T) {
	m := plain
	m.Silence = 2 * time.Second
	playWith(t, m, func(s scene) {
		at := s.member(0)
		s.do(at.id, opWrite)
		for _, other := range []*machine{s.member(1).machine, s.member(2).machine} {
			s.stop(other)
			s.start(other)
			s.runFor(500 * ms)
		}
		replies, _ := s.writeAsNextPeerFallsSilent(at)
		if last := replies[len(replies)-1]; len(replies) != 2 || last.Status != register.OK || last.Version.Tag.IsZero() {
			s.failf("attempt %d ends as %s, with the version %v", len(replies), statusNames[last.Status], last.Version.Tag)
		}
	})
}

// A put and its follower wait in a batch until their ranges are over, and a stranger's put overwrites both unseen. If the follower's
// answer were lost, its retry could take a tag just above its range. So the first put must not be told the stranger's, which is higher.
func TestAChainedPutIsToldNoVersionBeyondItsRange(t *testing.T) {
	playWith(t, plain, func(s scene) {
		p := s.member(0)
		s.ask(p, node.Request{Op: node.Write, Value: text("old")})
		replies := map[string]node.Reply{}
		var until uint64
		put := func(value string, a register.Attempt, link node.Link) {
			req := node.Request{Op: node.Write, Name: "x", Value: text(value), Attempt: a, Link: link, Timeout: time.Second}
			p.do(req, func(r node.Reply) { replies[value] = r })
		}
		s.runFor(time.Second)
		p.run(func() {
			first, second, now := tags.NewWriteID(1, 1), tags.NewWriteID(1, 2), p.Time()
			until = now + 10
			put("opener", register.Attempt{}, node.Link{}) // it leaves at once, so the rest must wait
			put("first", register.Attempt{ID: first, Born: now, Until: until}, node.Link{ID: first})
			put("follower", register.Attempt{ID: second, Born: now, Until: until}, node.Link{ID: second, After: first, AfterBorn: now})
			put("stranger", register.Attempt{}, node.Link{})
		})
		s.awaitDone(time.Minute, "the puts", func() bool { return len(replies) == 4 })
		stranger := replies["stranger"]
		s.require(stranger.Status == register.OK && stranger.Version.Tag.Time > until, "the stranger's tag is not beyond the chain's ranges")
		for _, value := range []string{"first", "follower"} {
			if r := replies[value]; r.Status != register.Unavailable || r.Earliest <= stranger.Version.Tag.Time {
				s.failf("the %s put ends as %s with the version %v, and may begin again at %d", value, statusNames[r.Status], r.Version.Tag, r.Earliest)
			}
		}
	})
}
