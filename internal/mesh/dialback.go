package mesh

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/wait"
)

// A server that advertises a wrong address still works, over the links that it dials. But two such servers never
// reach each other, and that shows only when a third dies. So each server asks its peers to dial it back.
// journal/dialling-back.md has the reasons.

// Dialling is whether peers can dial this server at the address that it advertises.
type Dialling uint32

// The verdicts.
const (
	Untried Dialling = iota
	Dialable
	Undialable
	// RegionClosed is Undialable from other regions only, as its neighbours are. It is no worse a member than they.
	RegionClosed
)

const (
	dialBackPeers   = 3 // asked at a time
	dialBackTimeout = handshakeTimeout - time.Second
)

// Dialling takes no lock. Handler.Changed follows each change.
func (m *Mesh) Dialling() Dialling { return Dialling(m.dialling.Load()) }

// checkAddress asks until some peer has got through, and again if the address moves.
func (m *Mesh) checkAddress() {
	var proven, failed netip.AddrPort
	for gap := time.Duration(0); wait.Sleep(m.ctx, gap); {
		address := m.gossip.Address()
		if gap = timing.Retry; address == proven {
			continue
		}
		switch verdict, why := m.judgeAddress(); {
		case verdict == Untried:
			gap = timing.ShortPoll
		case verdict == Dialable:
			proven, failed = address, netip.AddrPort{}
			m.setDialling(Dialable)
		case verdict == Undialable && failed != address: // one failure may be the end of a cut, or of a pause
			failed = address
		case !m.setDialling(verdict):
		case verdict == RegionClosed:
			m.log.Error("other regions can't dial this server or its neighbours. Check the firewall, and --advertise", "advertised", address, "error", why)
		default:
			m.log.Error("other servers can't dial this one, so it is given no shard until they can. Check --advertise, what its name "+
				"resolves to on this machine (see /etc/hosts), and the firewall", "advertised", address, "error", why)
		}
	}
}

func (m *Mesh) setDialling(verdict Dialling) (changed bool) {
	if changed = Dialling(m.dialling.Swap(uint32(verdict))) != verdict; changed {
		m.gossip.Update(func(self *Member) { self.Undialable = verdict != Dialable })
		m.changed.Wake()
	}
	return changed
}

// judgeAddress goes by this server's own region only if no other answers, as an address may be good only within one.
func (m *Mesh) judgeAddress() (Dialling, error) {
	var self Member
	var far, near []Member
	for _, peer := range m.Members() {
		switch {
		case peer.ID == m.cfg.Self.ID:
			self = peer
		case m.gossip.Unconfirmed(peer.Address):
		case peer.Region == m.cfg.Self.Region:
			near = append(near, peer)
		default:
			far = append(far, peer)
		}
	}
	verdict, why := m.askToDial(self, far)
	if verdict == Untried {
		return m.askToDial(self, near)
	}
	if verdict == Undialable && m.regionIsClosed(self, near, far) {
		verdict = RegionClosed
	}
	return verdict, why
}

// regionIsClosed reports whether a neighbour that votes can dial this server, and can't be dialled from afar either.
func (m *Mesh) regionIsClosed(self Member, near, far []Member) bool {
	near = slices.DeleteFunc(near, func(n Member) bool { return !n.State.Up() })
	if unsuspected := slices.DeleteFunc(slices.Clone(near), func(n Member) bool { return n.Undialable }); len(unsuspected) > 0 {
		near = unsuspected
	}
	if len(near) == 0 {
		return false
	}
	neighbour := near[rand.N(len(near))]
	if within, _ := m.askToDial(self, []Member{neighbour}); within != Dialable {
		return false
	}
	fromAfar, _ := m.askToDial(neighbour, far)
	return fromAfar == Undialable
}

// askToDial has some of the peers dial a server. It takes any one success, since a failure may be the peer's own fault.
func (m *Mesh) askToDial(target Member, peers []Member) (verdict Dialling, why error) {
	ctx, cancel := context.WithTimeout(m.ctx, handshakeTimeout+timing.Stall)
	defer cancel()
	answers, asked := make(chan greeting, dialBackPeers), 0
	for _, i := range rand.Perm(len(peers))[:min(len(peers), dialBackPeers)] {
		if m.spawn(func() { answers <- m.askOne(ctx, target, peers[i]) }) {
			asked++
		}
	}
	for range asked {
		switch answer := <-answers; {
		case answer.Hello.ID == 0:
		case answer.DialError == "": // or it is of a release that doesn't try
			return Dialable, nil
		default:
			verdict, why = Undialable, fmt.Errorf("server %s at %s: %s", answer.Hello.ID, answer.Address, answer.DialError)
		}
	}
	return verdict, why
}

// dialRequest asks for a server to be looked for at an address.
type dialRequest struct {
	ID      quorum.ServerID
	Address string
}

// askOne returns the zero greeting if the peer doesn't answer.
func (m *Mesh) askOne(ctx context.Context, target, peer Member) greeting {
	ours := m.gossipGreeting(stepHello)
	ours.Dial = dialRequest{target.ID, target.Address}
	if _, theirs, err := m.dialAndGreet(ctx, peer.Address, firstByteLink, ours); err == nil && theirs.Hello.ID == peer.ID {
		return theirs
	}
	return greeting{}
}

// dialFor says what is wrong with the address that a greeting asks about, if anything.
func (m *Mesh) dialFor(theirs greeting) (failure string) {
	address, err := netip.ParseAddrPort(theirs.Dial.Address)
	if err == nil {
		err = m.mayGossipWith(theirs)
	}
	var found Member
	if err == nil {
		found, err = m.whoIsAt(address, dialBackTimeout)
	}
	switch {
	case err != nil:
		return err.Error()
	case found.ID != theirs.Dial.ID:
		return fmt.Sprintf("found server %s there", found.ID)
	}
	return ""
}
