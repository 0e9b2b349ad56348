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
	playWith(t, withHeartbeats(4, 1), func(s scene) { s.dropAfterLostConsent(false) })
}

// The same, but the proposal has been chosen by the time of the drop, and nobody has heard of that yet.
func TestADiskMayDropItsCopyBeforeItHearsThatAForgottenProposalIsChosen(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) { s.dropAfterLostConsent(true) })
}

func (s scene) dropAfterLostConsent(chosenFirst bool) {
	m, acceptor, leaver := s.member(2).machine, s.member(0).machine, s.member(1).machine
	hasCopy := func() bool { return m.disk.records[0].Since != 0 }
	s.do(m.id, opWrite)
	snapshot := m.disk.clone()
	s.voteOut(m.proc, time.Minute)
	s.awaitDone(2*time.Minute, "the first drop", func() bool { return !hasCopy() })

	finishing, rewound := false, false
	chosen := func() bool { c := s.chains[0].configs; return rewound && c[len(c)-1].Has(m.id) }
	s.loses = func(k *packet) bool {
		if is[*reconfig.Accept](k) {
			finishing = finishing || k.from.machine == acceptor
			return k.to != acceptor.id && !(chosenFirst && rewound)
		}
		if chosenFirst {
			return is[*reconfig.Accepted](k) || is[*reconfig.IsInstalled](k) && !chosen()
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
	rewound = true
	for _, peer := range s.machines { // the others' disks stay proven, for a catch-up would spread the acceptance
		s.start(peer)
	}
	s.awaitDone(handoverLimit, "the second drop", func() bool { return !hasCopy() })
	s.require(finishing, "no member has taken the proposal up")
	s.require(chosen() == chosenFirst, "the drop and the choice came in the other order")
	if chosenFirst {
		s.requireOnlyALostConsentExcused(m, consented)
	} else {
		s.requireOnlyThatProposalExcused(m, acceptor.id, consented)
	}

	s.loses = func(k *packet) bool { // or it would make a new copy, and consent again
		return is[*reconfig.Listing](k) && k.to == m.id
	}
	s.awaitDone(handoverLimit, "the disk's retirement", func() bool { return m.gone })
	s.require(chosen(), "the proposal has not been chosen")
	s.awaitHandovers()
	s.do(acceptor.id, opRead)
	s.do(acceptor.id, opWrite)
}

func (s scene) refusesDrop(m *machine) bool {
	err := s.try(func() { s.checkDrop(m.proc, 0) })
	return err != nil && strings.Contains(err.Error(), "drops shard 0 while")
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

// requireOnlyALostConsentExcused shows the oracle a new consent, and takes it back.
func (s scene) requireOnlyALostConsentExcused(m *machine, lost reconfig.Record) {
	s.checkRecord(m.proc, 0, lost)
	s.require(s.refusesDrop(m), "a disk that has consented again may drop its copy after the choice")
	s.chains[0].loseConsent(m.id, lost)
}
