package register

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// An operation whose nearest quorum is overdue is hedged: it turns to every member, and
// sends its value again. That gets it round a member that has failed. But when members are
// late because they are busy, every operation is overdue, and hedging them all doubles the
// work of servers that were already behind.
//
// So hedges have a budget, and one that proves useful is refunded. A server therefore hedges
// freely around a member that has failed, but seldom when all are slow. None of this bears
// on safety, and it delays a resend by timing.Stall at most.
const (
	// Every operation earns one token, and a hedge costs hedgeCost.
	hedgeCost = 20
	// hedgeBurst covers the hedges that start after a death, before the first is refunded.
	hedgeBurst = 512
)

// HedgeBudget is shared by all of a server's copies. The zero value is a full budget.
// Writes have a budget of their own, as they are the first to be late, and cost most to hedge.
type HedgeBudget struct{ spentOnReads, spentOnWrites int }

// hedging is what one operation has taken from the budget, and why.
type hedging struct {
	freeAt time.Duration // from then on, its resends need no tokens
	paid   int
	late   quorum.Set // the members that it relied on before its first hedge
}

func (r *Replica) spentOn(op *operation) *int {
	if op.write != nil {
		return &r.hedges.spentOnWrites
	}
	return &r.hedges.spentOnReads
}

func (r *Replica) earnHedge(op *operation) {
	now, spent := r.host.Now(), r.spentOn(op)
	*spent = max(*spent-1, 0)
	op.hedging.freeAt = now + min(timing.Stall, (op.deadline-now)/2)
}

// noteUnanswered lets all the server's next operations learn from one whose query is overdue. They can then go
// round a member that has died at once, and need no hedge.
func (r *Replica) noteUnanswered(op *operation) {
	now := r.host.Now()
	if op.queried || now >= op.deadline {
		return
	}
	for _, id := range op.asked {
		if !op.votes.Has(id) {
			r.host.Unanswered(id, now-op.timeout+r.host.Peer(id).RTT)
		}
	}
}

// mayHedge reports whether an overdue operation may resend now, and pays for that.
func (r *Replica) mayHedge(op *operation) bool {
	h, spent, now := &op.hedging, r.spentOn(op), r.host.Now()
	// In these cases waiting is known to be of no use.
	if op.inquiry() != nil || r.mustRestart(op) || h.paid == 0 && slices.ContainsFunc(op.asked, r.failing) {
		h.freeAt = now
	}
	if now >= h.freeAt {
		return true
	}
	if *spent >= hedgeBurst*hedgeCost {
		return false
	}
	if h.paid == 0 {
		h.late = slices.Clone(op.asked)
	}
	*spent, h.paid = *spent+hedgeCost, h.paid+hedgeCost
	return true
}

func (r *Replica) failing(id quorum.ServerID) bool {
	p := r.host.Peer(id)
	return p.Suspect || p.Impaired()
}

// refundHedges is for an operation that has succeeded. Its hedges were useful if this
// copy, or a member that it first relied on, has still not done its part.
func (r *Replica) refundHedges(op *operation) {
	o, tag := op.object, op.highest
	if op.write != nil {
		tag = op.write.tagProposal.Tag
	}
	behind := func(id quorum.ServerID) bool {
		return o.peer(id).holds.Less(tag) || op.write == nil && !op.votes.Has(id)
	}
	if o.held.Less(tag) || slices.ContainsFunc(op.hedging.late, behind) {
		spent := r.spentOn(op)
		*spent = max(*spent-op.hedging.paid, 0)
	}
}
