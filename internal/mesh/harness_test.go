package mesh

import (
	"encoding/binary"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/loop"
	"github.com/theseus-mem/theseus/internal/mesh/gossip"
	"github.com/theseus-mem/theseus/internal/mesh/netem"
)

func TestMain(m *testing.M) {
	// A probe that is under way at shutdown waits out its timeout.
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("github.com/hashicorp/memberlist.(*Memberlist).probeNode"),
		goleak.IgnoreAnyFunction("github.com/hashicorp/memberlist.(*Memberlist).handleIndirectPing.func2"),
		goleak.IgnoreAnyFunction("os/signal.NotifyContext.func1"))
}

// node is a mesh on loopback with a handler that records everything.
type node struct {
	address string
	*Mesh
	id       quorum.ServerID
	progress atomic.Uint64
	changes  atomic.Int64
	onFrame  func(from quorum.ServerID, frame []byte) // instead of recording it

	mu       sync.Mutex
	refusing error
	frames   []received
	admitted []Hello
	refused  []error
}

type received struct {
	from     Hello
	progress uint64
	frame    []byte
}

func (n *node) Admit(peer Hello) error {
	if gossip.Foreign(peer.Cluster, n.cluster.Load()) {
		return ErrForeign
	}
	return locked(n, func() error { return n.refusing })
}

func (n *node) Admitted(by Hello) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.admitted = append(n.admitted, by)
}

func (n *node) Refused(_ Hello, why error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.refused = append(n.refused, why)
}

func (n *node) Progress() uint64 { return n.progress.Load() }
func (n *node) Changed()         { n.changes.Add(1) }

func (n *node) Receive(from *Hello, progress uint64, frames [][]byte) {
	for _, frame := range frames {
		if n.onFrame != nil {
			n.onFrame(from.ID, frame)
			continue
		}
		n.mu.Lock()
		n.frames = append(n.frames, received{*from, progress, slices.Clone(frame)})
		n.mu.Unlock()
	}
}

func locked[T any](n *node, read func() T) T {
	n.mu.Lock()
	defer n.mu.Unlock()
	return read()
}

func (n *node) got() []received {
	return locked(n, func() []received { return slices.Clone(n.frames) })
}

func (n *node) sees(other *node) bool {
	return slices.ContainsFunc(n.Members(), func(m Member) bool { return m.ID == other.id })
}

type option func(*Config)

func join(seed *node) option { return func(c *Config) { c.Join = []string{seed.address} } }

func inCluster(id uint64) option { return func(c *Config) { c.Self.Cluster = id } }

func in(region, roundTrips string, jitter time.Duration) option {
	return func(c *Config) {
		c.Self.Region = region
		c.Emulate, _ = netem.Parse(roundTrips, jitter)
	}
}

func at(address string) option { return func(c *Config) { c.Advertise = address } }

func restartOf(n *node) option {
	return func(c *Config) { c.Self.ID, c.Self.Lineage = n.id, n.cfg.Self.Lineage.Restart(rand.Uint64(), 0) }
}

// prepare makes a node and does not start it.
func prepare(t testing.TB, options ...option) *node {
	t.Helper()
	n := &node{}
	cfg := Config{Handler: n, State: placement.Live, Self: Hello{
		ID: quorum.ServerID(rand.Uint64()), Cluster: 7, Region: "a", Lineage: rollback.Lineage{}.Restart(rand.Uint64(), 0),
	}}
	for _, apply := range options {
		apply(&cfg)
	}
	if cfg.Listener == nil {
		cfg.Listener, cfg.Packets = listen(t, cfg.Advertise)
	}
	var err error
	if cfg.Loop, err = loop.New(); err != nil {
		t.Fatal(err)
	}
	cfg.Loop.Start(nil)
	t.Cleanup(cfg.Loop.Close)
	if n.Mesh, err = New(cfg); err != nil {
		t.Fatal(err)
	}
	n.id, n.address = cfg.Self.ID, n.gossip.Address().String()
	t.Cleanup(n.Close)
	return n
}

func start(t testing.TB, options ...option) *node {
	t.Helper()
	n := prepare(t, options...)
	n.Start()
	return n
}

// listen uses a random loopback address, so that parallel tests never meet.
func listen(t testing.TB, address string) (net.Listener, net.PacketConn) {
	t.Helper()
	candidates := []string{address}
	if address == "" {
		own := net.IPv4(127, byte(1+rand.N(250)), byte(rand.N(250)), byte(1+rand.N(250)))
		candidates = []string{own.String() + ":0", "127.0.0.1:0", "127.0.0.1:0"}
	}
	for _, candidate := range candidates {
		if listener, err := net.Listen("tcp", candidate); err == nil {
			if packets, err := net.ListenPacket("udp", listener.Addr().String()); err == nil {
				return listener, packets
			}
			listener.Close()
		}
	}
	t.Fatalf("cannot listen on %v", candidates)
	return nil, nil
}

// pair starts two nodes that know of each other, in regions a and b.
func pair(t testing.TB, roundTrips string) (a, b *node) {
	t.Helper()
	a = start(t, in("a", roundTrips, 0))
	b = start(t, in("b", roundTrips, 0), join(a))
	converge(t, a, b)
	return a, b
}

// converge waits until each of the nodes lists exactly these nodes.
func converge(t testing.TB, nodes ...*node) {
	t.Helper()
	eventually(t, "the members agree", func() bool {
		for _, n := range nodes {
			if len(n.Members()) != len(nodes) {
				return false
			}
			for _, other := range nodes {
				if other != n && (n.peer(other.id) == nil || !n.sees(other)) {
					return false
				}
			}
		}
		return true
	})
}

func linkUp(t testing.TB, a, b *node) {
	t.Helper()
	a.Connect(b.id)
	eventually(t, "both lanes are open and measured", func() bool {
		return a.Stats().Links >= 2 && b.Stats().Links >= 2 && a.Peer(b.id).RTT > 0 && b.Peer(a.id).RTT > 0
	})
}

// eventually logs how long the wait was; its limit only catches a hang.
func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	began := time.Now()
	for !holds() {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("never happened: %s", what)
		}
		time.Sleep(5 * time.Millisecond)
	}
	t.Logf("%s: %v", what, time.Since(began).Round(time.Millisecond))
}

func numbered(i int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(i)) }

// expectSequence waits for exactly the frames numbered 0 to count-1, in order.
func expectSequence(t *testing.T, n *node, count int) {
	t.Helper()
	eventually(t, "every frame arrives", func() bool { return len(n.got()) >= count })
	for i, r := range n.got() {
		if number := int(binary.BigEndian.Uint64(r.frame)); number != i {
			t.Fatalf("frame %d arrived in place %d", number, i)
		}
	}
}

// Backlog is the bytes that wait for a connection, not counting emulated delay.
func (m *Mesh) Backlog(to quorum.ServerID, lane Lane) int {
	p := m.peer(to)
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	ln := &p.lanes[lane]
	if ln.link == nil {
		return ln.waiting.bytes
	}
	bytes, _ := ln.link.conn.Backlog()
	return bytes
}
