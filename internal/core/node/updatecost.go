package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// updateCost is the bytes of the values that an update involves, by one copy's index or by what a sequencer has found.
// They may be far more than it brings.
type updateCost struct {
	stored int // if it is applied. A change of expiry stores the object's value again
	read   int // by its sequencer, which answers a failure with a copy of one of them
}

func (s *shard) costOf(name string, u *update.Update) updateCost {
	size := func(name string) int { return s.Copy().Entry(name).Size }
	cost, storesAgain := updateCost{stored: len(u.Value.Data)}, u.Action == update.SetExpiry
	if s.Sequenced() {
		steps := u.Steps(name)
		cost.read = update.BytesRead(steps, size)
		steps = slices.DeleteFunc(steps, func(s update.Step) bool { return s.Action != update.SetExpiry })
		cost.stored, storesAgain = cost.stored+update.BytesRead(steps, size), len(steps) > 0
	} else if cost.read = size(name); storesAgain {
		cost.stored = cost.read
	}
	unseen := max(0, u.Meets-cost.read)
	if cost.read += unseen; storesAgain {
		cost.stored += unseen
	}
	return cost
}

// billed is what the update's sender pays for. That leaves out as much as a sequencer keeps in memory, and needn't read again.
func (c *coordinator) billed(cost updateCost) int {
	return cost.stored + max(0, cost.read-c.limits.Place.CacheBytes)
}

// claimToRead counts no more than a whole share, so that one request can't keep other payers waiting.
func (r *Request) claimToRead(bytes int) claim {
	if r.Sum == 0 {
		return claim{bytes: bytes}
	}
	return claim{min(bytes, maxPayerReadBytes), payer(r.Sum)}
}

// runUpdate starts an update once both budgets have room for it. After a wait it passes through run again.
func (c *coordinator) runUpdate(s *shard, req *Request, began time.Duration, to requester) {
	id, deadline, cost := req.ID, began+req.Timeout, s.costOf(req.Name, req.Update)
	take := func(budget *valueBudget, claim claim) (*charge, bool) {
		charged, ok := budget.take(claim)
		if !ok {
			kept := req.clone()
			budget.wait(claim, len(req.Update.Value.Data), deadline, func() { c.run(s, kept, began, to) }, func(refusal Reply) {
				refusal.ID = id
				to.receiveReply(refusal)
			})
		}
		return charged, ok
	}
	reading, ok := take(c.reads, req.claimToRead(cost.read))
	if !ok {
		return
	}
	storing, ok := take(c.updates, claim{cost.stored, payer(req.Sum)})
	if !ok {
		c.reads.release(reading)
		return
	}
	u := *req.Update
	if u.Unstamped = req.unstamped; req.Sum != 0 {
		u.Meets = max(cost.read, 1)
	}
	s.Copy().Updates.Update(req.Name, &u, deadline, func(res update.Result) {
		c.reads.release(reading)
		c.updates.release(storing)
		if res.Verdict == update.Outgrown {
			to.receiveReply(Reply{ID: id, Result: register.Result{Status: res.Status}, Verdict: res.Verdict, Size: int(res.Version.Tag.Time)})
			return
		}
		to.receiveReply(Reply{ID: id, Result: res.Result, Verdict: res.Verdict, Size: c.billed(cost)})
	})
}
