package resp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

type fixture struct {
	*frontendtest.Cluster
	server   *frontendtest.Server
	frontend *Frontend
	address  string
}

func start(t *testing.T) fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := fixture{Cluster: frontendtest.NewCluster(t), address: listener.Addr().String()}
	f.server = f.Add("a")
	f.frontend = New(f.server, watch.NewHub(f.server), nil, frontendtest.Quiet)
	f.frontend.Ration = &f.server.Ration
	go f.frontend.Serve(listener)
	t.Cleanup(func() {
		f.frontend.Shutdown(context.Background())
		if n := f.frontend.budget.Used() + f.frontend.watches.Used(); n != 0 {
			t.Errorf("%d bytes were never given back", n)
		}
	})
	return f
}

func (f fixture) goRedis(t *testing.T, protocol int) *redis.Client {
	c := redis.NewClient(&redis.Options{Addr: f.address, Protocol: protocol, MaxRetries: -1, ClientName: "test"})
	t.Cleanup(func() { c.Close() })
	return c
}

func (f fixture) tool(t *testing.T, name string, args ...string) string {
	testutil.Program(t, name)
	_, port, _ := net.SplitHostPort(f.address)
	out, err := exec.Command(name, append([]string{"-p", port}, args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", name, err, out)
	}
	return strings.TrimSpace(string(out))
}

func TestGoRedis(t *testing.T) {
	for _, protocol := range []int{2, 3} {
		c, ctx := start(t).goRedis(t, protocol), t.Context()
		large := strings.Repeat("\r\n", api.MaxValue/2)
		for _, step := range []struct {
			command []any
			want    string
		}{
			{[]any{"PING"}, "PONG"}, {[]any{"GET", "x"}, "redis: nil"}, {[]any{"DEL", "x"}, "0"},
			{[]any{"set", "x", large}, "OK"}, {[]any{"GET", "x"}, large}, {[]any{"EXISTS", "x"}, "1"},
			{[]any{"SET", "x", large, "IFEQ", large}, "OK"},
			{[]any{"SET", "x", large + "!"}, "ERR a value is at most"},
			{[]any{"SET", "x", "v", "nx"}, "redis: nil"}, {[]any{"MSET", "x", "v"}, "ERR MSET is not"},
			{[]any{"EXISTS", "x", "y", "x"}, "2"}, {[]any{"GET"}, "ERR wrong number"},
			{[]any{"DEL", "x"}, "1"}, {[]any{"EXISTS", "x"}, "0"}, {[]any{"LPUSH"}, "ERR unknown command"},
			{[]any{"SET", "x", large + large + large}, "ERR the command is too long"},
		} {
			got, err := c.Do(ctx, step.command...).Result()
			if err != nil {
				got = err
			}
			if !strings.HasPrefix(fmt.Sprint(got), step.want) {
				t.Errorf("RESP%d %.20v: got %.80v, want %.40q", protocol, step.command, got, step.want)
			}
		}
	}
}

func TestNothingInATransactionIsApplied(t *testing.T) {
	f := start(t)
	c := f.goRedis(t, 3)
	_, err := c.TxPipelined(t.Context(), func(p redis.Pipeliner) error { return p.Set(t.Context(), "x", "v", 0).Err() })
	if err == nil || !strings.Contains(err.Error(), "MULTI") {
		t.Errorf("got %v", err)
	}
	if err := c.Get(t.Context(), "x").Err(); !errors.Is(err, redis.Nil) {
		t.Errorf("afterwards: %v", err)
	}
}

func TestAPipelineTakesEffectInOrder(t *testing.T) {
	f := start(t)
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		time.AfterFunc(time.Duration(len(req.Value))*time.Millisecond, func() { f.Store.Do(req, done) })
	})
	ctx, p := t.Context(), f.goRedis(t, 3).Pipeline()
	p.Set(ctx, "x", "a slow write, that comes first", 0)
	p.Set(ctx, "x", "b", 0)
	get := p.Get(ctx, "x")
	if _, err := p.Exec(ctx); err != nil || get.Val() != "b" {
		t.Errorf("got %q, %v", get.Val(), err)
	}
}

