package mesh

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/socket/connlimit"
	"github.com/theseus-mem/theseus/internal/wait"
)

// The first byte of a connection says what it is. With keys, it comes inside TLS.
const (
	firstByteClient = 'C'
	firstByteLink   = 'L'
	firstByteGossip = 'G'
)

// dial is the only place where a connection to another server is made.
func (m *Mesh) dial(ctx context.Context, address string) (*handshake, error) {
	var dialer net.Dialer
	tcp, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if m.cfg.Keys == nil {
		return m.newHandshake(ctx, tcp), nil
	}
	conn, err := m.cfg.Keys.DialPeer(ctx, tcp)
	if err == nil {
		return m.newHandshake(ctx, conn), nil
	}
	if ctx.Err() == nil {
		m.warnOfKeys("cannot secure a connection to another server; has it the same credentials?", address, err)
	}
	return nil, err
}

func (m *Mesh) acceptAll() {
	for {
		conn, err := m.cfg.Listener.Accept()
		switch {
		case err == nil:
			if !m.spawn(func() { m.accept(conn) }) {
				_ = conn.Close()
			}
		case errors.Is(err, net.ErrClosed) || m.ctx.Err() != nil:
			return
		default: // most likely out of file descriptors, which passes
			m.log.Warn("cannot accept a connection", "error", err)
			wait.Sleep(m.ctx, timing.Retry/4)
		}
	}
}

// accept is the only place where a connection is taken in.
func (m *Mesh) accept(conn net.Conn) {
	ctx, cancel := context.WithTimeout(m.ctx, firstByteTimeout)
	defer cancel()
	h := m.newHandshake(ctx, conn)
	first, err := peek(conn)
	if err != nil {
		return
	}
	isPeer, err := h.secure(first)
	if err != nil {
		m.warnOfKeys("turned a connection away", conn.RemoteAddr().String(), err)
		return
	}
	if !isPeer {
		if m.cfg.Clients != nil && h.keep() {
			go m.cfg.Clients(h.conn) // not ours to wait for
		}
		return
	}
	connlimit.Of(conn).AdmitPeer()
	defer time.AfterFunc(handshakeTimeout, cancel).Stop()
	if err = binary.Read(h.conn, binary.BigEndian, &first); err != nil {
		return
	}
	switch first {
	case firstByteLink:
		err = h.acceptLink()
	case firstByteGossip:
		err = h.acceptGossip()
	default:
		err = fmt.Errorf("unknown first byte %#x", first)
	}
	if err != nil {
		m.log.Debug("turned a connection away", "from", conn.RemoteAddr(), "error", err)
	}
}

// peek returns the first byte and leaves it in the socket.
func peek(conn net.Conn) (byte, error) {
	bare, ok := conn.(syscall.Conn)
	if !ok {
		return 0, errors.ErrUnsupported
	}
	raw, err := bare.SyscallConn()
	if err != nil {
		return 0, err
	}
	var b [1]byte
	var n int
	err = raw.Read(func(fd uintptr) bool {
		var err error
		n, _, err = syscall.Recvfrom(int(fd), b[:], syscall.MSG_PEEK)
		return err != syscall.EAGAIN
	})
	if err == nil && n < 1 {
		err = io.EOF
	}
	return b[0], err
}
