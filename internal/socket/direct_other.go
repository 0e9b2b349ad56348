//go:build !linux

package socket

import "net"

// direct is never made on this system.
type direct struct{}

func newDirect(net.Conn) *direct         { return nil }
func (*direct) read([]byte) (int, error) { panic("unreachable") }
func (*direct) write([]byte) int         { panic("unreachable") }
