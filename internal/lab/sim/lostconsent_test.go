package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// A former member proposes to join again, and one member accepts. Its disk then goes back to the copy that it had dropped.
// It drops that again while the member finishes the proposal, which is then chosen. That costs the shard one disk, and no more.
func TestADiskMayDropItsCopyWhileAnotherFinishesAProposalThatItHasForgotten(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		m, acceptor, leaver := s.member(2).machine, s.member(0).machine, s.member(1).machine
		hasCopy := func() bool { return m.disk.records[0].Since != 0 }
		s.do(m.id, opWrite)
		snapshot := m.disk.clone()
		s.voteOut(m.proc, time.Minute)
		s.awaitDone(2*time.Minute, "the first drop", func() bool { return !hasCopy() })

		finishing := false
		s.loses = func(k *packet) bool {
			if is[*reconfig.Accept](k) {
				finishing = finishing || k.from.machine == acceptor
				return k.to != acceptor.id
			}
			return is[*reconfig.IsInstalled](k) && !finishing
		}
		s.drain(leaver)
		s.awaitDone(handoverLimit, "the acceptance", func() bool { return slices.Contains(acceptor.disk.records[0].Proposal, m.id) })
		s.require(s.refusesDrop(m), "a newcomer may drop the copy that it has consented with")
		consented := m.disk.records[0]
		for _, peer := range s.machines {
			s.stop(peer)
			delete(peer.disk.ledger, m.id)
		}
		s.rewind(m, snapshot)
		for _, peer := range s.machines { // the others' disks stay proven, for a catch-up would spread the acceptance
			s.start(peer)
		}
		s.awaitDone(handoverLimit, "the second drop", func() bool { return !hasCopy() })
		s.require(finishing, "no member has taken the proposal up")
		s.requireOnlyThatProposalExcused(m, acceptor.id, consented)

		s.loses = func(k *packet) bool { // or it would make a new copy, and consent again
			return is[*reconfig.Listing](k) && k.to == m.id
		}
		s.awaitDone(handoverLimit, "the disk's retirement", func() bool { return m.gone })
		s.require(s.chains[0].configs[len(s.chains[0].configs)-1].Has(m.id), "the proposal has not been chosen")
		s.awaitHandovers()
		s.do(acceptor.id, opRead)
		s.do(acceptor.id, opWrite)
	})
}

func (s scene) refusesDrop(m *machine) bool {
	err := s.try(func() { s.checkDrop(m.proc, 0) })
	return err != nil && strings.Contains(err.Error(), "may still be chosen")
}

// requireOnlyThatProposalExcused shows the oracle other Accepts, and takes each back.
func (s scene) requireOnlyThatProposalExcused(m *machine, other quorum.ServerID, lost reconfig.Record) {
	t, epoch := s.chains[0], lost.View.Epoch()
	for what, propose := range map[string]func(){
		"its own proposal": func() { t.putsForward(m.id, epoch, lost.Consent) },
		"another proposal": func() { t.putsForward(other, epoch, []quorum.ServerID{other, m.id}) },
		"a proposal to which it has consented again": func() {
			s.checkRecord(m.proc, 0, lost)
			t.putsForward(other, epoch, lost.Consent)
		},
	} {
		propose()
		s.require(s.refusesDrop(m), "a disk that went back may drop its copy in spite of "+what)
		t.loseConsent(m.id, lost)
	}
}
