package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/update"
)

// One member is up but stores nothing. So the first commit leaves the proposal only when the sequencer's patience ends, and not on any member's word.
func TestATransactionThatWaitsForRoomGoesOnHoweverThatIsMade(t *testing.T) {
	m := plain
	m.Limits.Place.ProposalBytes = 1000
	playBank(t, m, func(s scene, o *place) {
		sequencer := s.machines[0].proc
		s.loses = loseVotesTo(s.machines[2], update.Propose, update.Accepted)
		s.trade(sequencer, o, transfer)
		began := s.now
		s.onLog(sequencer, o, update.Update{Action: update.Append}, 20)
		s.require(s.now-began < 3*time.Second, "it has waited for its sequencer to be replaced")
	})
}

// Overdue entries keep the stopped place's sequencer alive, and its queue full.
func TestAnOperatorIsHeardByAPlaceWhoseQueueIsFull(t *testing.T) {
	m := plain
	m.Limits.QueuedUpdates = 3
	playBank(t, m, func(s scene, o *place) {
		s.onLog(s.machines[0].proc, o, update.Update{Action: update.Append, TTL: time.Second}, 20)
		s.runFor(20 * ms)
		for _, m := range s.machines {
			s.stop(m)
			record := m.disk.others[update.PlaceProposals+o.prefix]
			record.damaged = true
			m.disk.others[update.PlaceProposals+o.prefix] = record
		}
		for _, m := range s.machines {
			s.heal(m)
		}
		s.runFor(10 * time.Second)
		s.overruleLostProposals()
		s.require(o.overruled && !o.stopped, "the place has not been stopped and overruled")
	})
}
