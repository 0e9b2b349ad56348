package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/examples/backend"
)

// These tests run one backend at a time on a calm cluster, so each takes the same course in every run.

var errDied = errors.New("the backend has died")

// stoppable calls at before each transaction, between its snapshot and its commit, and after it. An error from at ends the call there.
type stoppable struct {
	*client.Client
	at func() error
}

func (s stoppable) Transact(ctx context.Context, names []string, change func(map[string]client.Object) ([]client.Step, error)) (client.Committed, error) {
	if err := s.at(); err != nil {
		return client.Committed{}, err
	}
	done, err := s.Client.Transact(ctx, names, func(now map[string]client.Object) ([]client.Step, error) {
		steps, err := change(now)
		return steps, errors.Join(err, s.at())
	})
	return done, errors.Join(err, s.at())
}

// stopsAt calls then at the backend's nth stop, from 0.
func stopsAt(db *client.Client, n int, then func() error) stoppable {
	return stoppable{db, func() error {
		if n--; n == -1 {
			return then()
		}
		return nil
	}}
}

func diesAt(db *client.Client, n int) stoppable {
	return stopsAt(db, n, func() error { return errDied })
}

// bags are each player's goods.
type bags map[string]backend.Goods

func (b bags) names() []string { return slices.Sorted(maps.Keys(b)) }

// after is the model: the bags after these trades, each whole.
func (b bags) after(trades ...backend.Trade) bags {
	next := bags{}
	for name, goods := range b {
		next[name] = maps.Clone(goods)
	}
	move := func(from, to backend.Side) {
		for good, n := range from.Gives {
			next[from.Bag][good] -= n
			next[to.Bag][good] += n
		}
	}
	for _, t := range trades {
		move(t.Seller, t.Buyer)
		move(t.Buyer, t.Seller)
	}
	for _, goods := range next {
		maps.DeleteFunc(goods, func(_ string, n int64) bool { return n == 0 })
	}
	return next
}

func (g gameSpace) bag(name string) map[string]client.Object {
	g.t.Helper()
	objects, err := g.game.SnapshotPlace(bounded(g.t), "{"+name+"}", "")
	must(g.t, err)
	return objects
}

// putBack makes a bag exactly as given.
func (g gameSpace) putBack(name string, objects map[string]client.Object) {
	g.t.Helper()
	steps := []client.Step{client.Delete("{" + name + "}/turn")}
	for old := range g.bag(name) {
		steps = append(steps, client.Delete(old))
	}
	for name, o := range objects {
		steps = append(steps, client.Put(name, o.Value))
	}
	g.commit(steps...)
}

func (g gameSpace) deal(b bags) {
	g.t.Helper()
	for name, goods := range b {
		objects := map[string]client.Object{}
		for good, n := range goods {
			objects["{"+name+"}/goods/"+good] = client.Object{Value: fmt.Append(nil, n)}
		}
		g.putBack(name, objects)
	}
}

// expectBags also requires that nothing is in escrow, and that no count is negative.
func (g gameSpace) expectBags(when string, want bags) {
	g.t.Helper()
	for name := range want {
		got := backend.Goods{}
		for object, o := range g.bag(name) {
			if _, good, ok := strings.Cut(object, "}/goods/"); ok {
				got[good] = amountOf(o)
			}
			if strings.Contains(object, "}/escrow/") || amountOf(o) < 0 {
				g.t.Fatalf("%s, %s is %s", when, object, o.Value)
			}
		}
		if !maps.Equal(got, want[name]) {
			g.t.Fatalf("%s, %s has %v, not %v", when, name, got, want[name])
		}
	}
}

// doneOf ends each of the trades, and returns those that are done.
func (g gameSpace) doneOf(trades ...backend.Trade) (done []backend.Trade) {
	g.t.Helper()
	for _, trade := range trades {
		outcome, err := backend.Undo(bounded(g.t), g.game, trade)
		if must(g.t, err); outcome == backend.Done {
			done = append(done, trade)
		}
	}
	return done
}

