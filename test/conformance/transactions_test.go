package conformance

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// balances are those of accounts that add up to zero.
type balances [4]int

// take applies a batch or a state, and returns the total.
func (b *balances) take(a answer, prefix string) (total int) {
	for i := range b {
		if key := fmt.Sprint("@", prefix, i); a.Has(key) {
			text, _ := hex.DecodeString(a.Get(key))
			b[i], _ = strconv.Atoi(string(text))
		}
		total += b[i]
	}
	return total
}

func TestAWriterWatchesTransactionsWhole(t *testing.T) {
	t.Parallel()
	watchBank(t, waitLimit, "put", "name={tag}/avatar", value("here"))
}

func TestAnAdderWatchesTransactionsWhole(t *testing.T) {
	watchBank(t, 5*time.Second, "add", "name={tag}/score", "delta=1")
}

func TestATraderWatchesTransactionsWhole(t *testing.T) {
	t.Parallel()
	watchBank(t, waitLimit, "commit", steps("add delta=-1 name={tag}/2", "add delta=1 name={tag}/3")...)
}

// The client's appends trim the entries of its batches, and its adds overtake their counters.
func TestACommitterWatchesTransactionsWhole(t *testing.T) {
	t.Parallel()
	opts := options(3)
	opts.RTT = cluster.ThreeRegions
	c := clustertest.Start(t, opts)
	for prefix, opts := range map[string][]client.Option{"{ordered}/": nil, "{unordered}/": {client.Unordered()}} {
		db := must(client.Dial(t.Context(), c.Target(), opts...))(t)
		defer db.Close()
		playing, stop := context.WithTimeout(t.Context(), 2*waitLimit)
		must(db.CreateSpace(playing, client.SpaceInfo{Name: "bank", Shards: 1, Transactions: true}))(t)
		var loops sync.WaitGroup
		for range 8 {
			loops.Go(func() {
				for playing.Err() == nil {
					db.Space("bank").Commit(playing, client.Add(prefix+"score", 1), client.Append(prefix+"count", prefix+"log/", nil, 1))
				}
			})
		}
		place, batches := map[string]string{}, 0
		for changes, err := range db.Space("bank").WatchPlace(playing, prefix, client.AtMost(5)) {
			for _, change := range changes {
				place[change.Name] = string(change.Value)
			}
			if err != nil || place[prefix+"score"] != place[prefix+"count"] {
				t.Errorf("%s: batch %d leaves %v: %v", prefix, batches, place, err)
			}
			if batches++; batches == 20 {
				break
			}
		}
		stop()
		loops.Wait()
	}
}

