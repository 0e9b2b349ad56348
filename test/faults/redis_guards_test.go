package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/wait"
)

// quiet keeps go-redis from printing each failure to reach a server that has been killed.
type quiet struct{}

func (quiet) Printf(context.Context, string, ...any) {}

func init() { redis.SetLogger(quiet{}) }

// guards records what Redis clients are told about keys that change, and then are as they were.
type guards struct {
	testCluster
	struck atomic.Pointer[cluster.Server] // gets no new connections, as behind a load balancer

	mu       sync.Mutex
	counts   map[string]int
	taken    map[string]string   // by token: what the swap that took a lock was told
	released map[string][]string // the same, for the swaps that gave it back
}

func redisOutcome(err error) string {
	if _, replied := errors.AsType[redis.Error](err); replied && !strings.HasPrefix(err.Error(), "UNKNOWN") {
		return "refused"
	} else if err != nil {
		return "unknown"
	}
	return "applied"
}

func (g *guards) dial(db int) *redis.Client {
	servers := slices.DeleteFunc(g.Running(), func(s *cluster.Server) bool { return s == g.struck.Load() })
	return redis.NewClient(&redis.Options{Addr: servers[rand.N(len(servers))].RESP, DB: db, MaxRetries: -1, DialerRetries: 1, ReadTimeout: time.Minute})
}

func (g *guards) record(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
}

// watch has a rival touch the key half of the time. Each touch is counted in the same transaction, so EXEC must find the count as it was.
func (g *guards) watch(ctx context.Context, n int) {
	own, rival := g.dial(1), g.dial(1)
	defer own.Close()
	defer rival.Close()
	key := fmt.Sprintf("{%d}%d", max(n, 12), n) // one busy place, and many that fall idle
	touches := key + "/touches"
	own.Watch(ctx, func(tx *redis.Tx) error {
		before, err := tx.Get(ctx, touches).Result()
		if err != nil && !errors.Is(err, redis.Nil) {
			return err
		}
		touch := "none"
		if p := rival.TxPipeline(); rand.N(2) == 0 {
			p.Incr(ctx, touches)
			p.Set(ctx, key, "same", []time.Duration{0, 0, time.Millisecond}[n%3])
			_, err = p.Exec(ctx)
			if touch = redisOutcome(err); n%3 == 0 {
				rival.Del(ctx, key)
			}
		}
		wait.Sleep(ctx, rand.N(time.Duration(1+n*n*sized(2, 8))*time.Millisecond))
		p := tx.TxPipeline()
		after, _ := p.Get(ctx, touches), p.Incr(ctx, key+"/wins")
		if _, err = p.Exec(ctx); errors.Is(err, redis.Nil) {
			err = nil
		}
		if err == nil && (after.Val() != before || touch == "applied") {
			g.t.Errorf("EXEC was applied, though the touches of %s went from %q to %q", key, before, after.Val())
		}
		g.record(func() { g.counts["touch "+touch+", EXEC "+redisOutcome(err)]++ })
		return nil
	}, key)
}

// swap takes a lock with a new token, or gives it back for whoever has it. A late copy of a swap would find the lock free again.
func (g *guards) swap(ctx context.Context, db int) {
	rdb := g.dial(db)
	defer rdb.Close()
	holder, err := rdb.Get(ctx, "lock").Result()
	if token := fmt.Sprint(rand.Int()); holder == "free" {
		told := redisOutcome(rdb.Do(ctx, "SET", "lock", token, "IFEQ", "free").Err())
		g.record(func() { g.taken[token] = told; g.counts[fmt.Sprint("swap in ", db, " ", told)]++ })
	} else if err == nil {
		told := redisOutcome(rdb.Do(ctx, "SET", "lock", "free", "IFEQ", holder).Err())
		g.record(func() { g.released[holder] = append(g.released[holder], told) })
	}
}

func (g *guards) awaitProgress() {
	for _, kind := range []string{"swap in 0 applied", "swap in 1 applied", "touch none, EXEC applied", "touch applied, EXEC refused"} {
		var goal int
		g.record(func() { goal = g.counts[kind] + sized(10, 20) })
		eventually(g.t, kind, func() (err error) {
			g.record(func() {
				if g.counts[kind] < goal {
					err = fmt.Errorf("only %v", g.counts)
				}
			})
			return err
		})
	}
}

func TestWatchesAndSwapsOverRedisThroughFaults(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2, RTT: nearRegions})
	c.createBank()
	g := &guards{testCluster: c, counts: map[string]int{}, taken: map[string]string{}, released: map[string][]string{}}
	open, stop := context.WithCancel(t.Context())
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	for db := range 2 {
		rdb := g.dial(db)
		must(t, errors.Join(rdb.Set(open, "lock", "free", 0).Err(), rdb.Close()))
	}
	for n := range 60 {
		all.Go(func() {
			for ; open.Err() == nil; wait.Sleep(open, 5*time.Millisecond) {
				if n < 50 {
					g.watch(open, n)
				} else {
					g.swap(t.Context(), n%2)
				}
			}
		})
	}
	for i, s := range c.Servers() {
		g.awaitProgress()
		[]func(){s.Kill, s.Pause, func() { must(t, cluster.Isolate(open, s)) }}[i]()
		g.struck.Store(s)
		g.awaitProgress()
		[]func(){func() { c.boot(s) }, s.Resume, func() { must(t, cluster.Heal(open, s)) }}[i]()
		g.struck.Store(nil)
		c.settle()
		c.add(s.Region)
		c.retire(s)
		c.settle()
	}
	g.awaitProgress()
	stop()
	all.Wait()
	for db := range 2 {
		rdb := g.dial(db)
		holder, err := rdb.Get(t.Context(), "lock").Result()
		must(t, errors.Join(err, rdb.Close()))
		g.released[holder] = append(g.released[holder], "applied")
	}
	for token, told := range g.taken {
		ends := strings.Join(g.released[token], " ")
		times := strings.Count(ends, "applied")
		if times > 1 || told == "refused" && ends != "" || told == "applied" && times+strings.Count(ends, "unknown") == 0 {
			t.Errorf("the swap to %s was %s, and those from it: %s", token, told, ends)
		}
	}
	t.Log(g.counts)
}

func TestAFarRegionsExecGetsAHotKey(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2, RTT: cluster.ThreeRegions})
	c.createBank()
	var applied, farWins atomic.Int64
	var all sync.WaitGroup
	ctx := bounded(t)
	for i := range 24 {
		rdb := redis.NewClient(&redis.Options{Addr: c.Servers()[i%3].RESP, DB: 1, MaxRetries: -1, ReadTimeout: time.Minute})
		defer rdb.Close()
		all.Go(func() {
			for farWins.Load() < 10 && ctx.Err() == nil { // the others never pause
				p := rdb.TxPipeline()
				before, total := p.Get(ctx, "hot"), p.Incr(ctx, "hot")
				p.Exec(ctx)
				if err := total.Err(); err == nil && int64(goldOf(before.Val())) == total.Val()-1 {
					if applied.Add(1); c.Servers()[i%3].Region == "c" {
						farWins.Add(1)
					}
				} else if !strings.Contains(fmt.Sprint(err), "other writers") { // as on a slow machine
					t.Errorf("%v, and %v", before, total)
					return
				}
			}
		})
	}
	all.Wait()
	got, err := c.pinned(c.Running()[0]).Space("bank").Get(bounded(t), "hot")
	if must(t, err); amountOf(got) != applied.Load() {
		t.Errorf("the total is %s after %d transactions", got.Value, applied.Load())
	}
}
