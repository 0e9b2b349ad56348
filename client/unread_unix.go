//go:build unix

package client

import (
	"net"
	"syscall"
)

// hasUnread reports whether bytes are waiting in the kernel for this process to read them.
func hasUnread(socket net.Conn) (waiting bool) {
	switch s := socket.(type) {
	case interface{ NetConn() net.Conn }:
		return hasUnread(s.NetConn())
	case *net.TCPConn:
		if raw, err := s.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { // a closed socket has nothing
				n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
				waiting = n > 0
			})
		}
	}
	return waiting
}
