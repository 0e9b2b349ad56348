package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

func (c testCluster) createBank() {
	c.t.Helper()
	c.operate(0, "space", "create", "bank", "--shards", "1", "--transactions")
}

// The bank is one place, whose names have no common prefix. Its accounts add up to zero. Each transfer is
// also an entry in its log, so the log explains every balance.
const (
	bankAccounts = 12
	bankCounter  = "log/{b}"
	bankEntries  = "log/{b}/"
)

func account(i int) string { return fmt.Sprint("gold/{b}/", i) }

func amountOf(o client.Object) int64 {
	n, _ := strconv.ParseInt(string(o.Value), 10, 64)
	return n
}

type bank struct {
	t    *testing.T
	stop func()

	mu       sync.Mutex
	outcomes map[string]transferOutcome // by entry
	acked    int
	trades   []history.Transaction
	began    time.Time
	watched  int // batches
}

type transferOutcome struct {
	number int64 // in the log, if it was acknowledged
	err    error
}

func startBank(c testCluster) *bank {
	ctx, cancel := context.WithCancel(c.t.Context())
	var all sync.WaitGroup
	b := &bank{t: c.t, began: time.Now(), outcomes: map[string]transferOutcome{}, stop: func() { cancel(); all.Wait() }}
	for _, region := range []string{"a", "b", "c"} {
		for _, job := range []func(context.Context, *client.Client){b.transfer, b.transfer, b.audit, b.watch, b.trade} {
			db, err := client.Dial(bounded(c.t), c.Target(), client.WithRegion(region))
			must(c.t, err)
			all.Go(func() {
				defer db.Close()
				for ctx.Err() == nil {
					job(ctx, db.Space("bank"))
				}
			})
		}
	}
	c.t.Cleanup(b.stop)
	return b
}

