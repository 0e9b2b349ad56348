package connlimit

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

type listener struct {
	*net.TCPListener
	limiter *Limiter
	life    context.Context
	stop    context.CancelFunc
	start   sync.Once
	ready   chan *Conn
}

// Listen puts a port under the Limiter. Accept returns a *Conn, which whoever serves it
// must admit once it has authenticated.
func (l *Limiter) Listen(port *net.TCPListener) net.Listener {
	p := &listener{TCPListener: port, limiter: l, ready: make(chan *Conn, 2*slots)}
	p.life, p.stop = context.WithCancel(context.Background())
	return p
}

func (p *listener) Accept() (net.Conn, error) {
	p.start.Do(func() { go p.acceptAll() }) // until the server is ready, callers wait in the kernel
	select {
	case c := <-p.ready:
		return c, nil
	case <-p.life.Done():
		return nil, net.ErrClosed
	}
}

// Close also drops the connections that Accept has not returned.
func (p *listener) Close() error {
	p.stop()
	if p.limiter.secured { // otherwise the silent ones are being served
		for _, c := range p.limiter.waitingAt(p) {
			c.evictUpTo(queued)
		}
	}
	for drained := false; !drained; {
		select {
		case c := <-p.ready:
			c.evict()
		default:
			drained = true
		}
	}
	return p.TCPListener.Close()
}

func (p *listener) acceptAll() {
	l := p.limiter
	for l.accepts.Wait(p.life) == nil {
		tcp, err := p.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var c *Conn
		if err == nil {
			c = &Conn{Conn: tcp, tcp: tcp, limiter: l, port: p, source: sourceOf(tcp.RemoteAddr())}
			c.metered.Store(l.secured)
			l.add(c)
		}
		for victim := l.excess(); victim != nil; victim = l.excess() {
			victim.evict()
		}
		switch {
		case err != nil:
			time.Sleep(timing.ShortPoll)
		case p.life.Err() != nil: // Close may have missed it
			c.evict()
		case !l.secured: // otherwise dispatch passes it on
			select {
			case p.ready <- c:
			case <-p.life.Done():
				c.evict()
			}
		}
	}
}

// sourceOf counts a whole IPv6 /64 as one source, since one machine can have all of it.
func sourceOf(addr net.Addr) netip.Addr {
	tcp, _ := addr.(*net.TCPAddr)
	ip := tcp.AddrPort().Addr().Unmap()
	if ip.Is6() {
		return netip.PrefixFrom(ip, 64).Masked().Addr()
	}
	return ip
}
