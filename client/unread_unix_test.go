//go:build unix

package client

import (
	"net"
	"testing"
	"time"
)

// Nothing reads or flushes these connections, as in a process whose goroutines wait for a processor.
func TestAStarvedClientDoesNotBlameItsServer(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	// A watchdog that runs late never gives up, so each case is tried several times.
	givesUp := func(prepare func(*conn)) (silent bool) {
		for range 10 {
			cn := &conn{client: &Client{session: &session{}}, socket: socket}
			cn.watchdog = watchdog{timer: time.NewTimer(time.Hour), due: time.Now(), pinged: true}
			prepare(cn)
			silent = cn.silent() || silent
		}
		return silent
	}
	if !givesUp(func(*conn) {}) {
		t.Error("it stayed with a server that had left a ping unanswered")
	}
	if givesUp(func(cn *conn) { cn.watchdog.pingHeld = true }) {
		t.Error("it left a server that it had yet to send the ping to")
	}
	if givesUp(func(cn *conn) { cn.client.pace.roundTrip, cn.watchdog.pingHeld = maxRange, true; cn.releasePing() }) {
		t.Error("it left a server that it had only just sent the ping to")
	}
	server.Write([]byte("an answer"))
	socket.Read(make([]byte, 1)) // so the rest has arrived
	if givesUp(func(*conn) {}) {
		t.Error("it left a server whose answer was waiting to be read")
	}
}
