package resp

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
)

// Each kind of request is made slow in turn, so that whatever follows it in the
// pipeline would overtake it if it were let through early.
func TestADeleteKeepsItsPlaceInAPipeline(t *testing.T) {
	for name, slow := range map[string]api.Op{"slow reads": api.Get, "slow puts": api.Put, "slow deletes": api.Delete} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			f.server.Intercept(func(req api.Request, done func(api.Result)) {
				if req.Op != slow {
					f.Store.Do(req, done)
					return
				}
				time.AfterFunc(20*time.Millisecond, func() { f.Store.Do(req, done) })
			})
			ctx, c := t.Context(), f.goRedis(t, 3)
			p := c.Pipeline()
			p.Set(ctx, "x", "first", 0)
			before := p.Get(ctx, "x")
			deleted := p.Del(ctx, "x")
			exists := p.Exists(ctx, "x")
			p.Del(ctx, "x")
			p.Set(ctx, "x", "second", 0)
			if _, err := p.Exec(ctx); err != nil {
				t.Fatal(err)
			}
			if before.Val() != "first" || deleted.Val() != 1 || exists.Val() != 0 {
				t.Errorf("GET, DEL and EXISTS answered %q, %d and %d; want first, 1 and 0", before.Val(), deleted.Val(), exists.Val())
			}
			if got, err := c.Get(ctx, "x").Result(); got != "second" {
				t.Errorf("afterwards: %q, %v", got, err)
			}
		})
	}
}

// holdBack keeps the server's requests waiting until n are under way at once. A pipeline
// that ran fewer at a time would get no answer.
func (f fixture) holdBack(n int) {
	var mu sync.Mutex
	var waiting []func()
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		mu.Lock()
		defer mu.Unlock()
		if waiting = append(waiting, func() { f.Store.Do(req, done) }); len(waiting) == n {
			for _, answer := range slices.Backward(waiting) {
				answer()
			}
			waiting = nil
		}
	})
}

func TestDifferentKeysRunAtOnceAndAnswerInOrder(t *testing.T) {
	f := start(t)
	f.holdBack(100)
	ctx, c := t.Context(), f.goRedis(t, 2)
	p := c.Pipeline()
	var keys []string
	for i := range 100 {
		keys = append(keys, fmt.Sprint("key", i))
		p.Set(ctx, keys[i], keys[i], 0)
	}
	if _, err := p.Exec(ctx); err != nil {
		t.Fatal(err)
	}
	for _, key := range keys {
		p.Get(ctx, key)
	}
	gets, err := p.Exec(ctx)
	values := c.MGet(ctx, keys...).Val()
	if err != nil || len(values) != len(keys) {
		t.Fatalf("%d values, %v", len(values), err)
	}
	for i, key := range keys {
		if got := gets[i].(*redis.StringCmd).Val(); got != key || values[i] != key {
			t.Errorf("for %s, GET gave %q and MGET %q", key, got, values[i])
		}
	}
}

func TestTheWindowBoundsWhatIsUnderWay(t *testing.T) {
	f := start(t)
	var underWay atomic.Int64
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		if n := underWay.Add(1); n > windowKeys {
			t.Errorf("%d requests are under way", n)
		}
		time.AfterFunc(5*time.Millisecond, func() { underWay.Add(-1); f.Store.Do(req, done) })
	})
	ctx, p := t.Context(), f.goRedis(t, 2).Pipeline()
	var keys []string
	for i := range 5 * windowKeys {
		keys = append(keys, fmt.Sprint("key", i))
		p.Get(ctx, keys[i])
	}
	p.Del(ctx, keys...)
	if _, err := p.Exec(ctx); err != redis.Nil {
		t.Error(err)
	}
}

