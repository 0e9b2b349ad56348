package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// The catalogue's last proposal is damaged everywhere. One member's region then goes dark.
func TestASpaceIsMadeSoonBesideALostProposalAndAnAbsentMember(t *testing.T) {
	m := withTwoSpaces(6)
	m.Regions = 3
	playWith(t, m, func(s scene) {
		s.createSpaceAt(1)
		s.runFor(100 * ms)
		region := s.member(2).region
		s.spoilEverywhere(update.ProposalRecord(register.CatalogueName))
		for _, p := range s.running() {
			if p.region == region {
				s.stop(p.machine)
			}
		}
		s.runFor(10 * time.Second)
		var outcome *error
		s.createSpace(s.member(0), 1, callLimit, func(err error) { outcome = &err })
		s.awaitDone(2*callLimit, "the answer", func() bool { return outcome != nil })
		s.require(!errors.Is(*outcome, node.ErrSpaceRefused), "the space is refused")
		if *outcome != nil {
			t.Errorf("with a majority up, the making of a space ends after %v: %v", callLimit, *outcome)
		}
		s.healEveryServer()
		s.createSpaces()
	})
}

// The founders lose power when only one member of the default space has accepted the change. It is chosen once one of them,
// whose disk is from before its pledge, has been proven, and before the other two are back.
func TestANewSpaceServesThoughAFounderHasForgottenItsPledge(t *testing.T) {
	bug := openbug.Expect(t, "new-space-waits-for-amnesiac")
	playSpace(t, 6, func(s scene) {
		members, proposal := s.installed(), update.ProposalRecord(register.CatalogueName)
		founders := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return members.Has(m.id) })
		old, snapshot := founders[0], founders[0].disk.clone()
		has := func(name string) func(*machine) bool {
			return func(m *machine) bool { return !m.disk.others[name].Tag.IsZero() }
		}
		s.noOperator, s.loses = true, func(k *packet) bool {
			m, u := updateIn(k)
			return is[*node.CatalogueNews](k) && members.Has(k.to) || m != nil && m.Name == proposal || u != nil && u.Kind == update.Propose
		}
		s.createSpace(founders[1].proc, 0, callLimit, func(error) {})
		s.stepUntil(func() bool { return slices.ContainsFunc(s.machines, has(proposal)) })
		for _, m := range s.machines {
			s.stop(m)
			delete(m.disk.ledger, old.id)
			m.proven = false
		}
		s.rewind(old, snapshot)
		for _, m := range s.machines {
			if m == old || members.Has(m.id) {
				s.start(m)
			}
		}
		s.loses = func(k *packet) bool {
			_, u := updateIn(k)
			return u != nil
		}
		s.awaitDone(callLimit, "the proof of the old disk", old.proc.node.Status().DiskProven)
		s.require(old.proc.node.Status().Shards() == 1, "the change was chosen too soon")
		s.loses = nil
		s.awaitDone(handoverLimit, "the choice", func() bool { return slices.ContainsFunc(s.machines, has(register.CatalogueName)) })
		s.healEveryServer()
		s.runFor(2 * handoverLimit)

		write := s.call(founders[1].proc, opWrite, s.objects[1], callLimit, nil)
		if s.runFor(callLimit + time.Second); write.status != register.OK {
			bug.Errorf("a write to the new space ends as %s, with every server up: %v", statusNames[write.status], founders[1].proc.node.Status().Waits())
		}
	})
}

func TestASpaceWaitsForNewsThatItsFoundersAreLive(t *testing.T) {
	playSpace(t, 3, func(s scene) {
		p := s.listener(1)
		stale := slices.Clone(p.members)
		stale[2].State, p.liedUntil = placement.Waiting, s.now+time.Second
		p.tell(stale)
		s.createSpaceAt(1)
	})
}
