package gossip

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/hashicorp/memberlist"
)

var _ memberlist.NodeAwareTransport = (*session)(nil)

// FinalAdvertiseAddr implements memberlist.Transport.
func (s *session) FinalAdvertiseAddr(string, int) (net.IP, int, error) {
	return s.g.Address().Addr().AsSlice(), int(s.g.Address().Port()), nil
}

// PacketCh implements memberlist.Transport.
func (s *session) PacketCh() <-chan *memberlist.Packet { return s.packets }

// StreamCh implements memberlist.Transport.
func (s *session) StreamCh() <-chan net.Conn { return s.streams }

// Shutdown implements memberlist.Transport. The sockets outlive the session.
func (s *session) Shutdown() error { return nil }

// WriteTo implements memberlist.Transport. Only WriteToAddress is ever called.
func (s *session) WriteTo([]byte, string) (time.Time, error) {
	return time.Time{}, errors.ErrUnsupported
}

// DialTimeout implements memberlist.Transport. Only DialAddressTimeout is ever called.
func (s *session) DialTimeout(string, time.Duration) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}

// WriteToAddress implements memberlist.NodeAwareTransport.
func (s *session) WriteToAddress(b []byte, address memberlist.Address) (time.Time, error) {
	g, network := s.g, s.g.cfg.Network
	to, badName := parseName(address.Name)
	target, badAddress := netip.ParseAddrPort(address.Addr)
	if err := errors.Join(badName, badAddress); err != nil {
		return time.Time{}, err
	}
	now := g.now()
	due := now + network.Path(to.Region).Draw() + network.Lateness()

	g.mu.Lock()
	muted := s != g.session || s.staleLocked()
	packet := envelope{from: g.id(), to: to.ID, cluster: g.self.Cluster, digest: s.digest()}.wrap(b)
	s.lastDue = max(s.lastDue, due)
	g.mu.Unlock()
	if muted || network.Cut(to.ID) {
		return time.Now(), nil
	}

	network.Count(to.Region, len(packet))
	send := func() { _, _ = g.cfg.Packets.WriteTo(packet, net.UDPAddrFromAddrPort(target)) } // as good as lost
	if due > now {
		time.AfterFunc(due-now, send)
	} else {
		send()
	}
	return time.Now(), nil
}

func (g *Gossip) readPackets() {
	buffer := make([]byte, 2*maxPacket)
	for {
		n, from, err := g.cfg.Packets.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) || g.ctx.Err() != nil {
			return
		}
		e, packet, err := unwrap(buffer[:n])
		if err != nil || e.to != g.id() || g.cfg.Network.Cut(e.from) {
			continue
		}
		if s := g.hear(e, from); s != nil {
			select {
			case s.packets <- &memberlist.Packet{Buf: bytes.Clone(packet), From: from, Timestamp: time.Now()}:
			default:
			}
		}
	}
}

// hear returns the session that should be given a packet, if any.
func (g *Gossip) hear(e envelope, from net.Addr) *session {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.session
	if g.shunsLocked(e.cluster) {
		return nil
	}
	if s.staleLocked() {
		g.nudge.Wake()
		return nil
	}
	s.heardAt = g.now()
	s.compare(e, from)
	if len(s.others) == 0 {
		return nil // it may have lain in the socket through a pause; a first contact is by stream
	}
	return s
}

// DialAddressTimeout implements memberlist.NodeAwareTransport. Only a seed,
// which has no name, may turn out to be anybody. Its cluster is one that this server was told to join.
func (s *session) DialAddressTimeout(address memberlist.Address, timeout time.Duration) (net.Conn, error) {
	g := s.g
	if s.over() {
		// memberlist's timers all ring after a pause, and would each try a server that may have been retired.
		return nil, errors.New("the list of members is out of date")
	}
	deadline := time.Now().Add(max(timeout, g.Timeout()))
	ctx, cancel := context.WithDeadline(g.ctx, deadline)
	defer cancel()
	conn, found, err := g.cfg.Dial(ctx, address.Addr)
	wanted, _ := parseName(address.Name)
	if errors.Is(err, syscall.ECONNREFUSED) || found.ID != 0 && found.ID != wanted.ID {
		g.notThere(address.Addr)
	}
	if err != nil {
		return nil, err
	}
	if address.Name == "" && g.cluster() == 0 {
		g.Allow(found.Cluster)
	}
	expected := address.Name == "" || found.ID == wanted.ID || (found.Cluster != 0 && found.Cluster == g.cluster())
	if !expected || g.Shuns(found.Cluster) || found.ID == g.id() || s.over() {
		_ = conn.Close()
		return nil, fmt.Errorf("no use for server %s at %s", found.ID, address.Addr)
	}
	opened := g.newStream(conn, found)
	opened.soonest = deadline
	return opened, nil
}

// stream delays and counts an exchange of lists. That is one write each way, so
// the writer can simply sleep.
type stream struct {
	net.Conn
	g       *Gossip
	peer    Member
	forget  func() bool
	soonest time.Time // that its deadline may be
}

func (g *Gossip) newStream(conn net.Conn, peer Member) *stream {
	return &stream{Conn: conn, g: g, peer: peer, forget: context.AfterFunc(g.ctx, func() { _ = conn.Close() })}
}

func (s *stream) Write(b []byte) (int, error) {
	network := s.g.cfg.Network
	ctx, cancel := context.WithTimeout(s.g.ctx, streamTimeout)
	defer cancel()
	delay := network.Path(s.peer.Region).Draw() + network.Lateness()
	if err := errors.Join(network.Sleep(ctx, delay), network.Reach(ctx, s.peer.ID)); err != nil {
		return 0, err
	}
	network.Count(s.peer.Region, len(b))
	return s.Conn.Write(b)
}

func (s *stream) Close() error {
	s.forget()
	return s.Conn.Close()
}
