package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/frontend/web"
)

// wires is a dialer whose connections can be frozen, as a stopped process would be.
type wires struct {
	mu     sync.Mutex
	frozen map[string]chan struct{} // by address; "" is all
}

func (w *wires) freeze(address string) (thaw func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	gate := make(chan struct{})
	w.frozen = map[string]chan struct{}{address: gate}
	return sync.OnceFunc(func() { close(gate) })
}

func (w *wires) wait(address string, cancelled <-chan struct{}) {
	w.mu.Lock()
	frozen := w.frozen
	w.mu.Unlock()
	for key, gate := range frozen {
		if key == "" || key == address {
			select {
			case <-gate:
			case <-cancelled:
			}
		}
	}
}

func (w *wires) option() client.Option {
	return client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		open, cancel := context.WithCancel(context.Background())
		return &wire{conn, func() { w.wait(address, open.Done()) }, cancel}, nil
	})
}

type wire struct {
	net.Conn
	wait, cancel func()
}

func (w *wire) Close() error { w.cancel(); return w.Conn.Close() }

func (w *wire) Read(p []byte) (int, error) {
	defer w.wait()
	return w.Conn.Read(p)
}

func (w *wire) Write(p []byte) (int, error) {
	n, _ := w.Conn.Write(p[:len(p)/2])
	w.wait()
	m, err := w.Conn.Write(p[n:])
	return n + m, err
}

func TestClientsSpreadOverTheirRegionAndOntoNewcomers(t *testing.T) {
	t.Parallel()
	cluster := frontendtest.NewCluster(t)
	far := cluster.Add("b")
	near := []*frontendtest.Server{cluster.Add("a"), cluster.Add("a"), cluster.Add("a")}
	const n = 400
	var clients []*client.Client
	for range n {
		clients = append(clients, dial(t, far.Address, client.WithRegion("a")))
	}
	even := func() bool {
		for _, s := range near {
			if got, fair := s.Frontend.Connections(), n/len(near); got < fair*6/10 || got > fair*14/10 {
				return false
			}
		}
		return far.Frontend.Connections() == 0
	}
	frontendtest.Eventually(t, "clients are spread evenly", even)
	near = append(near, cluster.Add("a"))
	frontendtest.Eventually(t, "the newcomer has its share", even)
	for _, c := range clients {
		if s := c.Stats(); s.Moves > 0 && s.Server.ID != near[3].ID {
			t.Fatalf("a client moved between the old servers: %+v", s)
		}
	}
}

