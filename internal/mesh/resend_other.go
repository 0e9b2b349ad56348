//go:build !linux

package mesh

import "net"

func resendSoon(net.Conn) {}