func TestALongMGETWidensAfterItsFirstWindow(t *testing.T) {
	f := start(t)
	var mu sync.Mutex
	var waiting []func()
	rounds := []int{windowKeys, widestRead, 10}
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		mu.Lock()
		defer mu.Unlock()
		if waiting = append(waiting, func() { f.Store.Do(req, done) }); len(waiting) == rounds[0] {
			for _, answer := range waiting {
				answer()
			}
			waiting, rounds = nil, rounds[1:]
		}
	})
	keys := make([]string, windowKeys+widestRead+10)
	for i := range keys {
		keys[i] = fmt.Sprint("key", i)
	}
	c := redis.NewClient(&redis.Options{Addr: f.address, MaxRetries: -1, ReadTimeout: time.Minute})
	defer c.Close()
	if values, err := c.MGet(t.Context(), keys...).Result(); len(values) != len(keys) {
		t.Errorf("%d values, %v", len(values), err)
	}
}

// The replies are three times what a connection may hold, and the first is the slowest.
func TestLargeRepliesWaitTheirTurnAndKeepTheirPlace(t *testing.T) {
	f := start(t)
	ctx, c, large := t.Context(), f.goRedis(t, 2), strings.Repeat("v", api.MaxValue)
	const keys = 3 * frontend.ConnectionBytes / api.MaxValue
	p := c.Pipeline()
	for i := range keys {
		p.Set(ctx, fmt.Sprint(i), large, 0)
	}
	if _, err := p.Exec(ctx); err != nil {
		t.Fatal(err)
	}
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		time.AfterFunc(time.Duration(count(req.Name == "0"))*50*time.Millisecond, func() { f.Store.Do(req, done) })
	})
	var olds []*redis.StringCmd
	for i := range keys {
		if i%2 == 0 {
			olds = append(olds, p.Get(ctx, fmt.Sprint(i)))
		} else {
			olds = append(olds, p.GetDel(ctx, fmt.Sprint(i)))
		}
		p.Set(ctx, fmt.Sprint(i), "later", 0)
	}
	p.Exec(ctx)
	for i, old := range olds {
		if old.Val() != large {
			t.Errorf("key %d: %.20q, %v", i, old.Val(), old.Err())
		}
	}
}

func TestPingOrdersCommandsOnDifferentKeys(t *testing.T) {
	f := start(t)
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		if req.Name == "ready" && f.Store.Writes() == 0 {
			t.Error("the flag overtook the data")
		}
		time.AfterFunc(20*time.Millisecond, func() { f.Store.Do(req, done) })
	})
	ctx, p := t.Context(), f.goRedis(t, 2).Pipeline()
	p.Set(ctx, "data", "v", 0)
	p.Ping(ctx)
	p.Set(ctx, "ready", "v", 0)
	if _, err := p.Exec(ctx); err != nil {
		t.Error(err)
	}
}

// Only a reply tells of a close that lies behind a full buffer.
func TestAFullWindowHoldsBackNoEarlierReply(t *testing.T) {
	f := start(t)
	conn, err := net.Dial("tcp", f.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	heard := make(chan struct{})
	defer close(heard)
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		go func() {
			<-heard
			f.Store.Do(req, done)
		}()
	})
	io.WriteString(conn, "PING\r\n"+strings.Repeat("SET x v\r\n", 2*windowKeys))
	conn.SetReadDeadline(time.Now().Add(30 * time.Second))
	reply := make([]byte, len("+PONG\r\n"))
	if _, err := io.ReadFull(conn, reply); err != nil || string(reply) != "+PONG\r\n" {
		t.Errorf("got %q, %v", reply, err)
	}
}

func TestAGetNeverSharesAReadThatBeganBeforeIt(t *testing.T) {
	f := start(t)
	conn, err := net.Dial("tcp", f.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var first sync.Once
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		found := f.Store.Apply(req)
		first.Do(func() {
			f.Store.Apply(api.Request{Op: api.Put, Name: "x", Value: []byte("new"), Sum: api.Checksum([]byte("new"))})
			io.WriteString(conn, strings.Repeat("GET x\r\n", 50)+"QUIT\r\n")
		})
		time.AfterFunc(50*time.Millisecond, func() { done(found) })
	})
	io.WriteString(conn, "GET x\r\n")
	if got, _ := io.ReadAll(conn); string(got) != "$-1\r\n"+strings.Repeat("$3\r\nnew\r\n", 50)+"+OK\r\n" {
		t.Errorf("got %q", got)
	}
	if reads := f.server.Requests.Load(); reads > 25 {
		t.Errorf("51 GETs of one key took %d reads", reads)
	}
}