func sale(id, seller, good, buyer string, gold int64) backend.Trade {
	return backend.Trade{ID: id, Seller: backend.Side{Bag: seller, Gives: backend.Goods{good: 1}}, Buyer: backend.Side{Bag: buyer, Gives: backend.Goods{"gold": gold}}}
}

// One backend stops at each point, which is also how a commit of unknown outcome lands late. A rival runs to each point and dies. Then the first goes on.
func TestATradeSurvivesRivalsAtEveryStep(t *testing.T) {
	t.Parallel()
	const points = 9
	g, trade := startGameSpace(t), sale("1", "ada", "sword", "bo", 5)
	first := bags{"ada": {"sword": 2}, "bo": {"gold": 10}} // enough to do it twice
	verbs := []func(context.Context, backend.Store, backend.Trade) (backend.Outcome, error){backend.Finish, backend.Undo}
	for n := range 2 * points * (points + 1) {
		verb, stop, death := n%2, n/2%points, n/2/points
		when := fmt.Sprintf("with a stop at %d, and a rival of kind %d that dies at %d", stop, verb, death)
		g.deal(first)
		var rivals backend.Outcome
		outcome, err := backend.Finish(bounded(t), stopsAt(g.game, stop, func() (err error) {
			if rivals, err = verbs[verb](bounded(t), diesAt(g.game, death), trade); errors.Is(err, errDied) {
				return nil
			}
			return err
		}), trade)
		must(t, err)
		want := first
		if outcome == backend.Done {
			want = first.after(trade)
		}
		mustBeDone, mustBeUndone := verb == 0 || stop >= 5, verb == 1 && stop < 5 && death == points // the buyer's commit is before point 5
		if rivals != "" && rivals != outcome || mustBeDone && outcome != backend.Done || mustBeUndone && outcome != backend.Undone {
			t.Fatalf("%s, the trade is %q, and %q for the rival", when, outcome, rivals)
		}
		g.expectBags(when, want)
	}

	for death := range points {
		g.deal(first)
		if _, err := backend.Finish(bounded(t), diesAt(g.game, death), trade); !errors.Is(err, errDied) {
			t.Fatalf("at point %d: %v", death, err)
		}
		pending, err := backend.Pending(bounded(t), g.game, "ada")
		must(t, err)
		g.doneOf(pending...)
		want := first
		if death >= 5 {
			want = first.after(trade)
		}
		g.expectBags(fmt.Sprint("after a death at ", death), want)
	}
}

func TestATradeThatCannotBeDoneChangesNothing(t *testing.T) {
	t.Parallel()
	g, first := startGameSpace(t), bags{"ada": {"sword": 1}, "bo": {"gold": 10}, "cy": {"hat": 1}}
	g.deal(first)
	for _, trade := range []backend.Trade{sale("1", "ada", "axe", "bo", 5), sale("2", "ada", "sword", "bo", 11), sale("2", "cy", "hat", "bo", 1)} {
		if outcome, err := backend.Finish(bounded(t), g.game, trade); outcome != backend.Undone {
			t.Errorf("%v is %q: %v", trade, outcome, err)
		}
	}
	largest := backend.Trade{ID: "3", Seller: backend.Side{Bag: "di", Gives: backend.Goods{}}, Buyer: backend.Side{Bag: "ed", Gives: backend.Goods{}}}
	for i := range backend.MaxGoods {
		largest.Seller.Gives[fmt.Sprintf("s%0*d", backend.MaxName-1, i)], largest.Buyer.Gives[fmt.Sprintf("b%0*d", backend.MaxName-1, i)] = 1, 1
	}
	rich := bags{"di": largest.Seller.Gives, "ed": largest.Buyer.Gives}
	g.deal(rich)
	_, err := backend.Finish(bounded(t), g.game, largest)
	must(t, err)
	g.expectBags("after the largest trade", rich.after(largest))

	largest.ID, largest.Seller.Gives["one more"] = "4", 1
	for _, trade := range []backend.Trade{
		largest, sale("1", "ada", "sword", "bo", 5), sale("", "ada", "sword", "bo", 5), sale("4", "ada", "sword", "ada", 5), sale("4", "ada", "sword", "bo", -5),
		sale("4", "ada", "gold", "bo", 5), sale("4", "ada", "sword", "bo}x", 5), sale("4", "ada", "\xff", "bo", 5),
	} {
		if _, err := backend.Finish(bounded(t), g.game, trade); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%v: %v", trade, err)
		}
	}
	g.expectBags("at the end", first)
}

