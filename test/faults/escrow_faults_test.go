package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/examples/backend"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/testutil/speed"
)

// traders are backends that die at random, and finish or undo each other's trades.
type traders struct {
	t    *testing.T
	bags []string

	mu    sync.Mutex
	tried []backend.Trade
	told  map[string]backend.Outcome // by ID
	done  []backend.Trade
}

func (tr *traders) trade(ctx context.Context, db *client.Client) {
	pair := rand.Perm(len(tr.bags))
	trade := sale(fmt.Sprint(rand.Uint64()), tr.bags[pair[0]], fmt.Sprint("gem", rand.IntN(2)), tr.bags[pair[1]], 1+rand.Int64N(3))
	tr.mu.Lock()
	tr.tried = append(tr.tried, trade)
	tr.mu.Unlock()
	outcome, err := backend.Finish(ctx, diesAt(db, rand.IntN(30)), trade)
	tr.note(trade, outcome, err)

	pending, _ := backend.Pending(ctx, db, tr.bags[pair[2]])
	for _, trade := range pending {
		verb := backend.Finish
		if rand.IntN(2) == 0 {
			verb = backend.Undo
		}
		outcome, err := verb(ctx, db, trade)
		tr.note(trade, outcome, err)
	}
}

func (tr *traders) note(trade backend.Trade, outcome backend.Outcome, err error) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	switch was := tr.told[trade.ID]; {
	case errors.Is(err, client.ErrInvalid), err == nil && was != "" && was != outcome:
		tr.t.Errorf("%v was %q, and is %q: %v", trade, was, outcome, err)
	case err == nil && was == "":
		if tr.told[trade.ID] = outcome; outcome == backend.Done {
			tr.done = append(tr.done, trade)
		}
	}
}

func (tr *traders) doneSoFar() []backend.Trade {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return slices.Clone(tr.done)
}

func (tr *traders) awaitProgress() {
	before := len(tr.doneSoFar())
	eventually(tr.t, "more trades", func() error {
		if n := len(tr.doneSoFar()) - before; n < 10 {
			return fmt.Errorf("%d were done", n)
		}
		return nil
	})
}

// audit requires that the trades that are done explain every bag, and include those given.
func (tr *traders) audit(g gameSpace, when string, first bags, including []backend.Trade) (done []backend.Trade) {
	var all sync.WaitGroup
	outcomes, errs := make([]backend.Outcome, len(tr.tried)), make([]error, len(tr.tried))
	for _, bag := range tr.bags {
		all.Go(func() {
			for i, trade := range tr.tried {
				if trade.Seller.Bag == bag {
					ctx, cancel := context.WithTimeout(tr.t.Context(), waitLimit)
					outcomes[i], errs[i] = backend.Undo(ctx, g.game, trade)
					cancel()
				}
			}
		})
	}
	all.Wait()
	must(tr.t, errors.Join(errs...))
	for i, trade := range tr.tried {
		if outcomes[i] == backend.Done {
			if done = append(done, trade); tr.told[trade.ID] == backend.Undone {
				tr.t.Errorf("%s, %v is done, though it was undone", when, trade)
			}
		} else if slices.ContainsFunc(including, func(t backend.Trade) bool { return t.ID == trade.ID }) {
			tr.t.Errorf("%s, %v is no longer done", when, trade)
		}
	}
	g.expectBags(when, first.after(done...))
	return done
}

func TestNoTradeCopiesOrLosesAGood(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1, RTT: nearRegions})
	c.operate(0, "space", "create", "game", "--shards", "3", "--transactions")
	g, first := gameSpace{testCluster: c, game: dial(t, c.Target()).Space("game")}, bags{}
	for i := range 12 {
		first[fmt.Sprint("player", i)] = backend.Goods{"gem0": 1, "gem1": 1, "gold": 6}
	}
	g.deal(first)

	tr := &traders{t: t, bags: first.names(), told: map[string]backend.Outcome{}}
	ctx, cancel := context.WithCancel(t.Context())
	var all sync.WaitGroup
	stop := func() { cancel(); all.Wait() }
	defer stop()
	for _, region := range []string{"a", "b", "c", "a"} {
		db := dial(t, c.Target(), client.WithRegion(region)).Space("game")
		all.Go(func() {
			for ctx.Err() == nil {
				hasty, cancel := context.WithTimeout(ctx, time.Millisecond<<rand.IntN(15)) // so that outcomes are unknown
				tr.trade(hasty, db)
				cancel()
			}
		})
	}
	for _, strike := range []func(*cluster.Server){
		func(s *cluster.Server) { s.Kill(); tr.awaitProgress(); c.boot(s) },
		func(s *cluster.Server) {
			must(t, cluster.Isolate(bounded(t), s))
			tr.awaitProgress()
			must(t, cluster.Heal(bounded(t), c.Running()...))
		},
		func(s *cluster.Server) { c.add("b"); c.retire(s) },
	} {
		tr.awaitProgress()
		strike(c.in("b")[0])
		c.settle()
	}
	before, backup := tr.doneSoFar(), filepath.Join(t.TempDir(), "backup")
	c.operate(0, "backup", backup, "--parallel", "1") // which spreads the bags' moments
	stop()
	done := tr.audit(g, "after the faults", first, tr.done)

	restored := start(t, cluster.Options{Shards: 1})
	restored.operate(0, "restore", backup)
	g = gameSpace{testCluster: restored, game: dial(t, restored.Target()).Space("game")}
	undone, err := backend.Repair(bounded(t), g.game, tr.bags...)
	must(t, err)
	tr.audit(g, "after the restore", first, before)
	t.Logf("%d of %d trades were done, and the repair undid %d", len(done), len(tr.tried), len(undone))
}

// Three backends submit 500 scores a second between them, and every score is a new record.
func TestTheTopTenMissesNoScore(t *testing.T) {
	t.Parallel()
	const scores, players, gap = 1500, 40, 2 * time.Millisecond
	c := start(t, cluster.Options{Shards: 1, RTT: nearRegions})
	var dbs []*client.Client
	for _, region := range []string{"a", "b", "c"} {
		dbs = append(dbs, dial(t, c.Target(), client.WithRegion(region)))
	}
	score := func(i int) backend.Score { return backend.Score{Player: fmt.Sprint(i % players), Points: int64(i)} }
	var all sync.WaitGroup
	var repeats atomic.Int64
	took, began, ctx := make([]time.Duration, scores), time.Now(), bounded(t)
	for i := range scores {
		due := began.Add(time.Duration(i) * gap)
		time.Sleep(time.Until(due))
		all.Go(func() {
			for backend.Submit(ctx, dbs[i%len(dbs)], "top", fmt.Sprint(i%len(dbs)), score(i)) != nil && ctx.Err() == nil {
				repeats.Add(1)
			}
			took[i] = time.Since(due)
		})
	}
	all.Wait()
	must(t, backend.Submit(ctx, dbs[0], "top", fmt.Sprint((scores-1)%len(dbs)), backend.Score{Player: score(scores - 1).Player})) // a leader's bad game

	got, err := backend.Top(ctx, dbs[1], "top")
	must(t, err)
	var want []backend.Score
	for i := range backend.TopSize {
		want = append(want, score(scores-1-i))
	}
	if !slices.Equal(got, want) {
		t.Errorf("the board is %v, not %v", got, want)
	}
	slices.Sort(took)
	t.Logf("a score took %v at the median, and %d were repeated", took[scores/2], repeats.Load())
	speed.AtMost(t, "p99 of a score", took[scores*99/100], 250*time.Millisecond)
}
