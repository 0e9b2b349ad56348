package client_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

// watching returns a function that takes the next event, and checks it if told what to want.
func watching(t *testing.T, c *client.Client, name string) func(want ...string) string {
	next, stop := iter.Pull2(c.Watch(withDeadline(t), name))
	t.Cleanup(stop)
	return func(want ...string) string {
		t.Helper()
		event, err, _ := next()
		got := string(event.Value)
		if event.Absent {
			got = "absent"
		}
		if err != nil || len(want) > 0 && got != want[0] {
			t.Fatalf("got %.40q, %v; want %q", got, err, want)
		}
		return got
	}
}

func TestAWatchOutlivesItsServers(t *testing.T) {
	t.Parallel()
	cluster := frontendtest.NewCluster(t)
	killed, frozen, retired, last := cluster.Add("a"), cluster.Add("a"), cluster.Add("a"), cluster.Add("b")
	servers := map[string]*frontendtest.Server{killed.ID: killed, frozen.ID: frozen, retired.ID: retired}
	var w wires
	c, writer := dial(t, killed.Address, w.option()), dial(t, last.Address)
	next := watching(t, c, "x")
	next("absent")
	for i, fault := range []func(*frontendtest.Server){
		(*frontendtest.Server).Kill,
		func(s *frontendtest.Server) { s.Retire() },
		func(s *frontendtest.Server) { t.Cleanup(w.freeze(s.Address)) },
	} {
		fault(servers[c.Stats().Server.ID])
		put(t, writer, "x", fmt.Sprint(i))
		next(fmt.Sprint(i))
	}
	writer.Delete(withDeadline(t), "x")
	next("absent")
}

func TestAWatchNeverGoesBehindWhatItsClientHasSeen(t *testing.T) {
	for how, see := range map[string]func(*client.Client, *frontendtest.Store) (want string){
		"its own write": func(c *client.Client, _ *frontendtest.Store) string {
			put(t, c, "x", "3")
			return "3"
		},
		"a read": func(c *client.Client, store *frontendtest.Store) string {
			store.Apply(api.Request{Op: api.Put, Name: "x", Value: []byte("3"), Sum: api.Checksum([]byte("3"))})
			wantValue(t, c, "x", "3")
			return "3"
		},
		"a delete whose record is gone": func(c *client.Client, store *frontendtest.Store) string {
			store.Forget("x")
			_, err := c.Get(withDeadline(t), "x")
			wantKind(t, err, client.ErrNotFound)
			return "absent"
		},
	} {
		t.Run(how, func(t *testing.T) {
			cluster := frontendtest.NewCluster(t)
			s := cluster.Add("a")
			c, other := dial(t, s.Address), dial(t, s.Address)
			put(t, other, "x", "1")
			next := watching(t, c, "x")
			next("1")
			before := c.Stats().BytesReceived
			put(t, other, "x", strings.Repeat("2", 1000))
			frontendtest.Eventually(t, "the second value is waiting", func() bool { return c.Stats().BytesReceived > before+1000 })
			next(see(c, cluster.Store))
			put(t, other, "x", "4")
			next("4")
		})
	}
}

func TestAnAbsenceNeverHasAnOlderVersionThanItsClientHasSeen(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		cluster := frontendtest.NewCluster(t)
		s := cluster.Add("a")
		c, other := dial(t, s.Address), dial(t, s.Address)
		put(t, other, "x", "1")
		next, stop := iter.Pull2(c.Watch(withDeadline(t), "x"))
		defer stop()
		next()
		before := c.Stats().BytesReceived
		other.Delete(withDeadline(t), "x")
		frontendtest.Eventually(t, "the first delete is waiting", func() bool { return c.Stats().BytesReceived > before })
		seen, err := c.Put(withDeadline(t), "x", []byte("2"))
		if err != nil {
			t.Fatal(err)
		}
		other.Delete(withDeadline(t), "x")
		if forgotten {
			cluster.Store.Forget("x")
		}
		_, err = c.Get(withDeadline(t), "x")
		wantKind(t, err, client.ErrNotFound)
		if e, err, _ := next(); err != nil || !e.Absent || len(e.Version) > 0 && string(e.Version) < string(seen) {
			t.Errorf("forgotten=%v: after version %x, the watch gave %+v, %v", forgotten, seen, e, err)
		}
	}
}

func TestASlowWatcherSkipsToTheLast(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	c, writer := dial(t, s.Address), dial(t, s.Address)
	next := watching(t, c, "x")
	next("absent")
	for i := range 500 {
		put(t, writer, "x", fmt.Sprintf("%03d", i))
	}
	for last := ""; last != "499"; {
		got := next()
		if got <= last {
			t.Fatalf("%s after %s", got, last)
		}
		last = got
	}
}

func TestWatchesEndAndAreLimited(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	c := dial(t, s.Address)
	last := func(ctx context.Context, name string, then func()) (err error) {
		for _, err = range c.Watch(ctx, name) {
			then()
		}
		return err
	}
	wantKind(t, last(withDeadline(t), "", func() {}), client.ErrInvalid)
	ctx, cancel := context.WithCancel(withDeadline(t))
	if err := last(ctx, "x", cancel); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	for i := range frontend.MaxWatches {
		watching(t, c, fmt.Sprint(i))("absent")
	}
	wantKind(t, last(withDeadline(t), "one too many", func() {}), client.ErrInvalid)
	c.Close()
	wantKind(t, last(withDeadline(t), "x", func() {}), client.ErrUnavailable)
	frontendtest.Eventually(t, "the server has let go", func() bool { return s.Frontend.Buffered() == 0 })
}

