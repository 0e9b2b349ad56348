package native_test

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// masked is a binary WebSocket message of under 64 KB, whose mask flips one bit of each byte.
func masked(payload []byte) []byte {
	message := append(binary.BigEndian.AppendUint16([]byte{0x82, 0x80 | 126}, uint16(len(payload))), 4, 4, 4, 4)
	for _, c := range payload {
		message = append(message, c^4)
	}
	return message
}

// The server reads a message in pieces, one of which ends at 16 KiB. An add ends one byte beyond that, and the connection breaks in the same piece.
func TestAWebSocketThatBreaksInMidMessageInventsNoRequest(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	s.Intercept(func(req api.Request, done func(api.Result)) {
		if req.Op == api.Add && req.Delta != 1 {
			t.Errorf("an add of 1 was applied as one of %d", req.Delta)
		} else if req.Op == api.Add {
			t.Error("the add arrived whole, so this test no longer cuts the piece in which it ends")
		}
		done(api.Result{})
	})
	ended := make(chan struct{})
	site := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer close(ended)
		s.Frontend.WebSocket(frontend.Origins{}).ServeHTTP(w, r)
	}))
	site.Config.ConnContext = frontend.WithConn
	site.Start()
	defer site.Close()

	add := &pb.Request{Id: 3, Op: pb.Op_OP_UPDATE, Name: []byte("score"), Update: &pb.Update{Action: pb.Action_ACTION_ADD, Delta: 1}}
	var start []byte
	for size := 16000; len(start) <= 16<<10; size++ {
		start = encode(putRequest("mesh", make([]byte, size)), add)
	}
	message := masked(append(start, encode(putRequest("mesh", make([]byte, 30000)))...))

	conn, err := net.Dial("tcp", site.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
		"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")
	in := bufio.NewReader(conn)
	if res, err := http.ReadResponse(in, nil); err != nil || res.StatusCode != http.StatusSwitchingProtocols {
		t.Fatal(res, err)
	}
	conn.Write(masked(encode(hello)))
	in.Peek(1) // its answer
	conn.Write(message[:len(start)+100])
	conn.(*net.TCPConn).CloseWrite()
	io.Copy(io.Discard, in)
	if <-ended; s.Requests.Load() == 0 {
		t.Error("the put, which arrived whole, was not applied")
	}
}
