package gossip

import (
	"errors"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/theseus-mem/theseus/internal/core/placement"
)

// session is one run of memberlist, and serves as its delegates and transport.
type session struct {
	g       *Gossip
	name    string // this server's
	list    *memberlist.Memberlist
	packets chan *memberlist.Packet
	streams chan net.Conn

	// Guarded by g.mu.
	others      map[string]*Member // by name
	othersSum   uint32             // of their digests
	published   Member
	publishedAt time.Duration
	restFactor  float64 // random, or servers that spoke together once would do so ever after
	ownDigest   uint32  // of published
	heardAt     time.Duration
	mismatch    mismatch
	seeds       int           // how many were last tried at once
	lastDue     time.Duration // of the packets in emulated flight
}

func (g *Gossip) newSession() (*session, error) {
	s := &session{
		g: g, others: map[string]*Member{},
		packets: make(chan *memberlist.Packet, packetQueue), streams: make(chan net.Conn),
	}
	c := tuned()
	g.mu.Lock()
	s.name = g.self.name()
	g.mu.Unlock()
	c.Name = s.name
	c.Transport, c.Delegate, c.Events, c.Alive = s, s, s, s
	c.DisableTcpPingsForNode = func(string) bool { return !g.Starved() }
	c.Logger = slog.NewLogLogger(g.cfg.Logger.Handler(), slog.LevelDebug)
	var err error
	s.list, err = memberlist.Create(c)
	return s, err
}

// stale reports whether the session knows of others but has not heard from any.
func (s *session) stale() bool {
	s.g.mu.Lock()
	defer s.g.mu.Unlock()
	return s.staleLocked()
}

// over reports whether the session has been replaced, or is about to be.
func (s *session) over() bool { return s != s.g.current() || s.stale() }

func (s *session) staleLocked() bool {
	return len(s.others) > 0 && s.g.now()-s.heardAt > staleAfter
}

// digest is equal on servers whose lists agree in all but sizes.
func (s *session) digest() uint32 { return s.othersSum + s.ownDigest }

func (m Member) digest() uint32 {
	return crc32.ChecksumIEEE(append(m.withoutSizes().meta(), m.name()...))
}

// publish spreads what has changed about this server, if it is worth it yet.
func (s *session) publish() {
	g := s.g
	g.mu.Lock()
	members := time.Duration(1 + len(s.others))
	rest := bytesEvery * members
	if change := g.self.Bytes - s.published.Bytes; max(change, -change) < max(slightBytes, s.published.Bytes/slightShare) && g.self.Capacity == s.published.Capacity {
		rest *= 1 + members/6 // every server pays for each piece of news
	}
	rested := g.now()-s.publishedAt > time.Duration(float64(rest)*s.restFactor)
	urgent := differ(s.published, g.self) && !g.founders.impliedByBootstrap(s.published, g.self, g.now())
	worthIt := urgent || (rested && s.published != g.self)
	g.mu.Unlock()
	if worthIt {
		_ = s.list.UpdateNode(time.Nanosecond) // the error only says that we did not wait for it to spread
	}
	if urgent {
		s.hurry()
	}
}

// hurry starts a round of gossip now, by pinging some members: memberlist adds its news to
// every packet. A fast writer can add tens of megabytes to a full disk before the next round.
// And memberlist can lose news that waits in its queue, if that news has replaced an earlier item (journal/bugs/earlier.md).
func (s *session) hurry() {
	g := s.g
	g.mu.Lock()
	defer g.mu.Unlock()
	left := gossipNodes
	for name, m := range s.others {
		address, err := netip.ParseAddrPort(m.Address)
		if left--; left < 0 || err != nil {
			return
		}
		g.workers.Go(func() { _, _ = s.list.Ping(name, net.UDPAddrFromAddrPort(address)) })
	}
}

// NodeMeta implements memberlist.Delegate.
func (s *session) NodeMeta(int) []byte {
	s.g.mu.Lock()
	defer s.g.mu.Unlock()
	return s.g.self.meta()
}

// notePublished is told what memberlist has taken, which need not be what it was
// last given: it silently drops an update that a refutation overtakes.
func (s *session) notePublished(m Member) {
	s.g.mu.Lock()
	defer s.g.mu.Unlock()
	m.Address = s.g.self.Address // as we spell it
	s.published, s.ownDigest = m, m.digest()
	s.publishedAt, s.restFactor = s.g.now(), 0.5+rand.Float64()
}

// GetBroadcasts implements memberlist.Delegate.
func (s *session) GetBroadcasts(int, int) [][]byte { return nil }

// NotifyAlive implements memberlist.AliveDelegate. Servers without a cluster
// talk to each other, so news of foreigners can arrive through one.
func (s *session) NotifyAlive(n *memberlist.Node) error {
	m, err := parseNode(n)
	if err == nil && s.g.Shuns(m.Cluster) {
		return errors.New("member of another cluster")
	}
	return err
}

// NotifyJoin implements memberlist.EventDelegate.
func (s *session) NotifyJoin(n *memberlist.Node) { s.record(n, true) }

// NotifyUpdate implements memberlist.EventDelegate.
func (s *session) NotifyUpdate(n *memberlist.Node) { s.record(n, true) }

// NotifyLeave implements memberlist.EventDelegate.
func (s *session) NotifyLeave(n *memberlist.Node) { s.record(n, false) }

func (s *session) record(n *memberlist.Node, alive bool) {
	g := s.g
	m, err := parseNode(n)
	if err != nil {
		return
	}
	if n.Name == s.name {
		s.notePublished(m)
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if s != g.session {
		return // timers outlive their session
	}
	if len(s.others) == 0 {
		s.heardAt = g.now()
	}
	old := s.others[n.Name]
	if g.listed = nil; old == nil || !alive || differ(*old, m) {
		g.cfg.Changed()
	}
	if old != nil {
		s.othersSum -= old.digest()
		delete(s.others, n.Name)
	}
	if alive {
		s.others[n.Name] = &m
		s.othersSum += m.digest()
		delete(g.lost, m.Address)
	} else if m.State != placement.Leaving {
		g.noteLoss(m.Address, loss{ID: m.ID})
	}
}
