package turns

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// otherSpace has the objects of odd number, in the seeds that make it.
const otherSpace = "other"

// ledger is two counters of one place. Each transaction adds 1 to both, so any snapshot finds them equal.
type ledger struct {
	acknowledged int64   // the highest total that any client has been told
	possible     int64   // transactions that have begun, less those that were refused
	totals       []int64 // that transactions were told
}

func (w *world) createSpace() {
	made, first := false, w.machines[0].server
	first.event(func() {
		first.node.Operator().CreateSpace(space.Space{Name: otherSpace, Shards: w.Shards, Transactions: w.Transactions}, "", time.Minute, func(err error) {
			if made = true; err != nil {
				w.failf("making a space: %w", err)
			}
		})
	})
	w.await("a space to be made", func() bool { return made })
}

func ledgerRequest(op, step api.Op, delta int64) api.Request {
	return api.Transaction(op, []api.Step{
		{Op: step, Name: space.Qualify(otherSpace, "{ledger}a"), Delta: delta}, {Op: step, Name: space.Qualify(otherSpace, "{ledger}b"), Delta: delta},
	})
}

// trade commits or takes a snapshot, again and again while the storm lasts.
func (w *world) trade() {
	if !w.stormy {
		return
	}
	w.after(5*ms+w.spell(300*ms), w.trade)
	switch running := w.running(); {
	case len(running) == 0:
	case w.chance(500):
		w.commit(oneOf(w, running...))
	default:
		w.snapshot(oneOf(w, running...), func(bool) {})
	}
}

func (w *world) commit(s *server) {
	least := w.acknowledged + 1
	w.possible++
	s.engine.Do(ledgerRequest(api.Commit, api.Add, 1), func(r api.Result) {
		switch {
		case errors.Is(r.Err, api.ErrUnavailable):
			w.possible--
		case errors.Is(r.Err, api.ErrUnknown):
		case r.Err != nil || len(r.Receipt.Totals) != 2 || slices.Contains(w.totals, r.Receipt.Totals[0]):
			w.failf("a transaction at %v ends with %v and %+v", s, r.Err, r.Receipt)
		default:
			w.mark("commit ok")
			w.totals = append(w.totals, r.Receipt.Totals[0])
			w.checkLedger(least, r.Receipt.Totals[0], r.Receipt.Totals[1])
		}
	})
}

func (w *world) snapshot(s *server, then func(ok bool)) {
	least := w.acknowledged
	s.engine.Do(ledgerRequest(api.Snapshot, api.Get, 0), func(r api.Result) {
		if then(r.Err == nil); errors.Is(r.Err, api.ErrUnavailable) {
			return
		} else if r.Err != nil {
			w.failf("a snapshot at %v fails: %w", s, r.Err)
		}
		var totals [2]int64
		for i, o := range r.Receipt.Objects {
			totals[i], _ = strconv.ParseInt(string(o.Value), 10, 64) // an absent counter is zero
		}
		w.mark("snapshot ok")
		w.checkLedger(least, totals[0], totals[1])
	})
}

func (w *world) checkLedger(least, a, b int64) {
	if a != b || a < least || a > w.possible {
		w.failf("the ledger has %d and %d, which should be one number from %d to %d", a, b, least, w.possible)
	}
	w.acknowledged = max(w.acknowledged, a)
}
