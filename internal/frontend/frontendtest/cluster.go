package frontendtest

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/native"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	"github.com/theseus-mem/theseus/internal/loop"
)

// Quiet is a logger for frontends under test.
var Quiet = slog.New(slog.DiscardHandler)

// Cluster is a set of servers that share a Store.
type Cluster struct {
	Store *Store
	// Helped has later servers read their clients on several goroutines, as a busy one does.
	Helped bool

	t  testing.TB
	id string

	shardMap atomic.Pointer[api.ShardMap]
	spaces   atomic.Pointer[space.Table] // nil until one is made

	mu      sync.Mutex
	members []api.Member
	changed chan struct{}
}

// NewCluster returns a cluster with no servers. They stop when the test ends.
func NewCluster(t testing.TB) *Cluster {
	return &Cluster{Store: NewStore(), t: t, id: rand.Text(), changed: make(chan struct{})}
}

// Server is an api.Backend with a native frontend.
type Server struct {
	api.Member
	*Store
	Frontend *native.Frontend
	Ration   frontend.Ration
	Unready  atomic.Bool
	Short    atomic.Bool // of copies
	Slow     atomic.Bool
	Sick     atomic.Bool
	Requests atomic.Int64
	Time     atomic.Uint64 // its cluster clock; while that is zero, it offers no retries
	Recovery atomic.Uint64 // the last of every shard

	cluster  *Cluster
	listener net.Listener
	hook     atomic.Pointer[Hook]
	leave    sync.Once
	leaving  chan struct{}
}

// Add starts a server on a free port.
func (c *Cluster) Add(region string) *Server { return c.AddAt(region, "127.0.0.1:0") }

// AddAt starts a server at an address.
func (c *Cluster) AddAt(region, address string) *Server {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		c.t.Fatal(err)
	}
	s := &Server{Store: c.Store, cluster: c, listener: listener, leaving: make(chan struct{})}
	s.Member = api.Member{ID: rand.Text(), Region: region, Address: listener.Addr().String()}
	l, err := loop.New()
	if err != nil {
		c.t.Fatal(err)
	}
	if c.Helped {
		l.HelpAlways()
	}
	l.Start(nil)
	c.t.Cleanup(l.Close)
	s.Frontend = native.New(s, l, watch.NewHub(s), nil, Quiet)
	s.Frontend.Ration = &s.Ration
	c.change(func() { c.members = append(c.members, s.Member) })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go s.Frontend.ServeConn(conn)
		}
	}()
	c.t.Cleanup(s.Kill)
	return s
}

func (c *Cluster) change(edit func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	edit()
	close(c.changed)
	c.changed = make(chan struct{})
}

// Hold gives the cluster as many shards as it is given holders for them.
// Only the shard map changes: every server still answers every request.
func (c *Cluster) Hold(holders ...*Server) {
	m := &api.ShardMap{}
	for _, s := range holders {
		m.Holders = append(m.Holders, []*api.Member{&s.Member})
	}
	m.Spaces = cmp.Or(c.spaces.Load(), space.NewTable(api.Space{Shards: len(m.Holders)}))
	c.shardMap.Store(m)
}

// Unlist takes the server out of the membership.
func (s *Server) Unlist() {
	c := s.cluster
	c.change(func() { c.members = slices.DeleteFunc(c.members, func(m api.Member) bool { return m.ID == s.ID }) })
}

// Kill cuts every connection, and leaves the server in the membership.
func (s *Server) Kill() {
	s.listener.Close()
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	s.Frontend.Shutdown(ctx)
}

// Retire stops the server as one that was given notice would.
func (s *Server) Retire() error {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	s.Drain(ctx)
	defer s.listener.Close()
	return s.Frontend.Shutdown(ctx)
}

// Eventually waits for a condition. Its limit is only there to end a failed test.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
