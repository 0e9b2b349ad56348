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

// The survivor has stored two transfers, but its proposal has only the first, as if the second had come from reads.
// That proposal says that an account has 10, and the copy says 20. The operator lets the place go on.
func TestAnOutdatedProposalHidesNoStoredVersion(t *testing.T) {
	read := node.Request{Op: node.Read}
	for name, calls := range map[string][]node.Request{
		"reads":  {read, read, read},
		"an add": {{Op: node.Update, Update: &update.Update{Action: update.Add}}, read},
	} {
		t.Run(name, func(t *testing.T) {
			playBank(t, plain, func(s scene, o *place) {
				survivor, record := s.machines[1], update.PlaceProposals+o.prefix
				s.moveGold(o, 0, 1)
				s.runFor(20 * ms)
				outdated := survivor.disk.others[record]
				s.require(len(o.proposed[outdated.Tag].commits) == 1, "the proposal lacks the transfer")
				s.moveGold(o, 2, 1)
				s.runFor(20 * ms)
				s.stop(survivor)
				survivor.disk.others[record] = outdated

				lost := s.destroyAllBut(o, survivor)
				p := survivor.proc
				s.recover(p, lost)
				holds := p.node.Status().DamagedObjects(2)
				s.require(len(holds) == 1, "the place is not held back")
				p.run(func() { p.node.Operator().ReleasePlace(holds[0].Name, holds[0].Tag, func(node.Reply) {}) })
				s.runFor(time.Second)
				for i, call := range calls {
					call.Name = space.Qualify("bank", o.accounts[1])
					r := s.ask(p, call)
					s.require(r.Status == register.OK, "a call fails")
					s.require(string(r.Version.Value.Data) == "20", fmt.Sprintf("call %d finds %s, not 20", i, r.Version.Value.Data))
				}
			})
		})
	}
}

// The same, but the transaction that the proposal lacks has deleted the account. Tombstones are collected while the place is held back.
func TestAnOutdatedProposalBringsNoDeletedObjectBack(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		survivor, record, account := s.machines[1], update.PlaceProposals+o.prefix, o.accounts[1]
		s.moveGold(o, 0, 1)
		s.runFor(20 * ms)
		outdated := survivor.disk.others[record]
		c := s.newTrade(o, swapItems)
		c.steps = []update.Step{{Name: account, Update: update.Update{Action: update.Delete}}, {Name: o.items[0], Update: update.Update{Action: update.Put, Value: counterValue(1)}}}
		c.req.Update = update.NewTransaction(c.steps)
		c.req.Value = c.req.Update.Value
		s.tradeAt(s.machines[0].proc, c, callLimit)
		s.awaitDone(callLimit, c, func() bool { return c.succeeded })
		s.runFor(20 * ms)
		s.stop(survivor)
		survivor.disk.others[record] = outdated

		lost := s.destroyAllBut(o, survivor)
		p := survivor.proc
		s.recover(p, lost)
		holds := p.node.Status().DamagedObjects(2)
		s.require(len(holds) == 1 && survivor.disk.others[account].Value.Deleted, "the place is not held back with its tombstone")
		s.runFor(time.Minute)
		p.run(func() { p.node.Operator().ReleasePlace(holds[0].Name, holds[0].Tag, func(node.Reply) {}) })
		for range 3 {
			s.runFor(time.Second)
			r := s.ask(p, node.Request{Op: node.Read, Name: space.Qualify("bank", account)})
			s.require(r.Status == register.OK && len(r.Version.Value.Data) == 0, "the account is back")
		}
		s.awaitDone(5*time.Minute, "the tombstone's collection", func() bool { return survivor.disk.others[account].Tag.IsZero() })
	})
}