// transfer moves gold by two adds, or else by reading the accounts and writing them back.
func (b *bank) transfer(ctx context.Context, db *client.Client) {
	pair, amount := rand.Perm(bankAccounts), 1+rand.Int64N(100)
	from, to, entry := account(pair[0]), account(pair[1]), fmt.Sprint(pair[0], pair[1], amount, rand.Uint64())
	note := client.Append(bankCounter, bankEntries, []byte(entry), 0)
	var done client.Committed
	var err error
	if amount%2 == 0 {
		done, err = db.Commit(ctx, note, client.Add(from, -amount), client.Add(to, amount))
	} else {
		done, err = db.Transact(ctx, []string{from, to}, func(gold map[string]client.Object) ([]client.Step, error) {
			put := func(name string, delta int64) client.Step {
				return client.Put(name, strconv.AppendInt(nil, amountOf(gold[name])+delta, 10))
			}
			return []client.Step{note, put(from, -amount), put(to, amount)}, nil
		})
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.outcomes[entry] = (transferOutcome{err: err}); err == nil {
		b.outcomes[entry] = transferOutcome{number: done.Totals[0]}
		b.acked = max(b.acked, int(done.Totals[0]))
	}
}

// trade reads three bags, and then writes two of them if none has changed. It records both calls for the history checker.
func (b *bank) trade(ctx context.Context, db *client.Client) {
	bags := rand.Perm(9)[:3]
	names := []string{fmt.Sprint("bag/{b}/", bags[0]), fmt.Sprint("bag/{b}/", bags[1]), fmt.Sprint("bag/{b}/", bags[2])}
	t := history.Transaction{Start: int64(time.Since(b.began)), Reads: map[uint64]uint64{}}
	found, err := db.Snapshot(ctx, names...)
	if err != nil {
		return
	}
	var steps []client.Step
	writes := map[uint64]uint64{}
	for i, name := range names {
		condition, bag := client.IfAbsent(), uint64(bags[i])
		if t.Reads[bag] = uint64(amountOf(found[name])); t.Reads[bag] != 0 {
			condition = client.IfVersion(found[name].Version)
		}
		if steps = append(steps, client.Check(name, condition)); i > 0 {
			writes[bag] = 1 + rand.Uint64N(1<<62)
			steps = append(steps, client.Put(name, fmt.Append(nil, writes[bag])))
		}
	}
	b.record(t, nil)
	t.Start, t.Writes = int64(time.Since(b.began)), writes
	_, err = db.Commit(ctx, steps...)
	b.record(t, err)
}

func (b *bank) record(t history.Transaction, err error) {
	if t.End = int64(time.Since(b.began)); errors.Is(err, client.ErrUnknown) {
		t.Outcome = history.Unknown
	} else if err != nil {
		t.Outcome = history.Conflict
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.trades = append(b.trades, t)
}

func (b *bank) progress() (acked, watched int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.acked, b.watched
}

func (b *bank) audit(ctx context.Context, db *client.Client) {
	names := []string{bankCounter}
	for i := range bankAccounts {
		names = append(names, account(i))
	}
	acked, _ := b.progress()
	objects, err := db.Snapshot(ctx, names...)
	if count := amountOf(objects[bankCounter]); err == nil && (count < int64(acked) || goldIn(objects) != 0) {
		b.t.Errorf("after transfer %d, a snapshot has %d transfers, and its accounts add up to %d", acked, count, goldIn(objects))
	}
}

func goldIn(objects map[string]client.Object) (sum int64) {
	for i := range bankAccounts {
		sum += amountOf(objects[account(i)])
	}
	return sum
}

func (b *bank) watch(ctx context.Context, db *client.Client) {
	seen := map[string]client.Object{}
	for changes, err := range db.WatchPlace(ctx, "gold/{b}/") {
		for _, change := range changes {
			seen[change.Name] = change.Object
		}
		if goldIn(seen) != 0 || err != nil && ctx.Err() == nil {
			b.t.Errorf("a watcher's accounts add up to %d: %v", goldIn(seen), err)
		}
		b.mu.Lock()
		b.watched++
		b.mu.Unlock()
	}
}

func (b *bank) awaitProgress() {
	acked, watched := b.progress()
	eventually(b.t, "more transfers", func() error {
		if a, w := b.progress(); a < acked+60 || w < watched+15 {
			return fmt.Errorf("%d were acknowledged, and %d batches watched", a-acked, w-watched)
		}
		return nil
	})
}

// checkBooks requires a log without gaps or repeats, which has the first transfers and explains every balance.
func (b *bank) checkBooks(db *client.Client, first int) {
	b.t.Helper()
	objects, err := db.Space("bank").SnapshotPlace(bounded(b.t), "{b}", "")
	must(b.t, err)
	count, numbers := amountOf(objects[bankCounter]), map[string]int64{}
	var gold [bankAccounts]int64
	for n := int64(1); n <= count; n++ {
		entry := string(objects[client.EntryName(bankEntries, n)].Value)
		var from, to, amount int64
		if _, err := fmt.Sscan(entry, &from, &to, &amount); err != nil || numbers[entry] != 0 {
			b.t.Fatalf("entry %d of %d is %q, as is entry %d", n, count, entry, numbers[entry])
		}
		numbers[entry], gold[from], gold[to] = n, gold[from]-amount, gold[to]+amount
	}
	for i, want := range gold {
		if got := amountOf(objects[account(i)]); got != want {
			b.t.Errorf("account %d has %d, and the log explains %d", i, got, want)
		}
	}
	for entry, told := range b.outcomes {
		if !errors.Is(told.err, client.ErrUnknown) && numbers[entry] != told.number && told.number <= max(count, int64(first)) {
			b.t.Errorf("the transfer %q is entry %d, and its caller was told %d, %v", entry, numbers[entry], told.number, told.err)
		}
	}
}

func TestNoTransactionIsTornLostOrRepeated(t *testing.T) {
	for _, copies := range []int{3, 5} {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			t.Parallel()
			c := start(t, cluster.Options{Servers: copies, Replicas: copies, Shards: 2, RTT: sized(nearRegions, cluster.ThreeRegions)})
			c.createBank()
			b, backup := startBank(c), filepath.Join(t.TempDir(), "backup")
			for _, region := range sized([]string{"b"}, []string{"b", "a", "c", "b", "b", "a"}) { // the sequencer is usually in b
				for _, strike := range []func(*cluster.Server){
					func(s *cluster.Server) { s.Kill(); b.awaitProgress(); c.boot(s) },
					func(s *cluster.Server) { s.Pause(); b.awaitProgress(); s.Resume() },
					func(s *cluster.Server) { c.add(region); c.retire(s) },
					func(*cluster.Server) { c.killAll(); c.boot(c.Servers()...) },
				} {
					b.awaitProgress()
					strike(c.in(region)[0])
					c.settle()
				}
			}
			b.awaitProgress()
			before, _ := b.progress()
			c.operate(0, "backup", backup)
			b.stop()
			must(t, history.CheckTransactions(b.trades))
			acked, _ := b.progress()
			b.checkBooks(c.pinned(c.Running()[0]), acked)

			restored := start(t, cluster.Options{Shards: 2})
			restored.operate(0, "restore", backup)
			b.checkBooks(restored.pinned(restored.Running()[0]), before)
			t.Logf("%d transfers, and %d calls of traders", acked, len(b.trades))
		})
	}
}

