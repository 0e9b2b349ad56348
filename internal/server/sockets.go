package server

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/socket/connlimit"
)

// sockets are the three ports that a server is given, and their public names.
type sockets struct {
	peers      net.Listener
	packets    net.PacketConn
	resp, http net.Listener // nil if not asked for

	limiter *connlimit.Limiter // of the TCP ports together
	keys    *auth.Keyring      // nil without credentials

	address, httpAddress string
	publicAddress        string // of the first port, if clients reach it under another host than servers do
}

func listen(cfg Config) (_ *sockets, err error) {
	s := &sockets{}
	if s.keys, err = auth.Open(cfg.Credentials); err != nil {
		return nil, err
	}
	if s.limiter, err = connlimit.New(s.keys != nil); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	for _, port := range []struct {
		flag, addr string
		listener   *net.Listener
	}{{"listen", cfg.Listen, &s.peers}, {"resp", cfg.RESP, &s.resp}, {"http", cfg.HTTP, &s.http}} {
		if port.addr == "" && port.listener != &s.peers {
			continue
		}
		addr, err := net.ResolveTCPAddr("tcp", port.addr)
		if err != nil {
			return nil, fmt.Errorf("--%s: %w", port.flag, err)
		}
		if !addr.IP.IsLoopback() && s.keys == nil && !cfg.Insecure {
			return nil, fmt.Errorf("--%s %s is open beyond this machine, and anyone who reaches it could read and write: give --credentials (see 'theseus credentials new'), or --insecure if that is meant", port.flag, port.addr)
		}
		tcp, err := listenConfig.Listen(context.Background(), "tcp", addr.String())
		if err != nil {
			return nil, fmt.Errorf("--%s: %w", port.flag, err)
		}
		*port.listener = s.limiter.Listen(tcp.(*net.TCPListener))
	}
	if s.packets, err = net.ListenPacket("udp", s.peers.Addr().String()); err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	if host, _, err := net.SplitHostPort(cfg.Advertise); err == nil {
		s.address = underHost(cfg.Advertise, host) // without brackets that the host doesn't need
	} else {
		hostname, _ := os.Hostname()
		s.address = reachableAt(s.peers, hostname)
	}
	if s.http != nil {
		host, _, _ := net.SplitHostPort(s.address)
		s.httpAddress = reachableAt(s.http, host)
	}
	if cfg.PublicHost != "" {
		s.publicAddress, s.httpAddress = underHost(s.address, cfg.PublicHost), underHost(s.httpAddress, cfg.PublicHost)
	}
	s.secureFrontends()
	return s, nil
}

// secureFrontends leaves the first port to the mesh, which must tell servers from clients.
func (s *sockets) secureFrontends() {
	if s.keys != nil && s.resp != nil {
		s.resp = s.keys.SecureRedis(s.resp)
	}
	if s.keys != nil && s.http != nil {
		s.http = s.keys.SecureHTTP(s.http)
	}
}

// reachableAt is the listener's address, under host if it listens everywhere.
func reachableAt(l net.Listener, host string) string {
	addr := l.Addr().(*net.TCPAddr)
	if addr.IP.IsUnspecified() {
		return net.JoinHostPort(host, fmt.Sprint(addr.Port))
	}
	return addr.String()
}

// underHost keeps an address's port. An empty address stays empty.
func underHost(address, host string) string {
	if _, port, err := net.SplitHostPort(address); err == nil {
		return net.JoinHostPort(host, port)
	}
	return ""
}

func (s *sockets) close() {
	s.limiter.Close()
	for _, c := range []io.Closer{s.peers, s.packets, s.resp, s.http} {
		if c != nil {
			c.Close()
		}
	}
}

// An idle connection ends once it has answered no probe for frontend.Timeout (see limitUnsent).
// So several probes must fit in that time, or one lost packet would end it.
var listenConfig = net.ListenConfig{
	Control:         limitUnsent,
	KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 2 * time.Second},
}
