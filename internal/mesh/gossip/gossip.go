// Package gossip keeps the list of running servers. It uses memberlist, which
// implements SWIM with the Lifeguard extensions, and adds what that lacks: finding the
// others again after a partition or a long pause (seek.go), noticing missed news by a
// digest on every packet, and fewer false accusations when a machine is short of CPU
// (timeout.go).
//
// The list is only a hint. No promise depends on its being right.
package gossip

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/mesh/netem"
	"github.com/theseus-mem/theseus/internal/tick"
	"github.com/theseus-mem/theseus/internal/wait"
)

// Config is what New needs.
type Config struct {
	Self       Member // its Address must be an IP address and a port
	Packets    net.PacketConn
	Network    *netem.Network
	Join       []string
	Remembered []string
	Logger     *slog.Logger

	// Dial opens a stream to whoever is at address, unless that server is
	// foreign, and says who it is, even then.
	Dial func(ctx context.Context, address string) (net.Conn, Member, error)
	// Changed is called when Members may have changed in more than sizes. It must not block.
	Changed func()
	// Missing, which may be nil, lists the servers without which some shard has no majority. It may block.
	Missing func() []quorum.ServerID
	// Shared, which may be nil, is exchanged with the member list at every join.
	Shared Shared
}

// Gossip is one server's part in the gossip.
type Gossip struct {
	cfg     Config
	address atomic.Pointer[netip.AddrPort]
	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	nudge   wait.Signal // makes the upkeep loop look now

	seedsSearched sync.Once // see Search

	lateness atomic.Int64 // how late its timers have recently rung, at worst; see timeout.go

	life sync.Mutex // orders restarting, publishing, leaving and shutting down
	left bool

	mu         sync.Mutex // taken inside memberlist's locks: never call it with mu held
	self       Member
	session    *session
	founders   founders
	listed     []Member // what Members returns; nil once what it is made from has changed
	hidesOlder bool     // see HideOlder
	admission  admission
	lost       map[string]loss // by address
	trying     map[string]bool // addresses and seeds with an attempt under way
	soughtAt   time.Duration   // when Missing was last asked
}

// New prepares to gossip. Nobody is contacted or heard before Start.
func New(cfg Config) (*Gossip, error) {
	address, err := netip.ParseAddrPort(cfg.Self.Address)
	if err != nil {
		return nil, err
	}
	if s := cfg.Self; max(len(s.Region), len(s.Zone)) > maxRegion || max(len(s.Native), len(s.HTTP)) > maxPublic || len(s.Release) > maxRelease {
		return nil, fmt.Errorf("the name of a region or a zone may have %d bytes, an address %d, and a version %d", maxRegion, maxPublic, maxRelease)
	}
	for _, seed := range cfg.Join {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return nil, fmt.Errorf("join: %w", err)
		}
	}
	g := &Gossip{
		cfg: cfg, self: cfg.Self, nudge: wait.NewSignal(),
		lost: map[string]loss{}, trying: map[string]bool{}, admission: admission{allowed: map[uint64]bool{}},
	}
	g.address.Store(&address)
	g.ctx, g.stop = context.WithCancel(context.Background())
	for _, address := range cfg.Remembered {
		g.noteLoss(address, loss{})
	}
	if g.session, err = g.newSession(); err != nil {
		g.stop()
		return nil, err
	}
	return g, nil
}

// Start begins to listen and to look for the others.
func (g *Gossip) Start() {
	g.workers.Go(g.readPackets)
	g.workers.Go(g.upkeep)
}

// Members lists the servers thought alive, this one included, in order of ID.
// Of two boots or addresses of one server, only the later is listed.
// Callers share the list, and must not change it.
func (g *Gossip) Members() []Member {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.listed != nil {
		return g.listed
	}
	known := append(make([]*Member, 0, 1+len(g.session.others)), &g.self)
	for _, m := range g.session.others {
		if m.ID != g.self.ID && !Foreign(m.Cluster, g.self.Cluster) {
			known = append(known, m)
		}
	}
	slices.SortFunc(known, func(a, b *Member) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(b.Number, a.Number), cmp.Compare(a.Boot, b.Boot), cmp.Compare(b.Moves, a.Moves))
	})
	known = slices.CompactFunc(known, func(a, b *Member) bool { return a.ID == b.ID })
	known = slices.DeleteFunc(known, func(m *Member) bool { return g.hidesOlder && m.OlderPlanner })
	g.listed = make([]Member, len(known))
	for i, m := range known {
		if g.listed[i] = *m; m != &g.self {
			g.listed[i] = g.founders.assumeJoined(*m, g.self.Cluster)
		}
	}
	return g.listed
}

