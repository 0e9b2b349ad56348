package native_test

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// upgradedSocket returns a raw WebSocket, which has sent early along with its request.
func upgradedSocket(t *testing.T, s *frontendtest.Server, early string) (*net.TCPConn, *bufio.Reader) {
	site := httptest.NewServer(s.Frontend.WebSocket(frontend.Origins{}))
	t.Cleanup(site.Close)
	conn, err := net.Dial("tcp", site.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	io.WriteString(conn, "GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
		"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n"+early)
	in := bufio.NewReader(conn)
	if res, err := http.ReadResponse(in, nil); err != nil || res.StatusCode != http.StatusSwitchingProtocols {
		t.Fatal(res, err)
	}
	return conn.(*net.TCPConn), in
}

const zeroMask = "\x00\x00\x00\x00"

func TestAWebSocketEndsWithItsSessionInHalfATextMessage(t *testing.T) {
	conn, in := upgradedSocket(t, frontendtest.NewCluster(t).Add("a"), "")
	conn.Write(masked(encode(hello)))
	in.Peek(1)
	conn.Write(append(masked([]byte{0x7f, 0, 0, 0}), "\x81\xfd"+zeroMask+"x"...)) // a bad frame comes first
	if _, err := io.Copy(io.Discard, in); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the socket has outlived its session")
	}
}

func TestWebSocketFramesWithNoDataAreBounded(t *testing.T) {
	for name, frames := range map[string]string{
		"pings":           strings.Repeat("\x89\x80"+zeroMask, 600),
		"pongs":           strings.Repeat("\x8a\x81"+zeroMask+"x", 500),
		"empty messages":  strings.Repeat("\x82\x80"+zeroMask, 600),
		"empty fragments": "\x02\x80" + zeroMask + strings.Repeat("\x00\x80"+zeroMask, 600) + "\x80\x80" + zeroMask,
		"long headers":    strings.Repeat("\x82\xff"+zeroMask+zeroMask+zeroMask, 250),
	} {
		for _, early := range []bool{false, true} {
			s := frontendtest.NewCluster(t).Add("a")
			sent := frames + string(masked(encode(hello, putRequest("a", nil))))
			conn, in := upgradedSocket(t, s, map[bool]string{true: sent}[early])
			io.WriteString(conn, map[bool]string{false: sent}[early])
			conn.CloseWrite()
			if io.Copy(io.Discard, in); s.Frontend.Hellos() > 0 {
				t.Errorf("%s, early %v: the server read them all", name, early)
			}
		}
	}
}

func TestAHelloInThousandsOfMessagesIsRefused(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	conn, in := upgradedSocket(t, s, "")
	long := &pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: frame.Version, Token: strings.Repeat("t", 3000)}}
	var messages []byte
	for _, c := range encode(long) {
		messages = append(messages, masked([]byte{c})...)
	}
	conn.Write(messages)
	conn.CloseWrite()
	if io.Copy(io.Discard, in); s.Frontend.Hellos() > 0 {
		t.Error("the server read them all")
	}
}

// Each byte is a message that ends in an empty fragment, and the frames' headers come in pieces.
func TestAWebSocketMayPingAndEndMessagesWithEmptyFragments(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	conn, in := upgradedSocket(t, s, strings.Repeat("\x89\x80"+zeroMask, 20))
	for _, c := range encode(hello, putRequest("a", make([]byte, 2000))) {
		io.WriteString(conn, "\x02")
		io.WriteString(conn, "\x81"+zeroMask+string([]byte{c})+"\x80\x80"+zeroMask)
	}
	conn.CloseWrite()
	answers, _ := io.ReadAll(in)
	if !bytes.HasPrefix(answers, bytes.Repeat([]byte("\x8a\x00"), 20)) || s.Requests.Load() != 1 {
		t.Errorf("%d requests were served, with the answers %.60q", s.Requests.Load(), answers)
	}
}
