package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

func TestAnExpiryThatWasShownOutlivesItsHome(t *testing.T) {
	renewAtTheFarCopyAlone(t, "aaaabbc", 3, 5*time.Second, nil)
}

func TestWithFiveCopiesAnExpiryThatWasShownOutlivesItsHome(t *testing.T) {
	t.Run("the sequencer dies", func(t *testing.T) {
		renewAtTheFarCopyAlone(t, "aaaabbc", 5, 5*time.Second, func(s homeTrial, sequencer *machine) { s.remove(sequencer, "dies") })
	})
	t.Run("it is replaced", func(t *testing.T) {
		renewAtTheFarCopyAlone(t, "aaaaabbc", 5, 5*time.Second, func(s homeTrial, sequencer *machine) {
			s.remove(sequencer, "dies")
			s.awaitDone(2*time.Second, "its replacement", func() bool { return !s.chains[1].installed.Has(sequencer.id) })
		})
	})
	t.Run("it returns after a ballot without it", func(t *testing.T) {
		renewAtTheFarCopyAlone(t, "aaaabbc", 5, 30*time.Second, func(s homeTrial, sequencer *machine) {
			s.stop(sequencer)
			s.runFor(15 * time.Second) // the others try to retire the place
			s.start(sequencer)
		})
	})
}

// The members have had time to fetch what the dead one may have sent to the far copy alone.
func TestWithFiveCopiesACutOffHomeShowsAnExpiryAfterAReplacement(t *testing.T) {
	l := newHomeLayout("aaaaabbc", space.Region)
	l.Replicas, l.Spaces[0].Transactions = 5, true
	l.compare(t, t, func(s homeTrial) {
		home, _ := s.members()
		in := roomScene{s.farScene}
		if s.triggered {
			s.remove(home[1].machine, "dies")
		}
		in.put(home[0], "visitor", 10*time.Second)
		s.runFor(8 * time.Second)
		s.require(s.chains[1].installed.Has(home[1].id) != s.triggered, "the dead member has kept its seat")
		s.cutOff("a", time.Hour)
		s.runFor(10 * time.Second)
		s.expect(in.inRoom(home[0], node.Request{Op: node.Read, Name: room + "visitor"}).Version.Value.Deleted, "the visitor has not expired at home")
	})
}

// renewAtTheFarCopyAlone cuts the home off as a renewal is proposed. With three copies the far copy is the
// sequencer. With five it is a member at home, which then meets its fate. In the control there is no renewal.
func renewAtTheFarCopyAlone(t *testing.T, regions string, copies int, ttl time.Duration, fate func(s homeTrial, sequencer *machine)) {
	l := newHomeLayout(regions, space.Region)
	l.Replicas, l.Spaces[0].Transactions = copies, true
	l.compare(t, t, func(s homeTrial) {
		home, far := s.members()
		sequencer := map[int]*process{3: far, 5: home[1]}[copies]
		in, read := roomScene{s.farScene}, node.Request{Op: node.Read, Name: room + "visitor"}
		proposal := update.PlaceProposals + space.PlaceOf(room)
		in.put(home[0], "visitor", ttl)
		if s.runFor(2 * time.Second); s.triggered {
			before := far.disk.others[proposal].Tag
			renewal := node.Request{Op: node.Update, Name: read.Name, Timeout: time.Second, Update: &update.Update{Action: update.SetExpiry, TTL: time.Hour}}
			s.loses = func(k *packet) bool {
				return k.from == sequencer && k.to != far.id && (isKind(k, update.Offer) || sequencer.disk.others[proposal].Tag != before) || loseVotesTo(home[0].machine, update.Submit)(k)
			}
			sequencer.run(func() { sequencer.node.DoAt(sequencer.id, 1, renewal, func(node.Reply) {}) })
			s.stepUntil(func() bool { return far.disk.others[proposal].Tag != before })
		}
		if s.cutOff("a", time.Hour); s.triggered && fate != nil {
			fate(s, sequencer.machine)
		}
		s.runFor(40 * time.Second) // the place would have come to rest
		s.loses = nil
		shown := in.inRoom(home[0], read)
		s.require(shown.Version.Value.Deleted || s.triggered && fate != nil && (shown.Status != register.OK || shown.Version.Value.Expires > home[0].Time()), "the visitor has not expired at home")
		s.destroyRegionOf(1)
		s.runFor(time.Minute)
		s.requireRecovered("a")
		s.runFor(10 * time.Second)
		after := in.inRoom(far, read)
		s.require(after.Status == register.OK, "the place is not recovered")
		s.expect(!shown.Version.Value.Deleted || len(after.Version.Value.Data) == 0, "an object that was shown as expired is back")
	})
}
