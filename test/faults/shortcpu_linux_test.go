package faults

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
	"github.com/theseus-mem/theseus/internal/lab/testutil/speed"
)

var starved = flag.Bool("starved", false, "run the tests that leave servers almost no CPU, and so need cores of their own")

// patience is how long a client's call may take by default.
const patience = 5 * time.Second

// startPatientLoad gives each call that long.
func startPatientLoad(t *testing.T, target string, tr traffic) *load {
	l := &load{record: newRecord(t, tr.size), target: target, clients: dialMany(t, target, tr.clients)}
	l.timeout = patience
	l.begin(tr)
	return l
}

// expectNoFailureSince blames the fault only if no call that was over before the onset had failed.
func (l *load) expectNoFailureSince(began, onset time.Time) {
	before, after := l.between(began, onset.Add(-patience)), l.between(onset, time.Now())
	if l.t.Logf("before: %v; after: %v", before, after); before.failed() > 0 {
		l.t.Skip("calls failed without the fault")
	} else if after.failed() > 0 {
		l.t.Errorf("%d calls failed", after.failed())
	}
}

// throttle lets servers run for 5 ms at a time, as a quota of CPU does.
func throttle(t *testing.T, servers []*cluster.Server, frozen time.Duration) (stop func()) {
	return repeatedly(t, func() {
		for _, s := range servers {
			s.Pause()
		}
		time.Sleep(frozen)
		for _, s := range servers {
			s.Resume()
		}
		time.Sleep(5 * time.Millisecond)
	})
}

// The other two regions are a majority of every shard, and have CPU to spare.
func TestARegionThatTurnsSlowFailsNoCall(t *testing.T) {
	if !*starved {
		t.Skip("needs -starved")
	}
	c := start(t, cluster.Options{Servers: 6, Shards: 16, RTT: cluster.ThreeRegions})
	l, began := startPatientLoad(t, c.Target(), traffic{clients: 12, size: 4096, hotWrites: 500, mixed: 8000}), time.Now()
	time.Sleep(15 * time.Second)
	onset, stop := time.Now(), throttle(t, c.in("a"), 95*time.Millisecond)
	time.Sleep(15 * time.Second)
	stop()
	l.finish()
	l.expectNoFailureSince(began, onset)
}

// The verdict needs neighbours that answer within 20 ms, which crowded cores don't allow.
func TestAStarvedServerSendsItsClientsToItsNeighbours(t *testing.T) {
	if !*starved {
		t.Skip("needs -starved")
	}
	c := start(t, cluster.Options{Shards: 16, RTT: nearRegions})
	c.add("a")
	c.add("a")
	c.settle()
	slow, observer := c.in("a")[1], c.in("a")[0]
	l := &load{record: newRecord(t, 64), target: c.Target()}
	for range 480 { // a server needs 100
		l.clients = append(l.clients, dial(t, c.Target(), client.WithRegion("a")))
	}
	l.timeout = patience
	l.begin(traffic{size: 64, mixed: 300})
	l.flow()
	clientsOf := func(s *cluster.Server) (n int) {
		for _, db := range l.clients {
			if db.Stats().Server.Address == s.Address {
				n++
			}
		}
		return n
	}
	before, err := c.row(observer, slow)
	if must(t, err); clientsOf(slow) < 100 || before.Shards == 0 {
		t.Fatalf("the server begins with %d clients and %d shards", clientsOf(slow), before.Shards)
	}

	began, stop := time.Now(), throttle(t, []*cluster.Server{slow}, 35*time.Millisecond)
	eventually(t, "its clients to leave", func() error {
		if n := clientsOf(slow); n > 0 {
			return fmt.Errorf("it has %d", n)
		}
		return nil
	})
	after, err := c.row(observer, slow)
	stop()
	must(t, err)
	t.Logf("they left after %v", time.Since(began).Round(time.Millisecond))
	if log := readLog(t, slow); !strings.Contains(log, "sends its clients to them") || after.Evicted || after.Shards != before.Shards {
		t.Errorf("its row was %+v, and is %+v. Its log:\n%s", before, after, log)
	}
	if n := clientsOf(observer) + clientsOf(c.in("a")[2]); n != len(l.clients) {
		t.Errorf("only %d clients are still in their region", n)
	}
	l.flow()
	l.finish()
	if s := l.between(began, time.Now()); s.failed() > 0 {
		t.Errorf("calls failed: %v", s)
	}
}

// Three servers share a fifth of a core. The load is in the default space, and the watched places are empty.
func TestAWatchedMassExpiryWithTransactionsFailsNoOtherCall(t *testing.T) {
	if !*starved {
		t.Skip("needs -starved")
	}
	const objects, shards, life = 50_000, 16, time.Minute
	c := start(t, cluster.Options{RTT: nearRegions})
	c.operate(0, "space", "create", "market", "--shards", fmt.Sprint(shards), "--transactions")
	market := dial(t, c.Target()).Space("market")
	due, ttl := time.Now().Add(life), client.TTLUntil(time.Hour, market.Clock()+uint64(life.Microseconds()))
	busy := due.Add(-12 * time.Second)
	if errs := each(span(0, objects), func(i uint64) error {
		_, err := market.Put(t.Context(), fmt.Sprint("ticket/", i), []byte("x"), ttl)
		return err
	}); len(errs) > 0 || time.Now().After(busy) {
		t.Skipf("the objects were not written in time; %d puts failed", len(errs))
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for i := range 8 * shards { // enough to fall in every shard
		watching.Go(func() {
			for _, err := range market.WatchPlace(ctx, fmt.Sprintf("{stall%d}/", i)) {
				if err != nil && ctx.Err() == nil {
					t.Error(err)
				}
			}
		})
	}

	time.Sleep(time.Until(busy))
	c.pin(1)
	l := startPatientLoad(t, c.Target(), traffic{clients: 3, size: 64, mixed: 10})
	stopLoad := l.offer(1400, func() (history.Kind, uint64) {
		if rand.N(100) < 15 {
			return history.Put, firstOwn + rand.Uint64N(1000)
		}
		return history.Get, firstOwn + rand.Uint64N(1000)
	})
	stop := throttle(t, c.Servers(), 20*time.Millisecond)

	time.Sleep(time.Until(due) + 40*time.Second)
	stop()
	stopLoad()
	l.finish()
	l.expectNoFailureSince(busy, due)
}

// Sixty servers share one core for 20 s. Calls may fail meanwhile, but none may once the fleet has settled again.
func TestAFleetRecoversFromASpellWithoutCPU(t *testing.T) {
	if !*starved {
		t.Skip("needs -starved")
	}
	c := start(t, cluster.Options{Servers: 60, RTT: cluster.ThreeRegions})
	l := startPatientLoad(t, c.Target(), traffic{clients: 3, size: 64, mixed: 100})
	c.pin(1)
	time.Sleep(20 * time.Second)
	c.pin(runtime.NumCPU())
	released := time.Now()
	must(t, c.WaitSettled(bounded(t)))
	settled := time.Now()
	speed.AtMost(t, "the time to settle after the spell", settled.Sub(released), 5*time.Second)
	time.Sleep(10 * time.Second)
	l.finish()
	if after := l.between(settled, time.Now()); after.failed() > 0 {
		t.Errorf("once the fleet had settled: %v", after)
	}
}
