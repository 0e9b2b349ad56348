package backend

import (
	"context"
	"errors"
	"maps"
	"slices"
)

// Repair undoes the trades of which a restore has left only one side, and returns them. It settles pending trades too.
//
// Stop every backend before the restore, and start them when Repair has succeeded. Give it every player's bag, even if only
// one was put back, since that one has forgotten its later partners. After an error, run it again. It reads a record for each side of each trade.
func Repair(ctx context.Context, db Store, bags ...string) (undone []Trade, err error) {
	r := repair{db: db, queue: slices.Clone(bags), checked: map[string]bool{}, seen: map[tradeKey]bool{}}
	for len(r.queue) > 0 && err == nil {
		bag := r.queue[0]
		r.queue = r.queue[1:]
		err = r.bag(ctx, bag)
		r.checked[bag] = true
	}
	return r.undone, err
}

type repair struct {
	db      Store
	queue   []string        // of bags
	checked map[string]bool // bags in which a trade can be alone only because this repair has undone it
	undone  []Trade
	seen    map[tradeKey]bool // those
}

type tradeKey struct{ id, seller, buyer string }

func (t Trade) key() tradeKey { return tradeKey{t.ID, t.Seller.Bag, t.Buyer.Bag} }

func (r *repair) bag(ctx context.Context, bag string) error {
	pending, err := Pending(ctx, r.db, bag)
	if err != nil {
		return err
	}
	for _, t := range pending {
		if _, err := Undo(ctx, r.db, t); err != nil {
			return err
		}
	}
	records, err := recordsUnder(ctx, r.db, bag, trades)
	if err != nil {
		return err
	}
	for _, own := range records {
		if own.Outcome != Done || r.checked[bag] && !r.seen[own.Trade.key()] {
			continue
		}
		_, other := own.Trade.sides(bag)
		theirs, err := step(ctx, r.db, own.Trade, other.Bag, func(s state) Outcome { return s.Outcome })
		if errors.Is(err, errOtherTrade) || err == nil && theirs != Done && theirs != held {
			err = r.takeBack(ctx, bag, own, records)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// takeBack undoes the bag's side of a trade. First it takes back the later trades that would have failed without it.
// Their other sides are then alone, and are undone in turn.
func (r *repair) takeBack(ctx context.Context, bag string, own *record, all []*record) error {
	t := own.Trade
	_, other := t.sides(bag)
	for own.Outcome == Done {
		var first *record
		outcome, err := step(ctx, r.db, t, bag, func(s state) Outcome {
			for _, good := range other.Gives.names() {
				if first = firstToFail(bag, good, s.has[good]-other.Gives[good], own.Last, all); first != nil {
					return s.Outcome
				}
			}
			return Undone
		})
		if err == nil && outcome == Done {
			err = r.takeBack(ctx, bag, first, all)
		}
		if err != nil {
			return err
		}
		own.Outcome = outcome
	}
	if !r.seen[t.key()] {
		r.seen[t.key()], r.undone = true, append(r.undone, t)
		if !slices.Contains(r.queue, other.Bag) {
			r.queue = append(r.queue, other.Bag)
		}
	}
	return nil
}

// firstToFail works back from a bag's last count of a good, and returns the first trade after a turn that left it negative.
func firstToFail(bag, good string, count, after int64, all []*record) (first *record) {
	moves := map[int64]*record{} // by turn
	for _, r := range all {
		switch own, other := r.Trade.sides(bag); {
		case r.Outcome != Done:
		case r.First > after && own.Gives[good] > 0:
			moves[r.First] = r
		case r.Last > after && other.Gives[good] > 0:
			moves[r.Last] = r
		}
	}
	for _, turn := range slices.Backward(slices.Sorted(maps.Keys(moves))) {
		delta := moves[turn].Trade.effect(bag, Done)[good]
		if delta < 0 && count < 0 {
			first = moves[turn]
		}
		count -= delta
	}
	return first
}