// history does the trades, and returns each state that each bag has had, with the number of trades that had ended before the bag left it.
func (g gameSpace) history(first bags, trades []backend.Trade) (states map[string][]map[string]client.Object, ended map[string][]int) {
	g.deal(first)
	states, ended = map[string][]map[string]client.Object{}, map[string][]int{}
	for i, trade := range trades {
		outcome, err := backend.Finish(bounded(g.t), stoppable{g.game, func() error {
			for name := range first {
				now, turn := g.bag(name), "{"+name+"}/turn"
				if int(amountOf(now[turn])) == len(states[name]) {
					states[name], ended[name] = append(states[name], now), append(ended[name], 0)
				}
				ended[name][len(ended[name])-1] = i
			}
			return nil
		}}, trade)
		if outcome != backend.Done {
			g.t.Fatalf("%v is %q: %v", trade, outcome, err)
		}
	}
	for _, e := range ended {
		e[len(e)-1] = len(trades)
	}
	return states, ended
}

// A sword goes round three bags, and each is restored to each state that it has had. The first repair dies, at another point each time.
func TestRepairMendsEveryMixOfMoments(t *testing.T) {
	t.Parallel()
	g, first := startGameSpace(t), bags{"ada": {"sword": 1}, "bo": {"gold": 5}, "cy": {"gold": 7}, "di": {"sword": 1}}
	trades := []backend.Trade{sale("1", "ada", "sword", "bo", 5), sale("2", "bo", "sword", "cy", 7), sale("3", "di", "sword", "bo", 2), sale("4", "cy", "sword", "ada", 4)}
	states, ended := g.history(first, trades)
	mixes := 1
	for _, s := range states {
		mixes *= len(s)
	}
	for mix := range mixes {
		when, digits, before := "with states", mix, len(trades)
		for _, name := range first.names() {
			i := digits % len(states[name])
			g.putBack(name, states[name][i])
			when, digits, before = fmt.Sprint(when, " ", i), digits/len(states[name]), min(before, ended[name][i])
		}
		order := first.names()
		if mix%2 == 1 {
			slices.Reverse(order)
		}
		_, err := backend.Repair(bounded(t), diesAt(g.game, mix%31), order...)
		if errors.Is(err, errDied) {
			_, err = backend.Repair(bounded(t), g.game, order...)
		}
		must(t, err)
		done := g.doneOf(trades...)
		if g.expectBags(when, first.after(done...)); len(done) < before || before > 0 && done[before-1].ID != trades[before-1].ID {
			t.Fatalf("%s, the first %d trades were before the backup, and these are done: %v", when, before, done)
		}
	}
}

func TestRepairLeavesADebtForWhatWasSpent(t *testing.T) {
	t.Parallel()
	g, first := startGameSpace(t), bags{"ada": {"potion": 1}, "bo": {"gold": 5}}
	states, _ := g.history(first, []backend.Trade{sale("1", "ada", "potion", "bo", 5)})
	g.commit(client.Add("{bo}/goods/potion", -1, client.Min(0)))
	g.putBack("ada", states["ada"][0])
	undone, err := backend.Repair(bounded(t), g.game, "ada", "bo")
	if bo := g.bag("bo"); err != nil || len(undone) != 1 || amountOf(bo["{bo}/goods/potion"]) != -1 || amountOf(bo["{bo}/goods/gold"]) != 5 {
		t.Errorf("it undid %v, and left %v: %v", undone, bo, err)
	}
}
