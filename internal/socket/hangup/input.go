package hangup

import (
	"net"
	"sync/atomic"
	"time"
)

// Plenty of unread bytes may have filled a socket's buffer. Linux's smallest default window is twice as large.
const Plenty = 16 << 10

// Input notes how long a connection's bytes lay in the kernel, which can be told only before they are read. The zero value is ready.
//
// An open connection is no proof of a caller. Its close queues behind whatever a full buffer holds back, and a proxy may never pass it on.
type Input struct {
	gone   atomic.Bool // the caller closed while its bytes lay unread
	heldUp atomic.Bool // Plenty of them did, so a close may be hidden
	stale  atomic.Bool // they lay for so long that any caller may have given up

	// Only reads touch these.
	lastRead   time.Time
	staleBytes int    // that have yet to be read
	sentBefore uint64 // bytes, when those were found
}

// inputOf returns nil if no layer of the connection has an Input.
func inputOf(conn net.Conn) *Input {
	for {
		switch c := conn.(type) {
		case interface{ Input() *Input }:
			return c.Input()
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil
		}
	}
}

// GaveUp is the function of that name, with what the input has shown. The Input may be nil.
func (in *Input) GaveUp(fd int, secure bool) bool {
	return in != nil && (in.gone.Load() || in.heldUp.Load() && socketState(fd).closed) || GaveUp(fd, secure)
}

// InDoubt reports whether a caller that is not known to have given up may have done so unseen. Ask Abandoned first.
func InDoubt(conn net.Conn) bool {
	in := inputOf(conn)
	if in == nil || !in.stale.Load() && !in.heldUp.Load() {
		return false
	}
	s := stateOf(conn)
	if in.heldUp.Load() && (s.closed || s.unread >= Plenty) {
		return true
	}
	in.heldUp.Store(false)
	return in.stale.Load() && !s.closed // or else it closed as it sent
}

// Uncover lets a close through that a full buffer may be hiding, for a reader whose requests come in long pipelines.
// readAhead must take bytes off the connection without acting on them, and return how many. It is called only when there are some.
func Uncover(conn net.Conn, readAhead func() int) {
	const mostUnsent = 16 << 20 // that a caller's kernel holds for a socket that it has closed
	in := inputOf(conn)
	if in == nil || !in.heldUp.Load() {
		return
	}
	s := stateOf(conn)
	for total, round := 0, Plenty; !s.closed && total < mostUnsent; s = stateOf(conn) {
		if s.unread > 0 {
			n := readAhead()
			if total, round = total+n, round+n; n == 0 {
				return // there is no room, so the doubt stays
			}
		} else if round < Plenty {
			break
		} else {
			round = 0
			time.Sleep(s.roundTrip + patience/2)
		}
	}
	in.heldUp.Store(s.closed)
}

// state is a socket's at one moment.
type state struct {
	closed    bool // by the caller
	unread    int  // bytes
	roundTrip time.Duration
}

func stateOf(conn net.Conn) state {
	s := state{closed: true}
	control(conn, func(fd int, _ bool) { s = socketState(fd) })
	return s
}