func TestReplacementWithNoticeFailsNothing(t *testing.T) {
	t.Parallel()
	cluster := frontendtest.NewCluster(t)
	add := func() *frontendtest.Server {
		s := cluster.Add("a")
		s.Intercept(func(req api.Request, done func(api.Result)) {
			time.AfterFunc(20*time.Millisecond, func() { cluster.Store.Do(req, done) })
		})
		return s
	}
	s := add()
	var stop atomic.Bool
	var acknowledged atomic.Int64
	var wg sync.WaitGroup
	for i := range 20 {
		// No write is merged, so each can be counted: a client is unordered, or its callers have a name each.
		var opts []client.Option
		if i%2 == 0 {
			opts = append(opts, client.Unordered())
		}
		c := dial(t, s.Address, opts...)
		for j := range 3 {
			name := fmt.Sprint("x", i%2*j)
			wg.Go(func() {
				for ctx := withDeadline(t); !stop.Load(); acknowledged.Add(1) {
					if _, err := c.Put(ctx, name, []byte("v")); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
	}
	for range 3 {
		next := add()
		if err := s.Retire(); err != nil {
			t.Error(err)
		}
		s = next
	}
	stop.Store(true)
	wg.Wait()
	if applied := cluster.Store.Writes(); int64(applied) != acknowledged.Load() {
		t.Errorf("%d writes were acknowledged and %d applied", acknowledged.Load(), applied)
	}
}

func TestAGoodbyeLeavesNoWriteInDoubt(t *testing.T) {
	t.Parallel()
	cluster := frontendtest.NewCluster(t)
	s := cluster.Add("a")
	var w wires
	c := dial(t, s.Address, w.option())
	thaw := w.freeze("")
	result := make(chan error)
	sent := c.Stats().BytesSent
	go func() {
		_, err := c.Put(withDeadline(t), "x", []byte("half sent"))
		result <- err
	}()
	frontendtest.Eventually(t, "the write is half sent", func() bool { return c.Stats().BytesSent > sent })
	cluster.Add("a")
	s.Retire()
	thaw()
	wantKind(t, <-result, nil)
	if n := cluster.Store.Writes(); n != 1 {
		t.Errorf("applied %d times", n)
	}
}

func TestAFrozenServerIsLeftButItsAnswersStillCount(t *testing.T) {
	t.Parallel()
	cluster := frontendtest.NewCluster(t)
	frozen, other := cluster.Add("a"), cluster.Add("b")
	var w wires
	c := dial(t, frozen.Address, w.option())
	put(t, c, "x", "1")
	thaw := w.freeze(frozen.Address)
	result := make(chan error)
	sent := c.Stats().BytesSent
	go func() {
		_, err := c.Put(withDeadline(t), "y", []byte("2"))
		result <- err
	}()
	frontendtest.Eventually(t, "the write is half sent", func() bool { return c.Stats().BytesSent > sent })
	wantValue(t, c, "x", "1")
	if got := c.Stats().Server.ID; got != other.ID {
		t.Errorf("connected to %s", got)
	}
	thaw()
	wantKind(t, <-result, nil)
	if n := cluster.Store.Writes(); n != 2 {
		t.Errorf("%d writes were applied, want 2", n)
	}
}

func TestCallersWithShortDeadlinesStillLeaveAFrozenServer(t *testing.T) {
	t.Parallel()
	cluster := frontendtest.NewCluster(t)
	frozen, _ := cluster.Add("a"), cluster.Add("b")
	var w wires
	c := dial(t, frozen.Address, w.option())
	defer w.freeze(frozen.Address)()
	frontendtest.Eventually(t, "a write succeeds", func() bool {
		_, err := c.Put(within(t, 50*time.Millisecond), "x", []byte("1"))
		return err == nil
	})
}

func TestAQuietClientDoesNotWriteIntoAFrozenServer(t *testing.T) {
	t.Parallel()
	cluster := frontendtest.NewCluster(t)
	frozen, _ := cluster.Add("a"), cluster.Add("b")
	var w wires
	c := dial(t, frozen.Address, w.option())
	defer w.freeze(frozen.Address)()
	time.Sleep(2100 * time.Millisecond)
	put(t, c, "x", "1")
}

func TestAReadDoesNotWaitOutAServerThatIsCutOff(t *testing.T) {
	t.Parallel()
	cluster := frontendtest.NewCluster(t)
	cutOff, _ := cluster.Add("a"), cluster.Add("b")
	c := dial(t, cutOff.Address)
	put(t, c, "x", "1")
	cutOff.Intercept(func(_ api.Request, done func(api.Result)) {
		context.AfterFunc(t.Context(), func() { done(api.Result{Err: api.ErrUnavailable}) })
	})
	wantValue(t, c, "x", "1")
}

func TestAServerThatCannotServeIsLeft(t *testing.T) {
	t.Parallel()
	for how, fault := range map[string]func(*frontendtest.Server){
		"it says so": func(s *frontendtest.Server) { s.Unready.Store(true) },
		"it times out": func(s *frontendtest.Server) {
			s.Intercept(func(_ api.Request, done func(api.Result)) {
				time.AfterFunc(600*time.Millisecond, func() { done(api.Result{Err: api.ErrUnavailable}) })
			})
		},
	} {
		cluster := frontendtest.NewCluster(t)
		bad, good := cluster.Add("a"), cluster.Add("b")
		c := dial(t, bad.Address)
		fault(bad)
		put(t, c, "x", "1")
		frontendtest.Eventually(t, "the client moves when "+how, func() bool { return c.Stats().Server.ID == good.ID })
	}
}

func TestASleeperStartsAgainFromTheStableName(t *testing.T) {
	t.Parallel()
	cluster, strangers := frontendtest.NewCluster(t), frontendtest.NewCluster(t)
	file := filepath.Join(t.TempDir(), "servers")
	generation := func() (servers []*frontendtest.Server) {
		list := "# the servers\n"
		for i := range 9 {
			servers = append(servers, cluster.Add(fmt.Sprint(i%3)))
			list += servers[i].Address + "\n"
		}
		os.WriteFile(file, []byte(list), 0o600)
		return servers
	}
	first := generation()
	var w wires
	c := dial(t, "file:"+file, w.option())
	put(t, c, "x", "old")

	thaw := w.freeze("")
	for old, i := first, 0; i < 6; i++ {
		for _, s := range old {
			s.Unlist()
			s.Kill()
			if i == 0 {
				strangers.AddAt(s.Region, s.Address)
			}
		}
		old = generation()
	}
	put(t, dial(t, "file:"+file), "x", "new")
	before := c.Stats()
	thaw()
	wantValue(t, c, "x", "new")

	after := c.Stats()
	for _, s := range first {
		if n := after.Attempts[s.Address] - before.Attempts[s.Address]; n > 2 {
			t.Errorf("%d attempts on a retired server", n)
		}
	}
	if rounds := after.Rounds - before.Rounds; rounds > 3 { // the third goes to the recommended server
		t.Errorf("%d rounds", rounds)
	}
}

func TestDialByURLAndBeforeTheServerIsReady(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	s.Unready.Store(true)
	handler := web.New(s, nil, nil, frontend.Origins{}, frontendtest.Quiet)
	handler.Handle("/plain", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, s.Address) }))
	site := httptest.NewServer(handler)
	defer site.Close()
	for _, path := range []string{"/plain", "/v1/members"} {
		if _, err := dial(t, site.URL+path).Status(withDeadline(t)); err != nil {
			t.Error(err)
		}
	}
}
