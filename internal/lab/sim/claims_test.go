package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// putItems starts a transaction that puts each of the names.
func (s scene) putItems(o *place, machine int, condition update.Condition, claim update.Claim, names ...string) *trade {
	c := s.newTrade(o, transfer)
	c.steps = nil
	for _, name := range names {
		c.steps = append(c.steps, update.Step{Name: name, Update: update.Update{Action: update.Put, Condition: condition, Value: counterValue(int64(c.number+1) << 32)}})
	}
	c.steps[0].Claim = claim
	id := c.req.Update.ID
	c.req.Update = update.NewTransaction(c.steps)
	c.req.Value, c.req.Update.ID = c.req.Update.Value, id
	s.tradeAt(s.machines[machine].proc, c, callLimit)
	return c
}

func TestClaimsOnOneNameAfterAnotherKeepNoWriteOut(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		s.trade(s.machines[0].proc, o, transfer)
		var names []string
		for i := range 20 {
			names = append(names, fmt.Sprint(o.items[0], "-", i))
		}
		var wide *trade
		for i, name := range names {
			s.putItems(o, 0, update.IfVersion, update.Claim{ID: uint32(1 + i), Losses: 3, For: timing.Sequencer}, name)
			if s.runFor(timing.Sequencer / 8); i == 3 {
				wide = s.putItems(o, 0, update.Always, update.Claim{}, names...)
			}
		}
		if !wide.succeeded {
			s.failf("a write has waited for twice as long as a claim may last")
		}
	})
}

func TestAClaimHoldsRivalsBackForALimitedTime(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		put := func(machine int, condition update.Condition, claim update.Claim) *trade {
			return s.putItems(o, machine, condition, claim, o.items[0])
		}
		await := func(c *trade) { s.awaitDone(callLimit, c, func() bool { return c.succeeded }) }
		s.trade(s.machines[0].proc, o, transfer)

		await(put(0, update.IfVersion, update.Claim{ID: 7, Losses: 3, For: time.Hour}))
		rival := put(1, update.IfAbsent, update.Claim{})
		s.runFor(timing.Sequencer / 3)
		again := put(0, update.IfAbsent, update.Claim{ID: 7, Losses: 4})
		await(again)
		if await(rival); again.made == nil || rival.made != nil {
			s.failf("a rival has beaten the transaction that had the claim")
		}

		s.runFor(timing.Sequencer)
		await(put(0, update.IfAbsent, update.Claim{ID: 8, Losses: 3, For: time.Hour}))
		rival = put(1, update.Always, update.Claim{})
		for losses, end := uint32(4), s.now+2*timing.Sequencer; !rival.succeeded; losses++ {
			if await(put(0, update.IfAbsent, update.Claim{ID: 8 + losses, Losses: losses, For: timing.Sequencer / 2})); s.now > end {
				s.failf("claims that are never used keep a write out")
			}
		}
	})
}

func TestAClaimThatOutlastsAPauseRestsNoLonger(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		s.trade(s.machines[0].proc, o, transfer)
		loser := s.putItems(o, 0, update.IfVersion, update.Claim{ID: 7, Losses: 3, For: timing.Sequencer}, o.items[0])
		s.awaitDone(callLimit, loser, func() bool { return loser.succeeded })
		for _, p := range s.running() {
			p.setClock(p.pace, time.Hour)
			p.run(func() {})
		}
		s.grain = 500 * ms
		s.awaitQuiet()
	})
}