// HideOlder has Members leave out the servers of release 0.4. They may go on answering pings, but get no stream or link.
func (g *Gossip) HideOlder() {
	g.mu.Lock()
	g.hidesOlder, g.listed = true, nil
	g.mu.Unlock()
	g.cfg.Changed()
}

// Update changes what this server says of itself. A change of sizes alone is
// spread lazily.
func (g *Gossip) Update(change func(*Member)) {
	g.mu.Lock()
	before := g.self
	change(&g.self)
	g.self.fit()
	if before != g.self {
		g.listed = nil
	}
	urgent := differ(before, g.self)
	g.mu.Unlock()
	if urgent {
		g.nudge.Wake()
		g.cfg.Changed()
	}
}

// differ reports whether a and b differ in more than their sizes.
func differ(a, b Member) bool { return a.withoutSizes() != b.withoutSizes() }

// Accept takes over a stream that another server's Dial opened.
func (g *Gossip) Accept(ctx context.Context, conn net.Conn, from Member) {
	s := g.current()
	if s.stale() {
		_ = conn.Close()
		return
	}
	select {
	case s.streams <- g.newStream(conn, from):
	case <-ctx.Done():
		_ = conn.Close()
	}
}

// Leave tells the others that this server is going for good.
func (g *Gossip) Leave(ctx context.Context) {
	g.life.Lock()
	defer g.life.Unlock()
	if g.left {
		return
	}
	g.left = true
	timeout := timing.Stall
	if deadline, ok := ctx.Deadline(); ok {
		timeout = max(time.Millisecond, min(timeout, time.Until(deadline)))
	}
	if err := g.current().list.Leave(timeout); err != nil {
		g.cfg.Logger.Debug("leaving gossip", "error", err)
	}
	g.mu.Lock()
	lastDue := g.session.lastDue
	g.mu.Unlock()
	_ = g.cfg.Network.Sleep(ctx, lastDue-g.now()) // the farewell may still be in emulated flight
}

// Close stops at once, and closes the packet socket.
func (g *Gossip) Close() {
	g.stop()
	_ = g.cfg.Packets.Close()
	g.workers.Wait()
	g.life.Lock()
	defer g.life.Unlock()
	g.left = true
	_ = g.current().list.Shutdown()
}

func (g *Gossip) now() time.Duration { return g.cfg.Network.Now() }

func (g *Gossip) id() quorum.ServerID { return g.cfg.Self.ID }

func (g *Gossip) current() *session {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.session
}

func (g *Gossip) cluster() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.self.Cluster
}

func (g *Gossip) upkeep() {
	for g.ctx.Err() == nil {
		g.life.Lock()
		if !g.left {
			g.restartIfStale()
			g.current().publish()
			g.seek()
		}
		g.life.Unlock()
		left := tick.Until(timing.SlowPoll)
		due := g.now() + left
		select {
		case <-time.After(left):
			g.noteLateness(g.now() - due)
		case <-g.nudge:
		case <-g.ctx.Done():
		}
	}
}

// restartIfStale discards the member list of a server that was paused or cut off, and
// starts memberlist afresh. Otherwise the server would spread its outdated list on its
// return: it would accuse live servers, and announce dead ones as alive.
func (g *Gossip) restartIfStale() {
	if g.current().stale() {
		g.cfg.Logger.Warn("no other server has been heard for a while; looking for the cluster again")
		g.restart()
	}
}

// restart replaces the session. The caller holds g.life.
func (g *Gossip) restart() {
	old := g.current()
	fresh, err := g.newSession()
	if err != nil {
		g.cfg.Logger.Error("cannot restart gossip", "error", err)
		return
	}
	g.mu.Lock()
	g.session, g.listed = fresh, nil
	for _, m := range old.others {
		// The silence of a single peer doesn't show that this server was the one away.
		g.noteLoss(m.Address, loss{ID: m.ID, unseen: len(old.others) > 1})
	}
	g.mu.Unlock()
	_ = old.list.Shutdown()
	g.cfg.Changed()
}

// Address is where this server says that it is. It takes no lock.
func (g *Gossip) Address() netip.AddrPort { return *g.address.Load() }

// Move changes this server's address. Memberlist lets no live node move, so the server joins again under a new name.
func (g *Gossip) Move(address netip.AddrPort) {
	g.life.Lock()
	defer g.life.Unlock()
	if g.left {
		return
	}
	g.address.Store(&address)
	g.Update(func(self *Member) { self.Address, self.Moves = address.String(), self.Moves+1 })
	g.restart()
}