func TestErrorsTellWhetherAWriteMayHaveLanded(t *testing.T) {
	f := start(t)
	for want, err := range map[string]error{"UNAVAILABLE ": api.ErrUnavailable, "UNKNOWN ": api.ErrUnknown} {
		f.server.Intercept(func(_ api.Request, done func(api.Result)) { done(api.Result{Err: err}) })
		if got := f.goRedis(t, 2).Set(t.Context(), "x", "v", 0).Err(); !strings.HasPrefix(fmt.Sprint(got), want) {
			t.Errorf("got %v, want %s", got, want)
		}
	}
}

func TestShutdownAnswersWhatIsUnderWay(t *testing.T) {
	f := start(t)
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		go f.frontend.Shutdown(context.Background())
		time.AfterFunc(50*time.Millisecond, func() { f.Store.Do(req, done) })
	})
	if err := f.goRedis(t, 3).Set(t.Context(), "x", "v", 0).Err(); err != nil {
		t.Error(err)
	}
}

func TestHostileInputEndsOnlyItsConnection(t *testing.T) {
	f := start(t)
	for _, input := range []string{
		"*1\r\n$-5\r\nabc\r\n", "*1\r\n$9223372036854775807\r\nabc\r\n", "*9223372036854775807\r\n", "*x\r\n",
		"POST / HTTP/1.1\r\n\r\nSET x v\r\n", "*3\r\n$3\r\nSET\r\n$1\r\nx\r\n$5\r\nha",
	} {
		conn, err := net.Dial("tcp", f.address)
		if err != nil {
			t.Fatal(err)
		}
		conn.Write([]byte(input))
		conn.(*net.TCPConn).CloseWrite()
		io.ReadAll(conn)
		conn.Close()
	}
	if err := f.goRedis(t, 3).Get(t.Context(), "x").Err(); !errors.Is(err, redis.Nil) {
		t.Error(err)
	}
}

func TestRedisCLI(t *testing.T) {
	f := start(t)
	if got := f.tool(t, "redis-cli", "SET", "x", "v") + f.tool(t, "redis-cli", "-3", "GET", "x"); got != "OKv" {
		t.Errorf("got %q", got)
	}
}

func TestRedisBenchmark(t *testing.T) {
	f := start(t)
	out := f.tool(t, "redis-benchmark", "-t", "ping,set,get", "-n", "400", "-r", "2000000000", "-c", "10", "-P", "4", "-q")
	if strings.Contains(out, "WARN") || strings.Contains(out, "ERR") || f.Store.Writes() < 400 {
		t.Errorf("%d writes:\n%s", f.Store.Writes(), out)
	}
}

func FuzzCommands(f *testing.F) {
	f.Add([]byte("*3\r\n$3\r\nSET\r\n$1\r\nx\r\n$1\r\nv\r\nGET x\r\nHELLO 3\r\nCONFIG GET \"save\"\r\nMULTI\r\nEXEC\r\n"))
	server := frontendtest.NewCluster(f).Add("a")
	d := New(server, watch.NewHub(server), nil, frontendtest.Quiet)
	f.Fuzz(func(_ *testing.T, input []byte) {
		near, far := net.Pipe()
		defer near.Close()
		go io.Copy(io.Discard, near)
		s := d.newSession(far)
		s.in = input
		s.awaitToken()
		s.runBuffered()
		s.pipeline.drain()
		s.endSubscriptions()
	})
}

func TestLargeValuesBeyondTheRationAreRefused(t *testing.T) {
	f, large := start(t), strings.Repeat("v", 64<<10)
	f.server.Ration.Set(1)
	p := f.goRedis(t, 3).Pipeline()
	first, second := p.Set(t.Context(), "x", large, 0), p.Set(t.Context(), "y", large, 0)
	read, small := p.Get(t.Context(), "y"), p.Set(t.Context(), "y", "small", 0)
	if _, err := p.Exec(t.Context()); err == nil || !strings.Contains(err.Error(), "short of CPU") ||
		first.Err() != nil || second.Err() == nil || read.Err() != redis.Nil || small.Err() != nil {
		t.Errorf("the answers are %v, %v, %v and %v", first.Err(), second.Err(), read.Err(), small.Err())
	}
}
