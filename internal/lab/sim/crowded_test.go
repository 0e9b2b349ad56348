package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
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
		large, began := s.newTrade(o, putItem), s.now
		large.req.Value = paddedTo(900, large.req.Value)
		large.steps[0].Value = large.req.Value
		s.tradeAt(sequencer, large, 5*time.Second)
		s.stepUntil(func() bool { return large.open == 0 })
		s.require(large.succeeded && s.now-began < 1500*ms, "it has waited for its sequencer to be replaced")
	})
}

// Clients keep the stopped place's sequencer alive, and its queue full.
func TestAnOperatorIsHeardByAPlaceWhoseQueueIsFull(t *testing.T) {
	m := plain
	m.Limits.QueuedUpdates = 3
	playBank(t, m, func(s scene, o *place) {
		s.trade(s.machines[0].proc, o, transfer)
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
		s.every(100*ms, func(int) {
			if p := s.machines[0].proc; o.earlier == nil {
				u := &update.Update{Action: update.Put, Condition: update.IfVersion, Version: register.Tag{Time: 1}}
				p.run(func() {
					p.do(node.Request{Op: node.Update, Name: o.prefix, Update: u, Timeout: 5 * time.Second}, func(node.Reply) {})
				})
			}
		})
		s.runFor(10 * time.Second)
		s.overruleLostProposals()
		s.require(o.earlier != nil && !o.stopped, "the place has not been stopped and overruled")
	})
}

func paddedTo(size int, v register.Value) register.Value {
	v.Data = append(v.Data, make([]byte, size-len(v.Data))...)
	v.Sum = api.Checksum(v.Data)
	return v
}