// watchBank has a headset make a call in every frame, in the place that it watches, so that its answers overtake parts of its batches.
// Some transfers have a large receipt, so that their batches come in parts.
func watchBank(t *testing.T, patience time.Duration, verb string, arguments ...string) {
	opts := options(3)
	opts.RTT = cluster.ThreeRegions
	c := clustertest.Start(t, opts)
	banker := must(client.Dial(t.Context(), c.Target(), client.WithRegion("b"), client.Unordered()))(t)
	t.Cleanup(func() { banker.Close() })
	must(banker.CreateSpace(t.Context(), client.SpaceInfo{Name: "bank", Shards: 1, Transactions: true}))(t)
	each(t, func(t *testing.T, l *language) {
		prefix := "{" + l.name + "}/"
		account := func(i int) string { return fmt.Sprint(prefix, i) }
		headset := l.start(t).connect(l.target("http", c.Servers()...), "region=c")
		args := []string{"space=bank"}
		for _, argument := range arguments {
			args = append(args, strings.Replace(argument, "{tag}/", prefix, 1))
		}
		playing, stop := context.WithCancel(t.Context())
		var calls []*call
		var shown []answer
		var all sync.WaitGroup
		defer all.Wait()
		defer stop()
		all.Go(func() {
			for frame := 0; playing.Err() == nil; frame++ {
				pair, gold := rand.Perm(len(balances{})), 1+rand.Int64N(1000)
				steps := []client.Step{client.Add(account(pair[0]), -gold), client.Add(account(pair[1]), gold)}
				if frame%30 == 0 {
					steps = append(steps, client.Put(account(1)+"/receipt", make([]byte, 100<<10)))
				}
				all.Go(func() { banker.Space("bank").Commit(playing, steps...) })
				if n := len(calls); verb != "commit" || n < 4 || len(calls[n-4].lines) > 0 { // commits aren't merged, so more would only queue
					calls = append(calls, headset.send(verb, args...))
				}
				time.Sleep(16 * time.Millisecond)
			}
		})
		must(banker.Space("bank").Commit(t.Context(), client.Add(account(0), -1), client.Add(account(1), 1)))(t)
		headset.do(verb, args...)
		var watched balances
		place := headset.send("watch_place", "space=bank", "name="+prefix, "rate=5")
		for batches := range 10 {
			select {
			case batch := <-place.lines:
				if shown = append(shown, batch); batch.status != "event" || watched.take(batch, prefix) != 0 {
					t.Fatalf("%v leaves the accounts at %v", batch, watched)
				}
			case <-time.After(patience):
				t.Errorf("%s: the watch stops after %d batches", l.name, batches)
				return
			}
		}
		if read := new(balances); read.take(headset.do("get_place", "space=bank", "name="+prefix), prefix) != 0 {
			t.Fatalf("the place has the accounts at %v", *read)
		}
		stop()
		all.Wait()
		for _, c := range calls {
			shown = append(shown, c.want("ok"))
		}
		if l.name == "typescript" { // the other drivers print from several threads
			wantRising(t, shown, "@"+prefix+"score")
		}
	})
}

// wantRising requires that totals, and a counter's values in a place, were printed in order.
func wantRising(t *testing.T, shown []answer, key string) {
	slices.SortStableFunc(shown, func(a, b answer) int { return a.at.Compare(b.at) })
	highest := 0
	for _, a := range shown {
		watched, _ := hex.DecodeString(a.Get(key))
		if total, err := strconv.Atoi(a.Get("total") + string(watched)); err == nil && total < highest {
			t.Fatalf("%v came after %d", a, highest)
		} else if err == nil {
			highest = total
		}
	}
}

// TestALateCommitUndoesNoLaterWrite is TestALateWriteUndoesNoLaterOne for a transaction. The later write is of its second name.
func TestALateCommitUndoesNoLaterWrite(t *testing.T) {
	t.Parallel()
	c, ctx := startBehindProxies(t), t.Context()
	var network holdUp
	for _, s := range c.Servers() {
		network.proxy(t, s.Address)
	}
	direct := must(c.Servers()[0].Dial(ctx))(t)
	defer direct.Close()
	must(direct.CreateSpace(ctx, client.SpaceInfo{Name: "bank", Shards: 1, Transactions: true}))(t)
	db := must(client.Dial(ctx, viaProxy(languages[0].target("http", c.Servers()...))))(t)
	defer db.Close()
	bank := db.Space("bank")
	must(bank.Put(ctx, "{r}/ada", []byte("first")))(t)

	network.hold()
	hurried, giveUp := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() {
		_, err := bank.Commit(hurried, client.Put("{r}/ada", make([]byte, 1000)), client.Delete("{r}/bob"))
		ended <- err
	}()
	eventually(t, "the commit is on its way", func() bool { return network.holds(1000) || len(ended) > 0 })
	giveUp()
	if err := <-ended; err != nil && !errors.Is(err, client.ErrUnknown) { // it succeeds if the client has just moved
		t.Fatal(err)
	}
	must(bank.Put(ctx, "{r}/bob", []byte("later")))(t)
	state := func() string { return fmt.Sprint(must(direct.Space("bank").Snapshot(ctx, "{r}/ada", "{r}/bob"))(t)) }
	before := state()
	network.release()
	time.Sleep(time.Second)
	if after := state(); after != before {
		t.Errorf("the put left %.300s, and then the earlier commit left %.300s", before, after)
	}
}
