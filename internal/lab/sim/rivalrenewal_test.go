package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestAnExpiryThatWasShownOutlivesItsHome(t *testing.T) { renewAtTheFarCopyAlone(t, t, 3) }

func TestWithFiveCopiesAnExpiryThatWasShownOutlivesItsHome(t *testing.T) {
	bug := openbug.Expect(t, "unchosen-renewal-outlives-home")
	renewAtTheFarCopyAlone(t, bug, 5)
}

// renewAtTheFarCopyAlone cuts the home off as a renewal is proposed. With three copies the far copy is the
// sequencer. With five it is a member at home, which then dies. In the control there is no renewal.
func renewAtTheFarCopyAlone(t *testing.T, bug reporter, copies int) {
	l := newHomeLayout("aaaabbc", space.Region)
	l.Replicas, l.Spaces[0].Transactions = copies, true
	l.compare(t, bug, func(s homeTrial) {
		home, far := s.members()
		sequencer := map[int]*process{3: far, 5: home[1]}[copies]
		in, read := roomScene{s.farScene}, node.Request{Op: node.Read, Name: room + "visitor"}
		in.put(home[0], "visitor", 5*time.Second)
		if s.runFor(2 * time.Second); s.triggered {
			proposal := update.PlaceProposals + space.PlaceOf(room)
			before := far.disk.others[proposal].Tag
			renewal := node.Request{Op: node.Update, Name: read.Name, Timeout: time.Second, Update: &update.Update{Action: update.SetExpiry, TTL: time.Hour}}
			s.loses = func(k *packet) bool {
				return k.from == sequencer && k.to != far.id && sequencer.disk.others[proposal].Tag != before || loseVotesTo(home[0].machine, update.Submit)(k)
			}
			sequencer.run(func() { sequencer.node.DoAt(sequencer.id, 1, renewal, func(node.Reply) {}) })
			s.stepUntil(func() bool { return far.disk.others[proposal].Tag != before })
			if sequencer != far {
				s.remove(sequencer.machine, "dies")
			}
		}
		s.cutOff("a", time.Hour)
		s.runFor(10 * time.Second)
		s.loses = nil
		s.require(in.inRoom(home[0], read).Version.Value.Deleted, "the visitor has not expired at home")
		s.destroyRegionOf(1)
		s.runFor(time.Minute)
		s.requireRecovered("a")
		s.runFor(10 * time.Second)
		after := in.inRoom(far, read)
		s.require(after.Status == register.OK, "the place is not recovered")
		s.expect(len(after.Version.Value.Data) == 0, "an object that was shown as expired is back")
	})
}
