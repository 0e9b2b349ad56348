package mesh

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/wait"
)

// Gossip carries IP addresses, so an advertised name is resolved by its own server. The name may still be the last
// machine's at the start, and may be given to the next machine before the end. So it is followed only to this server.

// advertised turns an address into one that other machines can dial.
func advertised(address string) (string, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return "", err
	}
	ip := resolved.AddrPort().Addr().Unmap()
	if !ip.IsValid() || ip.IsUnspecified() {
		if ip, err = ownIP(); err != nil {
			return "", err
		}
	}
	return netip.AddrPortFrom(ip, uint16(resolved.Port)).String(), nil
}

// ownIP picks this machine's first address, preferring IPv4.
func ownIP() (netip.Addr, error) {
	addresses, err := net.InterfaceAddrs()
	best := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	for _, address := range addresses {
		prefix, err := netip.ParsePrefix(address.String())
		if ip := prefix.Addr(); err == nil && ip.IsGlobalUnicast() && (best.IsLoopback() || (best.Is6() && ip.Is4())) {
			best = ip
		}
	}
	return best, err
}

// followName looks the advertised name up again: often until some peer has dialled this server, and then seldom.
func (m *Mesh) followName() {
	name, _, _ := net.SplitHostPort(m.cfg.Advertise) // empty if nothing is advertised
	if _, err := netip.ParseAddr(name); err == nil || name == "" {
		return
	}
	for gap := timing.Resend; wait.Sleep(m.ctx, gap); {
		if address, moved := m.newAddressOf(name); moved {
			m.log.Info("the advertised name has moved", "name", name, "from", m.gossip.Address(), "to", address)
			m.gossip.Move(address)
		}
		if m.dialledByPeer.Load() {
			gap = min(2*gap, timing.Notice)
		}
	}
}

// newAddressOf reports whether the name has left the present address for one that is more likely to be this server's.
// Behind NAT a server may be unable to dial itself, so silence there is accepted if no peer has got through here.
func (m *Mesh) newAddressOf(name string) (_ netip.AddrPort, moved bool) {
	ctx, cancel := context.WithTimeout(m.ctx, timing.Gossip)
	defer cancel()
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
	present := m.gossip.Address()
	if err != nil || slices.ContainsFunc(ips, func(ip netip.Addr) bool { return ip.Unmap() == present.Addr() }) {
		return present, false
	}
	slices.SortFunc(ips, func(a, b netip.Addr) int { return a.Unmap().Compare(b.Unmap()) }) // IPv4 first
	for _, ip := range ips {
		address := netip.AddrPortFrom(ip.Unmap(), present.Port())
		if found, _ := m.whoIsAt(address, timing.Stall); found.Boot == m.hello().member().Boot && found.ID == m.cfg.Self.ID || found.ID == 0 && !m.dialledByPeer.Load() {
			return address, true
		}
	}
	return present, false
}

// whoIsAt returns the zero Member if no server answers. It asks for a link with nobody, which every server refuses by name.
func (m *Mesh) whoIsAt(address netip.AddrPort, timeout time.Duration) (Member, error) {
	ctx, cancel := context.WithTimeout(m.ctx, timeout)
	defer cancel()
	_, theirs, err := m.dialAndGreet(ctx, address.String(), firstByteLink, m.gossipGreeting(stepHello))
	if err != nil {
		return Member{}, err
	}
	return theirs.Hello.member(), nil
}
