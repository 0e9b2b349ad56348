package hangup

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"
)

// A caller that closes this long after its last request, and has been sent nothing since, was waiting for an answer.
const patience = 20 * time.Millisecond

// Abandoned is GaveUp for a connection, with all that its Input knows. Layers above TCP must have a NetConn method.
func Abandoned(conn net.Conn) (gone bool) {
	return control(conn, func(fd int, secure bool) { gone = inputOf(conn).GaveUp(fd, secure) }) || gone
}

// control calls f with the connection's socket, if it has one. It reports whether that has been closed.
func control(conn net.Conn, f func(fd int, secure bool)) (closed bool) {
	for secure := false; ; {
		switch c := conn.(type) {
		case interface{ NetConn() net.Conn }:
			_, isTLS := c.(interface{ ConnectionState() tls.ConnectionState })
			conn, secure = c.NetConn(), secure || isTLS
		case syscall.Conn:
			raw, err := c.SyscallConn()
			return err != nil || raw.Control(func(fd uintptr) { f(int(fd), secure) }) != nil
		default:
			return false
		}
	}
}