func TestATransactionSaysWhyItFailed(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	plain, ctx := c.pinned(c.Running()[1]), bounded(t)
	db, sword := plain.Space("bank"), client.Put("{r}/bob", []byte("sword"))
	first, err := db.Put(ctx, "{r}/ada", []byte("sword"))
	must(t, err)

	_, err = db.Commit(ctx, sword, client.Check("{r}/ada", client.IfAbsent()))
	step, _ := errors.AsType[*client.StepError](err)
	if found, ok := errors.AsType[*client.ConditionError](err); !ok || step.Step != 1 || step.Name != "{r}/ada" || string(found.Current.Value) != "sword" {
		t.Errorf("a failed condition: %v", err)
	}
	many := []client.Step{sword}
	for i := range 128 {
		many = append(many, client.Add(fmt.Sprint("{r}/", i), int64(i)))
	}
	for text, steps := range map[string][]client.Step{
		"not a decimal":     {sword, client.Add("{r}/ada", 1)},
		"not in one place":  {sword, client.Delete("{other}/ada")},
		"at most 128 names": many,
		"262144 bytes":      {sword, client.Put("{r}/big", make([]byte, 256<<10))},
		"not 0 steps":       nil,
	} {
		if _, err := db.Commit(ctx, steps...); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), text) {
			t.Errorf("in place of %q: %v", text, err)
		}
	}
	if _, err := plain.Commit(ctx, sword); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "no transactions") {
		t.Errorf("in the default space: %v", err)
	}
	if page, err := db.ListPage(ctx, "", "", 0); err != nil || len(page.Names) != 1 {
		t.Errorf("the failures have left %v, %v", page.Names, err)
	}

	if done, err := db.Commit(ctx, many[1:]...); err != nil || len(done.Totals) != 128 || done.Totals[127] != 127 {
		t.Errorf("the largest transaction: %v, %v", done.Totals, err)
	}
	for _, name := range []string{"{r}/big", "{r}/bigger"} {
		_, err = db.Put(ctx, name, make([]byte, client.MaxValue))
		must(t, err)
	}
	if _, err := db.Snapshot(ctx, "{r}/big", "{r}/bigger"); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a snapshot that fits no reply: %v", err)
	}
	if objects, err := db.SnapshotPlace(ctx, "{r}", "{r}/big"); err != nil || len(objects["{r}/bigger"].Value) != client.MaxValue {
		t.Errorf("the same objects in pages: %v", err)
	}
	_, err = db.Expire(ctx, "{r}/ada", time.Hour, client.IfVersion(first))
	must(t, err)
	first, err = db.Put(ctx, "{r}/ada", []byte("axe"), client.KeepTTL())
	must(t, err)
	if objects, err := db.Snapshot(ctx, "{r}/ada"); err != nil || objects["{r}/ada"].Expires.IsZero() {
		t.Errorf("ordinary updates leave %v, %v", objects, err)
	}
	_, err = db.Commit(ctx, client.Delete("{r}/ada", client.IfVersion(first)), client.Put("{r}/bob", []byte("sword"), client.TTL(50*time.Millisecond)))
	must(t, err)
	eventually(t, "the sword to expire", func() error {
		if objects, err := db.Snapshot(ctx, "{r}/ada", "{r}/bob"); err != nil || len(objects) > 0 {
			return fmt.Errorf("%v, %w", objects, err)
		}
		return nil
	})
}

func TestTransactionsKeepTheirClientsOrder(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2, RTT: nearRegions})
	c.createBank()
	ordered, err := client.Dial(bounded(t), c.Target()) // c.pinned gives up the order
	must(t, err)
	defer ordered.Close()
	db := ordered.Space("bank")
	var calls, watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(bounded(t))
	defer cancel()
	watching.Go(func() { // so that each GetPlace joins a place that is already being watched
		for range db.WatchPlace(ctx, "{r}") {
		}
	})
	expect := func(want int64, call func(context.Context) (client.Object, error)) {
		calls.Add(1)
		client.Go(ctx, func(ctx context.Context) {
			defer calls.Done()
			if got, err := call(ctx); err != nil || amountOf(got) != want {
				t.Errorf("got %q and %v, not %d", got.Value, err, want)
			}
		})
	}
	for n := int64(1); n <= 20; n++ {
		expect(0, func(ctx context.Context) (_ client.Object, err error) {
			_, err = db.Put(ctx, "{r}x", fmt.Append(nil, 100*n))
			return client.Object{}, err
		})
		expect(0, func(ctx context.Context) (_ client.Object, err error) {
			_, err = db.Commit(ctx, client.Add("{r}y", 1), client.Add("{r}x", 1), client.Delete(fmt.Sprint("{r}", n-1)), client.Put(fmt.Sprint("{r}", n), nil))
			return client.Object{}, err
		})
		expect(100*n+1, func(ctx context.Context) (client.Object, error) { return db.Get(ctx, "{r}x") })
		for _, read := range []func(context.Context, ...string) (map[string]client.Object, error){db.Snapshot, db.GetMany} {
			expect(n, func(ctx context.Context) (client.Object, error) {
				objects, err := read(ctx, "{r}x", "{r}y")
				return objects["{r}y"], err
			})
		}
		if n%5 == 0 {
			calls.Wait()
			if place, err := db.GetPlace(ctx, "{r}"); err != nil || len(place) != 3 || amountOf(place["{r}y"]) != n {
				t.Errorf("after %d rounds the place is %v, %v", n, place, err)
			}
		}
	}
}
