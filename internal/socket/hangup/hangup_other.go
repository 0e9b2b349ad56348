//go:build !linux

package hangup

import "net"

// GaveUp needs Linux. Elsewhere every caller is taken to be waiting.
func GaveUp(fd int, secure bool) bool { return false }

// Read is conn.Read.
func (in *Input) Read(conn *net.TCPConn, b []byte) (int, error) {
	n, err := conn.Read(b)
	in.readAt.Store(processPulse().beat())
	return n, err
}

func socketState(int) state { return state{} }
