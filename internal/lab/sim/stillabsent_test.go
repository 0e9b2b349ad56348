package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// Failing checks keep the place awake, with no commit to raise its revision, until the tombstone has been collected.
func TestANameThatCameAndWentIsNotStillAbsent(t *testing.T) {
	playBank(t, plain, func(s scene, o *place) {
		at, item := s.machines[0].proc, o.items[0]
		commit := func(first update.Step) bool {
			c := s.newTrade(o, transfer)
			c.steps = append([]update.Step{first}, c.steps...)
			c.req.Update = update.NewTransaction(c.steps)
			c.req.Value = c.req.Update.Value
			s.tradeAt(at, c, callLimit)
			s.awaitDone(callLimit, c, func() bool { return c.succeeded })
			return c.made != nil
		}
		check := func(name string, condition update.Condition) update.Step {
			return update.Step{Name: name, Update: update.Update{Action: update.Check, Condition: condition, Version: register.Tag{Time: o.passed}}}
		}
		watch := func() update.Step {
			s.trade(at, o, audit)
			return check(item, update.IfStillAbsent)
		}
		s.trade(at, o, transfer)
		before := watch()
		commit(update.Step{Name: item, Update: update.Update{Action: update.Put, Value: counterValue(1)}})
		commit(update.Step{Name: item, Update: update.Update{Action: update.Delete}})
		s.runFor(100 * ms)
		next := newPlace("{next}", o.shard) // whose later tombstone takes the floor above this place's revision
		for _, name := range next.names() {
			s.spaces.spaceOf[name] = "bank"
		}
		s.places, next.items = append(s.places, next), []string{next.items[0], next.items[0]}
		s.trade(at, next, deleteItem)
		s.runFor(100 * ms)
		for end := s.now + 10*time.Minute; !at.disk.others[next.items[0]].Tag.IsZero(); s.runFor(100 * ms) {
			if commit(check(o.accounts[0], update.IfVersion)) || s.now > end {
				s.failf("the tombstone was not collected while the place had only failures")
			}
		}
		if commit(before) {
			s.failf("a check overlooks a put and a delete")
		}
		if !commit(watch()) {
			s.failf("a check fails again after a new snapshot")
		}
	})
}
