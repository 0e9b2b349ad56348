package backend

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/theseus-mem/theseus/client"
)

// The parts of a bag.
const goods, trades, escrow, turn = "goods/", "trades/", "escrow/", "turn"

func in(bag, name string) string { return "{" + bag + "}/" + name }

var errOtherTrade = fmt.Errorf("%w: another trade has that ID", client.ErrInvalid)

// A record is what one bag knows of a trade.
type record struct {
	Trade   Trade   `json:"trade"`
	Outcome Outcome `json:"outcome"` // empty if the bag has no record
	First   int64   `json:"first"`   // the bag's turn when it wrote the record first,
	Last    int64   `json:"last"`    // and last
}

// state is a bag's record of a trade, and its counts of that trade's goods.
type state struct {
	record
	has  Goods
	turn int64
}

// effect is what a trade has added to a bag whose record has this outcome.
func (t Trade) effect(bag string, o Outcome) Goods {
	own, other := t.sides(bag)
	sum := Goods{}
	if o == Done {
		maps.Copy(sum, other.Gives)
	}
	if o == Done || o == held {
		for good, n := range own.Gives {
			sum[good] = -n
		}
	}
	return sum
}

// step is the only writer of bags. In one transaction, it gives the record the outcome that next returns, and moves the goods to match.
func step(ctx context.Context, db Store, t Trade, bag string, next func(state) Outcome) (outcome Outcome, err error) {
	traded := slices.Concat(t.Seller.Gives.names(), t.Buyer.Gives.names())
	names := []string{in(bag, trades+t.ID), in(bag, turn)}
	for _, good := range traded {
		names = append(names, in(bag, goods+good))
	}
	_, err = db.Transact(ctx, names, func(now map[string]client.Object) ([]client.Step, error) {
		s, err := stateOf(now, t, bag, traded)
		if err != nil {
			return nil, err
		}
		if outcome = next(s); outcome == s.Outcome {
			return nil, nil
		}
		return s.become(bag, outcome, traded)
	})
	if err != nil {
		return "", err
	}
	return outcome, nil
}

func stateOf(now map[string]client.Object, t Trade, bag string, traded []string) (s state, err error) {
	if s.turn, err = count(now, in(bag, turn)); err != nil {
		return s, err
	}
	s.record = record{Trade: t, First: s.turn}
	if name := in(bag, trades+t.ID); len(now[name].Version) > 0 {
		if s.record, err = decode(name, now[name]); err != nil {
			return s, err
		}
		if !s.Trade.equal(t) {
			return s, errOtherTrade
		}
	}
	s.has = Goods{}
	for _, good := range traded {
		if s.has[good], err = count(now, in(bag, goods+good)); err != nil {
			return s, err
		}
	}
	return s, nil
}

func (s state) become(bag string, outcome Outcome, traded []string) ([]client.Step, error) {
	t := s.Trade
	text, err := json.Marshal(record{t, outcome, s.First, s.turn})
	steps := []client.Step{client.Put(in(bag, trades+t.ID), text), client.Add(in(bag, turn), 1)}
	if outcome == held {
		steps = append(steps, client.Put(in(bag, escrow+t.ID), text))
	} else if s.Outcome == held {
		steps = append(steps, client.Delete(in(bag, escrow+t.ID)))
	}
	before, after := t.effect(bag, s.Outcome), t.effect(bag, outcome)
	for _, good := range traded {
		switch name, delta := in(bag, goods+good), after[good]-before[good]; {
		case delta == 0:
		case delta == -s.has[good]:
			steps = append(steps, client.Delete(name))
		default:
			steps = append(steps, client.Add(name, delta))
		}
	}
	return steps, err
}

func count(now map[string]client.Object, name string) (int64, error) {
	o, found := now[name]
	if !found {
		return 0, nil
	}
	n, err := strconv.ParseInt(string(o.Value), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%w: %s is no counter", client.ErrInvalid, name)
	}
	return n, nil
}

func decode(name string, o client.Object) (r record, err error) {
	if json.Unmarshal(o.Value, &r) != nil || r.Trade.check() != nil || !slices.Contains([]Outcome{held, Done, Undone}, r.Outcome) {
		return r, fmt.Errorf("%w: %s is no record of a trade", client.ErrInvalid, name)
	}
	return r, nil
}

// recordsUnder returns the records in a part of a bag, newest first.
func recordsUnder(ctx context.Context, db Store, bag, part string) ([]*record, error) {
	if err := checkName(bag); err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrInvalid, err)
	}
	objects, err := db.SnapshotPlace(ctx, in(bag, ""), in(bag, part))
	if err != nil {
		return nil, err
	}
	records := make([]*record, 0, len(objects))
	for name, o := range objects {
		r, err := decode(name, o)
		if err != nil {
			return nil, err
		}
		records = append(records, &r)
	}
	slices.SortFunc(records, func(a, b *record) int { return cmp.Compare(b.First, a.First) })
	return records, nil
}
