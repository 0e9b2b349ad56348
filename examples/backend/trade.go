package backend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/theseus-mem/theseus/client"
)

// Store is the part of a *client.Client that trades use.
type Store interface {
	Transact(ctx context.Context, names []string, change func(map[string]client.Object) ([]client.Step, error)) (client.Committed, error)
	SnapshotPlace(ctx context.Context, place, prefix string) (map[string]client.Object, error)
}

// Goods are counts, by name.
type Goods map[string]int64

// A Side is a bag, named by its tag without the braces, and what it gives. That may be nothing.
type Side struct {
	Bag   string `json:"bag"`
	Gives Goods  `json:"gives,omitempty"`
}

// A Trade has an ID that no other trade of either bag has had, such as one from rand.Text.
type Trade struct {
	ID     string `json:"id"`
	Seller Side   `json:"seller"`
	Buyer  Side   `json:"buyer"`
}

// An Outcome is final, unless a restore takes the bags back.
type Outcome string

const (
	Done   Outcome = "done"   // each bag has the other's goods
	Undone Outcome = "undone" // each has its own: one lacked them, or Undo came first
	held   Outcome = "held"   // no outcome yet
)

// The limits keep each step within one transaction.
const (
	MaxGoods = 25  // on each side
	MaxName  = 200 // bytes of an ID, a bag or a good
)

// Finish does the trade, or what is left of it. After an error, goods may be in escrow: call Finish or Undo again, from any backend.
func Finish(ctx context.Context, db Store, t Trade) (Outcome, error) { return settle(ctx, db, t, Done) }

// Undo calls the trade off, even one that has yet to begin. If it is too late for that, Undo finishes it and returns Done.
func Undo(ctx context.Context, db Store, t Trade) (Outcome, error) { return settle(ctx, db, t, Undone) }

// Pending returns the trades that have a bag's goods in escrow. Finish or undo them when its player arrives, in case a backend has died.
func Pending(ctx context.Context, db Store, bag string) ([]Trade, error) {
	records, err := recordsUnder(ctx, db, bag, escrow)
	trades := make([]Trade, len(records))
	for i, r := range records {
		trades[i] = r.Trade
	}
	return trades, err
}

func settle(ctx context.Context, db Store, t Trade, wish Outcome) (Outcome, error) {
	if err := t.check(); err != nil {
		return "", fmt.Errorf("%w: %w", client.ErrInvalid, err)
	}
	// Once a bag has a record, the first two steps only report it.
	begin := func(gives Goods, then Outcome) func(state) Outcome {
		return func(s state) Outcome {
			switch {
			case s.Outcome != "":
				return s.Outcome
			case wish == Done && s.has.covers(gives):
				return then
			}
			return Undone
		}
	}
	outcome, err := step(ctx, db, t, t.Seller.Bag, begin(t.Seller.Gives, held))
	if outcome != held {
		return outcome, err
	}
	decision, err := step(ctx, db, t, t.Buyer.Bag, begin(t.Buyer.Gives, Done))
	if errors.Is(err, errOtherTrade) { // so the buyer can never take this one
		decision = Undone
	} else if err != nil {
		return "", err
	}
	return step(ctx, db, t, t.Seller.Bag, func(s state) Outcome {
		if s.Outcome == held {
			return decision
		}
		return s.Outcome
	})
}

func (t Trade) check() error {
	if err := errors.Join(checkName(t.ID), t.Seller.check(), t.Buyer.check()); err != nil {
		return err
	}
	if t.Seller.Bag == t.Buyer.Bag {
		return errors.New("a trade needs two bags")
	}
	for good := range t.Seller.Gives {
		if t.Buyer.Gives[good] != 0 {
			return fmt.Errorf("both sides give %q", good)
		}
	}
	return nil
}

func (s Side) check() error {
	if len(s.Gives) > MaxGoods {
		return fmt.Errorf("a side gives at most %d goods, not %d", MaxGoods, len(s.Gives))
	}
	for good, n := range s.Gives {
		if err := checkName(good); err != nil {
			return err
		}
		if n <= 0 {
			return fmt.Errorf("the count of %q must be positive, not %d", good, n)
		}
	}
	return checkName(s.Bag)
}

func checkName(name string) error {
	if name == "" || len(name) > MaxName || !utf8.ValidString(name) || strings.ContainsAny(name, "{}") {
		return fmt.Errorf("a name is 1 to %d bytes of UTF-8 without braces, not %.80q", MaxName, name)
	}
	return nil
}

// sides returns the bag's side first.
func (t Trade) sides(bag string) (own, other Side) {
	if bag == t.Seller.Bag {
		return t.Seller, t.Buyer
	}
	return t.Buyer, t.Seller
}

func (t Trade) equal(u Trade) bool {
	same := func(a, b Side) bool { return a.Bag == b.Bag && maps.Equal(a.Gives, b.Gives) }
	return t.ID == u.ID && same(t.Seller, u.Seller) && same(t.Buyer, u.Buyer)
}

func (g Goods) names() []string { return slices.Sorted(maps.Keys(g)) }

func (g Goods) covers(wanted Goods) bool {
	return !slices.ContainsFunc(wanted.names(), func(good string) bool { return g[good] < wanted[good] })
}
