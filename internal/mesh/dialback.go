package mesh

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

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
		switch verdict, why := m.askForDialBack(); {
		case verdict == Untried:
			gap = timing.ShortPoll
		case verdict == Dialable:
			proven, failed = address, netip.AddrPort{}
			m.setDialling(Dialable)
		case failed != address: // one failure may be the end of a cut, or of a pause
			failed = address
		case m.setDialling(Undialable):
			m.log.Error("other servers can't dial this one, so it is given no shard until they can. Check --advertise, what its name "+
				"resolves to on this machine (see /etc/hosts), and the firewall", "advertised", address, "error", why)
		}
	}
}

func (m *Mesh) setDialling(verdict Dialling) (changed bool) {
	if changed = Dialling(m.dialling.Swap(uint32(verdict))) != verdict; changed {
		m.gossip.Update(func(self *Member) { self.Undialable = verdict == Undialable })
		m.changed.Wake()
	}
	return changed
}

// askForDialBack asks this server's own region only if no other answers, as an address may be good only within one.
func (m *Mesh) askForDialBack() (Dialling, error) {
	var far, near []Member
	for _, peer := range m.Members() {
		switch {
		case peer.ID == m.cfg.Self.ID || m.gossip.Unconfirmed(peer.Address):
		case peer.Region == m.cfg.Self.Region:
			near = append(near, peer)
		default:
			far = append(far, peer)
		}
	}
	if verdict, why := m.askSome(far); verdict != Untried {
		return verdict, why
	}
	return m.askSome(near)
}

// askSome takes any one success, since a failure may be the peer's own fault.
func (m *Mesh) askSome(peers []Member) (verdict Dialling, why error) {
	ctx, cancel := context.WithTimeout(m.ctx, handshakeTimeout+timing.Stall)
	defer cancel()
	answers, asked := make(chan greeting, dialBackPeers), 0
	for _, i := range rand.Perm(len(peers))[:min(len(peers), dialBackPeers)] {
		if m.spawn(func() { answers <- m.askOne(ctx, peers[i]) }) {
			asked++
		}
	}
	for range asked {
		switch answer := <-answers; {
		case answer.Hello.ID == 0:
		case answer.DialBackError == "": // or it is of a release that doesn't try
			return Dialable, nil
		default:
			verdict, why = Undialable, fmt.Errorf("server %s at %s: %s", answer.Hello.ID, answer.Address, answer.DialBackError)
		}
	}
	return verdict, why
}

// askOne returns the zero greeting if the peer doesn't answer.
func (m *Mesh) askOne(ctx context.Context, peer Member) greeting {
	ours := m.gossipGreeting(stepHello)
	ours.DialBack = true
	if _, theirs, err := m.dialAndGreet(ctx, peer.Address, firstByteLink, ours); err == nil && theirs.Hello.ID == peer.ID {
		return theirs
	}
	return greeting{}
}

// dialBack says what is wrong with the address in a greeting, if anything.
func (m *Mesh) dialBack(theirs greeting) (failure string) {
	address, err := netip.ParseAddrPort(theirs.Address)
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
	case found.ID != theirs.Hello.ID:
		return fmt.Sprintf("found server %s there", found.ID)
	}
	return ""
}
