package server

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// Linux ends an idle connection at the first probe that is due after its user timeout, if the last went unanswered.
func TestAnIdleConnectionOutlivesLostProbes(t *testing.T) {
	listener, err := listenConfig.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	socket, _ := conn.(*net.TCPConn).SyscallConn()
	option := func(name int) (n int) {
		_ = socket.Control(func(fd uintptr) { n, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, name) })
		return n
	}
	timeout, idle, interval := option(unix.TCP_USER_TIMEOUT)/1000, option(unix.TCP_KEEPIDLE), option(unix.TCP_KEEPINTVL)
	if idle+4*interval >= timeout {
		t.Errorf("probes after %d s and then every %d s: fewer than five fit in %d s", idle, interval, timeout)
	}
}
