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

// These scenes have right clocks. They are about what the check of a date costs a place (update/dating.go).

const (
	offersLock   = "{p}lock"
	offersNearby = ms / 2
	offersFar    = 20 * ms
)

// playOffers has p sequence a place, which holds a lock. Its members are in regions of their own, unless it has a home.
func playOffers(t *testing.T, regions string, survive space.Survive, script func(s homeTrial, p *process)) {
	t.Helper()
	l := newHomeLayout(regions, survive)
	if l.Spaces[0].Transactions = true; survive == space.Spread {
		l.Spaces[0].Home, l.Spaces[0].Far = "", ""
	}
	l.compare(t, t, func(s homeTrial) {
		if !s.triggered {
			return
		}
		s.spaces.spaceOf[offersLock], s.spaces.spaceOf["{p}other"] = "plaza", "plaza"
		s.setLatencies(offersNearby, offersFar)
		s.runFor(5 * time.Second)
		p := s.where("a")[0].proc
		s.require(s.ask(p, putInPlace(offersLock, update.IfAbsent, time.Hour)).Status == register.OK, "the first put fails")
		s.runFor(100 * ms)
		script(s, p)
	})
}

func (s homeTrial) setLatencies(nearby, far time.Duration) {
	for _, from := range s.machines {
		for _, to := range s.machines {
			if from.route(to.id).calm = far; from.region == to.region {
				from.route(to.id).calm = nearby
			}
		}
	}
}

// timeToApply follows a pause, so that no proposal is under way.
func (s homeTrial) timeToApply(p *process, req node.Request) time.Duration {
	s.runFor(100 * ms)
	var reply *node.Reply
	began := s.now
	req.Timeout = 20 * time.Second
	p.run(func() { p.do(req, func(r node.Reply) { reply = &r }) })
	s.stepUntil(func() bool { return reply != nil })
	s.require(reply.Status == register.OK && reply.Verdict == update.Applied, "a put fails")
	return s.now - began
}

func ownersPut() node.Request {
	req := putInPlace(offersLock, update.IfPresent, 0)
	req.Update.KeepExpiry = true
	return req
}

func isKind(k *packet, kind update.Kind) bool {
	_, u := updateIn(k)
	return u != nil && u.Kind == kind
}

func TestAnOfferCostsNoRoundTrip(t *testing.T) {
	for _, c := range []struct {
		regions string
		survive space.Survive
		extra   time.Duration
	}{{"abc", space.Spread, 0}, {"aabbcc", space.Spread, 0}, {"aabc", space.Zone, 0}, {"aabc", space.Region, 2 * offersNearby}} {
		t.Run(fmt.Sprint(c.regions, "/", c.survive), func(t *testing.T) {
			playOffers(t, c.regions, c.survive, func(s homeTrial, p *process) {
				s.calmSync = 2 * ms
				plain := s.timeToApply(p, putInPlace("{p}other", update.Always, 0))
				for _, req := range []node.Request{ownersPut(), putInPlace(offersLock, update.Always, time.Hour)} {
					if took := s.timeToApply(p, req); took > plain+c.extra {
						t.Errorf("a put that depends on the time takes %v, and another %v", took, plain)
					}
				}
			})
		})
	}
}

// Every offer is old when it arrives, and none is sent again.
func TestAnOfferOverASlowLinkIsAcceptedAfterItsSequencersVote(t *testing.T) {
	const slow = 1200 * ms
	playOffers(t, "aabbcc", space.Spread, func(s homeTrial, p *process) {
		s.setLatencies(offersNearby, slow)
		s.runFor(5 * time.Second)
		s.timeToApply(p, ownersPut())
		s.loses = func(k *packet) bool { return isKind(k, update.Propose) }
		if took := s.timeToApply(p, ownersPut()); took > 2*slow+100*ms {
			t.Errorf("the put takes %v", took)
		}
	})
}

func TestAMemberThatKnowsOfNoOffersIsSentNone(t *testing.T) {
	playOffers(t, "abc", space.Spread, func(s homeTrial, p *process) {
		offers := 0
		s.loses = func(k *packet) bool {
			if _, u := updateIn(k); u != nil && k.from != p {
				u.TakesOffers = false
			}
			if isKind(k, update.Offer) {
				offers++
			}
			return isKind(k, update.Offer)
		}
		s.timeToApply(p, ownersPut()) // they had taken offers, as before a downgrade
		offers = 0
		if took := s.timeToApply(p, ownersPut()); took > 5*offersFar || offers > 0 {
			t.Errorf("the put takes %v, and %d offers", took, offers)
		}
	})
}

// The sequencer hears nothing, so it never votes. At most one other member at home has the offer.
func TestAnOfferAloneIsNotChosenAndStaysAtHome(t *testing.T) {
	playOffers(t, "aabc", space.Region, func(s homeTrial, p *process) {
		stored := map[*process]bool{}
		s.loses = func(k *packet) bool {
			stored[k.from] = stored[k.from] || isKind(k, update.Accepted)
			s.require(!isKind(k, update.Stored), "a proposal is taken as chosen with one vote")
			return k.to == p.id
		}
		p.run(func() { p.do(ownersPut(), func(node.Reply) {}) })
		s.runFor(2*offersFar + 20*ms)
		s.require(stored[s.where("a")[1].proc], "the offer isn't accepted at home")
		for q, has := range stored {
			s.require(!has || q.region == "a", "the far copy has a proposal that its sequencer lacks")
		}
	})
}
