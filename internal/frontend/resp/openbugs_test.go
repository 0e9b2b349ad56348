package resp

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	"github.com/theseus-mem/theseus/internal/lab/testutil"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// strictMarket is a market whose commits check their conditions and write to the store, and whose snapshots have the servers' limit.
// It calls before ahead of each commit.
func (f fixture) strictMarket(t *testing.T, before func()) *redis.Client {
	c := f.market(t, applyAll)
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		switch req.Op {
		case api.Commit:
			before()
			done(f.commit(req.Steps))
		case api.Snapshot:
			done(f.snapshot(req.Steps))
		default:
			f.Store.Do(req, done)
		}
	})
	return c
}

func (f fixture) commit(steps []api.Step) api.Result {
	for i, s := range steps {
		req, now := s.Request(), f.Store.Apply(api.Request{Op: api.Get, Name: s.Name})
		found := now.Err == nil
		if req.If == api.IfAbsent && found || req.If == api.IfPresent && !found || req.If == api.IfVersion && (!found || !bytes.Equal(req.Match, now.Version)) {
			return api.Result{Err: api.ErrConditionFailed, Found: found, Receipt: &api.Receipt{Failed: i}}
		}
	}
	for _, s := range steps {
		if s.Op != api.Check {
			f.Store.Apply(api.Request{Op: s.Op, Name: s.Name, Value: bytes.Clone(s.Value), Sum: s.Sum})
		}
	}
	return applyAll(steps)
}

func (f fixture) snapshot(steps []api.Step) api.Result {
	seen, size := &api.Receipt{}, 0
	for _, s := range steps {
		if res := f.Store.Apply(s.Request()); res.Err == nil {
			seen.Objects = append(seen.Objects, api.Object{Name: s.Name, Version: res.Version, Value: res.Value, Sum: res.Sum})
			size += len(res.Value)
		}
	}
	if size > api.MaxValue {
		return api.Result{Err: api.ErrTooLarge}
	}
	return api.Result{Receipt: seen}
}

func (f fixture) stock(key string, value []byte) {
	f.Store.Apply(api.Request{Op: api.Put, Name: space.Qualify("market", key), Value: value, Sum: api.Checksum(value)})
}

// stockRoom makes so many keys of one place.
func (f fixture) stockRoom(count, size int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprint("{room}", i))
		f.stock(keys[i], make([]byte, size))
	}
	return keys
}

// The caller does what ioredis does when its server dies: it connects to another, and goes on.
func TestATransactionWhoseWatchDiedWithItsServerCommitsNothing(t *testing.T) {
	bug := openbug.Expect(t, "redis-reconnect-drops-watch")
	f := start(t)
	survivor := f.strictMarket(t, func() {})
	f.stock("balance", []byte("100"))

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	dying := fixture{Cluster: f.Cluster, server: f.Add("b"), address: listener.Addr().String()}
	dying.frontend = New(dying.server, watch.NewHub(dying.server), nil, frontendtest.Quiet)
	dying.frontend.multiGrace = time.Millisecond
	go dying.frontend.Serve(listener)
	first := dying.strictMarket(t, func() {}).Conn()
	expectReply(t, first, "OK", "WATCH", "balance")
	expectReply(t, first, "100", "GET", "balance")
	f.stock("balance", []byte("1100"))
	dying.server.Kill()
	dying.frontend.Shutdown(context.Background())

	second := survivor.Conn()
	expectReply(t, second, "OK", "MULTI")
	expectReply(t, second, "QUEUED", "SET", "balance", "90")
	reply := second.Do(t.Context(), "EXEC")
	if balance := survivor.Get(t.Context(), "balance").Val(); balance != "1100" {
		bug.Errorf("after %v, a rival's deposit is gone, and the balance is %s", reply, balance)
	}
}

// cuttable is a listener that can break its latest connection.
type cuttable struct {
	net.Listener
	latest atomic.Pointer[net.Conn]
}

func (l *cuttable) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.latest.Store(&conn)
	}
	return conn, err
}

const payWithRedisPy = `
import sys, redis
from redis.backoff import NoBackoff
from redis.retry import Retry

def pay(pipe):
    balance = int(pipe.get("balance"))
    pipe.multi()
    pipe.set("balance", balance - 10)

try:
    redis.Redis("127.0.0.1", int(sys.argv[1]), db=1, retry=Retry(NoBackoff(), 0)).transaction(pay, "balance")
except redis.ConnectionError:
    pass
`

// The first commit is applied, and its answer is lost.
func TestRedisPysTransactionPaysOnce(t *testing.T) {
	bug := openbug.Expect(t, "redis-py-transaction-pays-twice")
	python := pythonWithRedis(t)
	f := start(t)
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := &cuttable{Listener: inner}
	defer listener.Close()
	go f.frontend.Serve(listener)
	c := f.strictMarket(t, sync.OnceFunc(func() { (*listener.latest.Load()).(*net.TCPConn).CloseWrite() }))
	f.stock("balance", []byte("100"))
	_, port, _ := net.SplitHostPort(inner.Addr().String())
	if out, err := exec.CommandContext(t.Context(), python, "-c", payWithRedisPy, port).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if balance := c.Get(t.Context(), "balance").Val(); balance != "90" {
		bug.Errorf("one payment of 10 from 100 left %s", balance)
	}
}

func TestAnMGetWaitsInNoLineOfWriters(t *testing.T) {
	bug := openbug.Expect(t, "redis-line-never-ends")
	f := start(t)
	c, keys := f.strictMarket(t, func() {}), f.stockRoom(2, 1)
	leave := f.frontend.rivals.join(slices.Values([]string{}), space.Qualify("market", keys[0]), time.Now().Add(time.Minute))
	defer leave()
	if err := c.MGet(t.Context(), keys...).Err(); err != nil {
		bug.Errorf("while a transaction that had lost a race has its turn: %v", err)
	}
}

func TestAnMGetOfEightMegabytesOfAPlaceIsServed(t *testing.T) {
	bug := openbug.Expect(t, "large-mget-fails-in-place")
	f := start(t)
	if err := f.strictMarket(t, func() {}).MGet(t.Context(), f.stockRoom(128, 64<<10)...).Err(); err != nil {
		bug.Error(err)
	}
}

func TestADelThatOneRivalForestalledTakesFewCommits(t *testing.T) {
	bug := openbug.Expect(t, "del-fails-after-one-rival")
	f := start(t)
	keys := f.stockRoom(100, 1)
	var commits atomic.Int64
	c := f.strictMarket(t, func() {
		if commits.Add(1) == 2 { // the first fails for the absent key
			for _, key := range keys {
				f.Store.Apply(api.Request{Op: api.Delete, Name: space.Qualify("market", key)})
			}
		}
	})
	if err := c.Del(t.Context(), append([]string{"{room}absent"}, keys...)...).Err(); err != nil || commits.Load() > 5 {
		bug.Errorf("it took %d commits, each a round trip, and ended with %v", commits.Load(), err)
	}
}

func pythonWithRedis(t *testing.T) string {
	testutil.Program(t, "python3")
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.CommandContext(t.Context(), python, "-c", "import redis.retry").Run() == nil {
			return python
		}
	}
	t.Skip("needs redis-py")
	return ""
}
