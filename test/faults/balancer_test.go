package faults

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/wait"
)

// balancer checks one server each second, and takes it out after two failures. It can't try another.
type balancer struct {
	checks, failures atomic.Int32
	stop             func()
}

// balance keeps two callers busy: one connects for each request, and one stays until it is asked to go.
func balance(t *testing.T, s *cluster.Server) *balancer {
	ctx, cancel := context.WithCancel(t.Context())
	var all sync.WaitGroup
	b := &balancer{stop: func() { cancel(); all.Wait() }}
	t.Cleanup(b.stop)
	call := func(transport *http.Transport, method, path string) (*http.Response, error) {
		req, _ := http.NewRequestWithContext(ctx, method, "http://"+s.HTTP+path, nil)
		req.Header.Set("User-Agent", "a balancer")
		res, err := transport.RoundTrip(req)
		if err == nil {
			io.Copy(io.Discard, res.Body)
			res.Body.Close()
		}
		return res, err
	}
	all.Go(func() {
		for transport := (&http.Transport{DisableKeepAlives: true}); wait.Sleep(ctx, time.Second); b.checks.Add(1) {
			if res, err := call(transport, "GET", "/readyz"); err != nil || res.StatusCode != http.StatusOK {
				b.failures.Add(1)
			} else {
				b.failures.Store(0)
			}
		}
	})
	for _, stays := range []bool{false, true} {
		all.Go(func() {
			transport, connected := &http.Transport{DisableKeepAlives: !stays}, false
			defer transport.CloseIdleConnections()
			for wait.Sleep(ctx, 20*time.Millisecond) && (connected || b.failures.Load() < 2) {
				res, err := call(transport, "POST", "/v1/objects/calls?add=1")
				if err == nil && res.StatusCode != http.StatusOK {
					err = errors.New(res.Status)
				}
				if err != nil {
					if ctx.Err() == nil {
						t.Errorf("a call failed after %d failed checks (it had a connection: %v): %v", b.failures.Load(), connected, err)
					}
					return
				}
				connected = stays && !res.Close
			}
		})
	}
	eventually(t, "the balancer to have checked", func() error {
		if b.checks.Load() < 5 {
			return errors.New("not five times yet")
		}
		return nil
	})
	return b
}

func TestALeaverServesUntilItsBalancerHasNoticed(t *testing.T) {
	t.Parallel()
	for name, order := range map[string]syscall.Signal{"a drain": syscall.SIGTERM, "a restart": syscall.SIGUSR1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, cluster.Options{Servers: 4, Shards: 8, Balanced: true})
			leaver := c.in("a")[0]
			b := balance(t, leaver)
			leaver.ExpectExit()
			leaver.Signal(order)
			c.awaitExit(leaver)
			for b.failures.Load() < 2 && wait.Sleep(t.Context(), 20*time.Millisecond) { // until then, calls still come
			}
			b.stop()
		})
	}
}

// A balancer places only new connections, and a library keeps one for as long as PING is answered.
func TestAServerThatIsCutOffEndsItsConnections(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Options{Shards: 8}).Servers()[0]
	const get = "GET /v1/objects/x HTTP/1.1\r\nHost: localhost\r\n\r\n"
	send := func(address, request string) net.Conn {
		conn, err := net.Dial("tcp", address)
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute)) // less than an idle HTTP connection is kept
		io.WriteString(conn, request)
		return conn
	}
	awaitEnd := func(what string, conn net.Conn, answer string) {
		if got, err := io.ReadAll(conn); err != nil || !strings.Contains(string(got), answer) {
			t.Fatalf("%s: %q, and then %v", what, got, err)
		}
	}
	idleRedis, idleHTTP := send(s.RESP, "PING\r\n"), send(s.HTTP, get)
	must(t, cluster.Isolate(t.Context(), s))
	awaitEnd("an idle Redis connection", idleRedis, "PONG")
	awaitEnd("an idle HTTP connection", idleHTTP, "HTTP/1.1")

	newRedis, newHTTP := send(s.RESP, "PING\r\nGET x\r\n"), send(s.HTTP, get)
	awaitEnd("a new Redis connection", newRedis, "-UNAVAILABLE")
	awaitEnd("a new HTTP connection", newHTTP, "503")

	must(t, cluster.Heal(t.Context(), s))
	eventually(t, "connections to be kept again", func() error {
		res, err := http.ReadResponse(bufio.NewReader(send(s.HTTP, get)), nil)
		if err == nil && (res.Body.Close() != nil || res.Close) {
			err = errors.New("this one was not")
		}
		return err
	})
}
