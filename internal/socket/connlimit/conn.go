package connlimit

import (
	"container/list"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/socket/hangup"
)

// The reasons for which a client is not admitted.
var (
	ErrTooManyClients = fmt.Errorf("%w: this server has as many clients as its file descriptors allow; use another", api.ErrUnavailable)
	errEvicted        = fmt.Errorf("%w: the connection took too long to authenticate", api.ErrUnavailable)
	errTooManyBytes   = errors.New("too much was sent before authenticating")
)

type state uint8

const (
	silent state = iota
	queued
	handshaking
	client // admitted, and counted against the budget of descriptors
	peer   // admitted, and using the reserve
	closed
)

// Conn is a TCP connection that a Limiter accounts for. A nil Conn stands for one that
// came from an ordinary listener, and can always be admitted.
type Conn struct {
	net.Conn
	tcp     *net.TCPConn
	input   hangup.Input
	limiter *Limiter
	port    *listener
	source  netip.Addr

	watchID int32 // these two belong to the poller
	pieces  int

	metered atomic.Bool  // reads count toward maxHandshakeBytes
	read    atomic.Int64 // while metered

	// Guarded by the limiter's mutex.
	state    state
	class    class
	inPool   *list.Element // of waiting or handshaking
	inQueue  *list.Element
	queuedAt time.Time
	accepted time.Time
	granted  time.Time
	expiry   *time.Timer
}

// Of finds the Conn beneath layers such as TLS, which must have a NetConn method.
func Of(conn net.Conn) *Conn {
	for {
		switch c := conn.(type) {
		case *Conn:
			return c
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil
		}
	}
}

// AdmitClient lifts the bounds on a connection that has shown a valid token, or needs
// none. It may be called again.
func (c *Conn) AdmitClient() error {
	if c == nil {
		return nil
	}
	l := c.limiter
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case c.state == client:
		return nil
	case c.state == closed:
		return errEvicted
	case l.stats.Clients >= l.maxClients():
		return ErrTooManyClients
	}
	l.settle(c, client)
	l.stats.Clients++
	c.metered.Store(false)
	return nil
}

// AdmitPeer lifts the bounds on a connection from another server.
func (c *Conn) AdmitPeer() {
	if c == nil {
		return
	}
	l := c.limiter
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.state > handshaking {
		return
	}
	l.settle(c, peer)
	c.metered.Store(false)
	if len(l.peers) >= maxPeerSources {
		clear(l.peers)
	}
	l.peers[c.source] = true
}

func (c *Conn) Read(b []byte) (int, error) {
	if !c.metered.Load() {
		return c.input.Read(c.tcp, b)
	}
	left := int(maxHandshakeBytes - c.read.Load())
	if left <= 0 {
		return 0, errTooManyBytes
	}
	n, err := c.input.Read(c.tcp, b[:min(len(b), left)])
	c.read.Add(int64(n))
	return n, err
}

// Input is for package hangup.
func (c *Conn) Input() *hangup.Input { return &c.input }

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.tcp.SyscallConn() }

// CloseWrite is as for a TCP connection.
func (c *Conn) CloseWrite() error { return c.tcp.CloseWrite() }

// CloseDescriptor is for a caller that has duplicated it. The connection counts until Close.
func (c *Conn) CloseDescriptor() error { return c.tcp.Close() }

// Close may be called more than once.
func (c *Conn) Close() error {
	c.release(closed)
	return c.Conn.Close()
}

// evict closes the connection, unless it has been admitted meanwhile.
func (c *Conn) evict() { c.evictUpTo(handshaking) }

func (c *Conn) evictUpTo(latest state) (evicted bool) {
	if evicted = c.release(latest); evicted {
		_ = c.Conn.Close() // not under the mutex, as it waits for readers to leave
	}
	return evicted
}

// release stops counting the connection, unless it has got beyond the given state.
func (c *Conn) release(latest state) (released bool) {
	l := c.limiter
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case c.state > latest:
		return false
	case c.state > handshaking:
		if c.state == client {
			l.stats.Clients--
		}
		c.state = closed
		return true
	case c.state == handshaking:
		if left := grace - time.Since(c.granted); left > 0 {
			l.penalize(left)
		}
	}
	if latest != closed {
		l.stats.Dropped++
	}
	l.settle(c, closed)
	return true
}

// received is told how much a waiting connection has sent so far, which stays unread, and how that begins.
// It closes the connection if the caller has hung up or sent more than a ClientHello. It queues the
// connection once a handshake would have something to work on.
func (c *Conn) received(unread int, head []byte, hungUp bool) {
	if c.pieces++; hungUp || unread > maxFirstBytes || c.pieces > maxPieces {
		c.evictUpTo(queued)
	} else if unread > 0 && (!partOfRecord(unread, head) || c.pieces >= maxPieces/2) {
		c.limiter.mu.Lock()
		defer c.limiter.mu.Unlock()
		c.limiter.enqueue(c)
	}
}

const (
	handshakeRecord  = 0x16
	recordHeaderSize = 5
)

// partOfRecord reports whether the bytes are the start of a TLS handshake record, but not all of it.
func partOfRecord(unread int, head []byte) bool {
	if len(head) == 0 || head[0] != handshakeRecord {
		return false
	}
	return len(head) < recordHeaderSize || unread < recordHeaderSize+int(binary.BigEndian.Uint16(head[3:]))
}