func TestAReadOfAPlaceEndsNoWatch(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	c := dial(t, s.Address)
	for i := range frontend.MaxWatches - 1 {
		watching(t, c, fmt.Sprint(i))("absent")
	}
	var reads sync.WaitGroup
	for i := range 8 {
		reads.Go(func() {
			if _, err := c.GetPlace(withDeadline(t), fmt.Sprintf("{room%d}/", i)); err != nil {
				t.Error(err)
			}
		})
	}
	reads.Wait()
	began := time.Now()
	for _, err := range c.WatchPlace(withDeadline(t), "{room}/") { // it is yet to show that it is no read
		if err != nil {
			t.Fatal(err)
		}
		brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		for _, err := range c.Watch(brief, "waits") {
			if !errors.Is(err, context.DeadlineExceeded) && time.Since(began) < time.Second {
				t.Errorf("a watch that should wait for room got %v", err)
			}
		}
		for _, err := range c.Watch(withDeadline(t), "one too many") {
			wantKind(t, err, client.ErrInvalid)
		}
		break
	}
}

func TestUnchangedValuesAreNotSentAgain(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	c, other := dial(t, s.Address, client.WithCache(25_000)), dial(t, s.Address)
	large := strings.Repeat("v", 10_000)
	wantSent := func(name, value string, sent bool) {
		t.Helper()
		before := c.Stats().BytesReceived
		object, err := c.Get(withDeadline(t), name)
		if got := c.Stats().BytesReceived-before > 10_000; err != nil || string(object.Value) != value || got != sent {
			t.Fatalf("%s: %.10q, %v, sent: %v", name, object.Value, err, got)
		}
		clear(object.Value) // it's ours
	}
	version := put(t, other, "x", large)
	put(t, other, "y", large)
	put(t, other, "z", large)
	if object, changed, err := c.GetIfChanged(withDeadline(t), "x", version); err != nil || changed || object.Value != nil {
		t.Errorf("got %v, %v", changed, err)
	}
	wantSent("x", large, true)
	wantSent("y", large, true)
	wantSent("x", large, false)
	wantSent("z", large, true) // pushes y out
	wantSent("x", large, false)
	wantSent("y", large, true)
	put(t, other, "x", large+"!")
	wantSent("x", large+"!", true)
	other.Delete(withDeadline(t), "x")
	_, err := c.Get(withDeadline(t), "x")
	wantKind(t, err, client.ErrNotFound)
}

func TestListAndGetMany(t *testing.T) {
	c := dial(t, frontendtest.NewCluster(t).Add("a").Address)
	var want, got []string
	for i := range 2500 {
		want = append(want, fmt.Sprintf("p/%04d", i))
		put(t, c, want[i], want[i])
	}
	put(t, c, "q", "v")
	for name, err := range c.List(withDeadline(t), "p/") {
		wantKind(t, err, nil)
		got = append(got, name)
	}
	objects, err := c.GetMany(withDeadline(t), append(got, "missing")...)
	if !slices.Equal(got, want) || err != nil || len(objects) != len(want) || string(objects["p/0042"].Value) != "p/0042" {
		t.Errorf("%d names, %d objects, %v", len(got), len(objects), err)
	}
	objects, err = c.GetMany(withDeadline(t), "q", "")
	if wantKind(t, err, client.ErrInvalid); len(objects) != 1 {
		t.Errorf("got %v", objects)
	}
}

// magicless drops the first byte, which only TCP connections have.
type magicless struct {
	net.Conn
	dropped bool
}

func (m *magicless) Write(p []byte) (int, error) {
	if !m.dropped {
		m.dropped = true
		n, err := m.Conn.Write(p[1:])
		return n + 1, err
	}
	return m.Conn.Write(p)
}

func TestTheSameSessionOverWebSocket(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	site := httptest.NewServer(s.Frontend.WebSocket(frontend.Origins{Allowed: []string{"*.example.com"}}))
	defer site.Close()
	c := dial(t, s.Address, client.WithDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		ws, _, err := websocket.Dial(ctx, site.URL, nil)
		if err != nil {
			return nil, err
		}
		return &magicless{Conn: websocket.NetConn(context.Background(), ws, websocket.MessageBinary)}, nil
	}))
	large := strings.Repeat("v", client.MaxValue)
	put(t, c, "x", large)
	watching(t, c, "x")(large)

	for origin, allowed := range map[string]bool{
		"https://app.example.com": true, "http://localhost:5173": true, "http://[::1]:80": true,
		"https://example.org": false, "http://localhost.example.org": false, "null": false,
	} {
		ws, _, err := websocket.Dial(withDeadline(t), site.URL, &websocket.DialOptions{HTTPHeader: http.Header{"Origin": {origin}}})
		if (err == nil) != allowed {
			t.Errorf("%s: %v", origin, err)
		}
		if err == nil {
			ws.CloseNow()
		}
	}
}
