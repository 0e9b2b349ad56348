//go:build !linux

package hangup

import "net"

// GaveUp needs Linux. Elsewhere every caller is taken to be waiting.
func GaveUp(fd int, secure bool) bool { return false }

// Read is conn.Read.
func (*Input) Read(conn *net.TCPConn, b []byte) (int, error) { return conn.Read(b) }

func socketState(int) state { return state{} }
