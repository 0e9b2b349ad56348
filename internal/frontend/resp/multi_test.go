package resp

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/wait"
)

// market returns a client of a space with transactions, whose commits go to the function.
func (f fixture) market(t *testing.T, commit func([]api.Step) api.Result) *redis.Client {
	f.server.CreateSpace(t.Context(), api.Space{Name: "market", Transactions: true})
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		switch req.Op {
		case api.Commit:
			done(commit(req.Steps))
		case api.Snapshot:
			seen := &api.Receipt{}
			for _, s := range req.Steps {
				if res := f.Store.Apply(s.Request()); res.Err == nil {
					seen.Objects = append(seen.Objects, api.Object{Name: s.Name, Version: res.Version, Value: res.Value, Sum: res.Sum})
				}
			}
			done(api.Result{Receipt: seen})
		default:
			f.Store.Do(req, done)
		}
	})
	c := redis.NewClient(&redis.Options{Addr: f.address, DB: 1, MaxRetries: -1, ReadTimeout: time.Minute})
	t.Cleanup(func() { c.Close() })
	return c
}

func applyAll([]api.Step) api.Result { return api.Result{Receipt: &api.Receipt{}} }

func expectReply(t *testing.T, conn *redis.Conn, want string, command ...any) {
	t.Helper()
	got, err := conn.Do(t.Context(), command...).Result()
	if err != nil {
		got = err
	}
	if !strings.HasPrefix(fmt.Sprint(got), want) {
		t.Fatalf("%.20v: got %.200v, want %q", command, got, want)
	}
}

func TestShutdownClosesAConnectionBetweenTransactions(t *testing.T) {
	for _, watches := range []bool{false, true} {
		f := start(t)
		f.frontend.multiGrace = time.Minute
		c := f.market(t, applyAll)
		conn := c.Conn()
		expectReply(t, c.Conn(), "PONG", "PING")
		if watches {
			expectReply(t, conn, "OK", "WATCH", "x")
		} else {
			expectReply(t, conn, "OK", "MULTI")
		}
		stopped := make(chan error, 1)
		go func() { stopped <- f.frontend.Shutdown(context.Background()) }()
		for f.frontend.Connections() == 2 {
			wait.Sleep(t.Context(), time.Millisecond)
		}
		if watches {
			expectReply(t, conn, "OK", "MULTI")
		}
		expectReply(t, conn, "QUEUED", "SET", "x", "v")
		expectReply(t, conn, "UNAVAILABLE this server is stopping", "EXEC")
		if err := conn.Ping(t.Context()).Err(); err == nil {
			t.Error("the connection outlasts its transaction")
		}
		c.Close()
		<-stopped
	}
}

func TestAnIdleWatchDoesNotHoldUpShutdown(t *testing.T) {
	f := start(t)
	f.frontend.multiGrace = time.Millisecond
	expectReply(t, f.market(t, applyAll).Conn(), "OK", "WATCH", "x")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := f.frontend.Shutdown(ctx); err != nil {
		t.Error(err)
	}
}

func TestAnIdleMultiGivesWayWhenMemoryIsShort(t *testing.T) {
	f := start(t)
	conn := f.market(t, applyAll).Conn()
	expectReply(t, conn, "OK", "MULTI")
	expectReply(t, conn, "QUEUED", "SET", "x", strings.Repeat("v", 200<<10))
	others := int64(0)
	for a := f.frontend.watches.Open(); a.Take(frontend.ModestBytes); a = f.frontend.watches.Open() {
		others += frontend.ModestBytes
		defer a.Give(frontend.ModestBytes)
	}
	for end := time.Now().Add(30 * time.Second); f.frontend.watches.Used() > others; wait.Sleep(t.Context(), 10*time.Millisecond) {
		if f.frontend.watches.Open().Take(0); time.Now().After(end) {
			t.Fatal("it keeps its memory")
		}
	}
	expectReply(t, conn, "QUEUED", "SET", "x", "v")
	expectReply(t, conn, "UNAVAILABLE too much", "EXEC")
}

func TestAWatchOfAnImpossibleKeyStopsItsTransaction(t *testing.T) {
	conn := start(t).market(t, applyAll).Conn()
	for _, key := range []string{"", "{t}" + strings.Repeat("k", api.MaxName)} {
		conn.Do(t.Context(), "WATCH", "{t}a", key)
		expectReply(t, conn, "OK", "MULTI")
		expectReply(t, conn, "QUEUED", "SET", "{t}a", "v")
		expectReply(t, conn, "ERR a name is 1 to", "EXEC")
	}
}

func TestAFullServerDeletesSeveralKeysOfWhichSomeAreAbsent(t *testing.T) {
	conn := start(t).market(t, func(steps []api.Step) api.Result {
		if slices.ContainsFunc(steps, func(s api.Step) bool { return s.Op == api.Put || s.Op == api.Delete && api.Plain(s.Name) != "{t}a" }) {
			return api.Result{Err: api.ErrFull}
		}
		return applyAll(steps)
	}).Conn()
	expectReply(t, conn, "OK", "SET", "{t}a", "v")
	expectReply(t, conn, "0", "MSETNX", "{t}new", "v", "{t}a", "v")
	expectReply(t, conn, "UNAVAILABLE full", "MSETNX", "{t}new", "v", "{t}newer", "v")
	expectReply(t, conn, "1", "DEL", "{t}a", "{t}none")
}

func TestCountersThatFailCostOneTryInAll(t *testing.T) {
	var tries atomic.Int32
	c := start(t).market(t, func(steps []api.Step) api.Result {
		tries.Add(1)
		if i := slices.IndexFunc(steps, func(s api.Step) bool { return s.Op == api.Add && api.Plain(s.Name) != "{t}count" }); i >= 0 {
			return api.Result{Err: api.ErrNotANumber, Receipt: &api.Receipt{Failed: i}}
		}
		return api.Result{Receipt: &api.Receipt{Totals: []int64{7, 0}}}
	})
	p := c.TxPipeline()
	for i := range 30 {
		c.Set(t.Context(), fmt.Sprint("{t}", i), "word", 0)
		p.Incr(t.Context(), fmt.Sprint("{t}", i))
	}
	count := p.Incr(t.Context(), "{t}count")
	if _, err := p.Exec(t.Context()); count.Val() != 7 || tries.Load() != 2 {
		t.Errorf("%v after %d tries: %v", count, tries.Load(), err)
	}
}
