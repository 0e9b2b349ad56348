//go:build !unix

package client

import "net"

func hasUnread(net.Conn) bool { return false }
