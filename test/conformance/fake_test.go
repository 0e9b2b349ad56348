package conformance

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// fake is a scripted server, over TCP and WebSocket. It answers hellos and pings
// by itself, and hands the test every other request.
type fake struct {
	t         *testing.T
	self      *pb.Server
	scheme    string
	ranking   atomic.Pointer[[]*pb.Server] // what a hello is advised
	silent    atomic.Bool                  // it answers nothing
	unwell    atomic.Bool                  // its hello says to move
	old       atomic.Bool                  // it gives no clock, and so offers no retries
	foreign   atomic.Bool                  // it is of another cluster
	plain     atomic.Bool                  // its frames have no checksums
	withdraws atomic.Bool                  // it knows Retry.withdraw
	maxChain  atomic.Uint32                // what its hello allows
	limits    atomic.Pointer[pb.Response]  // likewise
	ignored   atomic.Pointer[time.Time]    // when the first request came while it was silent
	left      atomic.Pointer[time.Time]    // when a connection last ended
	lateHello atomic.Int64                 // how long it takes over its next hello
	firstPing atomic.Uint64                // its id
	open      atomic.Int32                 // connections
	hellos    chan request
	requests  chan request
}

// request is one that a fake has received.
type request struct {
	*pb.Request
	server *fake
	conn   *fakeConn
}

// fakeConn is a fake's end of a connection.
type fakeConn struct {
	net.Conn
	ended    atomic.Bool
	lastPing atomic.Uint64 // its id, whether it was answered or not
	inFrame  sync.Mutex    // keeps the answer to a ping out of the middle of a frame that is sent in parts
}

// newFakes starts a server in each of the regions given. Each advises them all, in that order.
func newFakes(t *testing.T, secure *tls.Config, regions ...string) (fakes []*fake) {
	listen := func() net.Listener {
		l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
		t.Cleanup(func() { l.Close() })
		if secure != nil {
			return tls.NewListener(l, secure)
		}
		return l
	}
	var ranking []*pb.Server
	for i, region := range regions {
		native, web := listen(), listen()
		f := &fake{t: t, scheme: "http://", hellos: make(chan request, 1000), requests: make(chan request, 1000)}
		if secure != nil {
			f.scheme = "https://"
		}
		f.self = &pb.Server{Id: fmt.Sprint("server", i), Region: region, Address: native.Addr().String(), Http: web.Addr().String()}
		fakes, ranking = append(fakes, f), append(ranking, f.self)
		t.Cleanup(f.explainFailure)
		go f.accept(native)
		go (&http.Server{Handler: f, ErrorLog: log.New(io.Discard, "", 0)}).Serve(web)
	}
	for _, f := range fakes {
		f.ranking.Store(&ranking)
	}
	return fakes
}

// explainFailure shows whether the client has gone elsewhere than the scene expected.
func (f *fake) explainFailure() {
	if f.t.Failed() {
		f.t.Logf("%s was left with %d hellos and %d requests", f.self.Id, len(f.hellos), len(f.requests))
	}
}

func (f *fake) target(l *language) string {
	if l.webSocket {
		return f.scheme + f.self.Http
	}
	return f.self.Address
}

func (f *fake) accept(l net.Listener) {
	for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
		go func() {
			io.CopyN(io.Discard, conn, 1) // the byte C
			f.serve(conn)
		}()
	}
}

func (f *fake) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if socket, err := websocket.Accept(w, r, nil); err == nil {
		f.serve(abrupt{websocket.NetConn(r.Context(), socket, websocket.MessageBinary), socket})
	}
}

// abrupt is a WebSocket that closes without a handshake, as a dying server's does.
type abrupt struct {
	net.Conn
	socket *websocket.Conn
}

func (a abrupt) Close() error { return a.socket.CloseNow() }

// serve drops a client whose frames, after the first, aren't checksummed correctly.
func (f *fake) serve(socket net.Conn) {
	conn := &fakeConn{Conn: socket}
	f.open.Add(1)
	defer func() {
		f.left.Store(new(time.Now()))
		conn.ended.Store(true)
		f.open.Add(-1)
		conn.Close()
	}()
	for header := make([]byte, 4); ; header = make([]byte, 12) {
		if _, err := io.ReadFull(conn, header); err != nil {
			return
		}
		length := header[max(0, len(header)-8):] // the only word, or the second of three
		body := make([]byte, min(binary.BigEndian.Uint32(length), 2<<20))
		r := request{new(pb.Request), f, conn}
		if _, err := io.ReadFull(conn, body); err != nil || proto.Unmarshal(body, r.Request) != nil {
			return
		}
		if r.Op == pb.Op_OP_PING {
			conn.lastPing.Store(r.Id)
		}
		switch {
		case len(header) == 4 && !r.Hello.GetFrameChecksums(), len(header) == 12 && string(header) != string(checksummed(body)[:12]):
			return
		case f.silent.Load():
			f.ignored.CompareAndSwap(nil, new(time.Now()))
		case r.Op == pb.Op_OP_HELLO:
			time.Sleep(time.Duration(f.lateHello.Swap(0)))
			r.reply(&pb.Response{MaxRequests: f.limits.Load().GetMaxRequests(), RequestsPerS: f.limits.Load().GetRequestsPerS(),
				Advice: f.advice(), FrameChecksums: true, TokenLifeMs: tokenLife(r.Hello), Connection: []byte(f.self.Id), Withdraws: f.withdraws.Load(), MaxChain: f.maxChain.Load()})
			f.hellos <- r
		case r.Op == pb.Op_OP_PING:
			f.firstPing.CompareAndSwap(0, r.Id)
			r.reply(&pb.Response{})
		case r.Op != pb.Op_OP_UNWATCH:
			f.requests <- r
		}
	}
}

// tokenLife makes the token "brief" last two seconds.
func tokenLife(hello *pb.Hello) uint64 {
	if hello.Token == "brief" {
		return 2000
	}
	return 0
}

// now is the cluster clock, which is a day ahead of this machine's.
func (f *fake) now() uint64 { return uint64(time.Now().Add(24 * time.Hour).UnixMicro()) }

func (f *fake) advice() *pb.Advice {
	if f.foreign.Load() {
		return &pb.Advice{Cluster: "strangers", Server: f.self}
	}
	return &pb.Advice{Cluster: "fakes", Server: f.self, Servers: *f.ranking.Load(), Move: f.unwell.Load()}
}

const anyOp = pb.Op_OP_UNSPECIFIED

func (f *fake) take(from chan request, op pb.Op) request {
	f.t.Helper()
	select {
	case r := <-from:
		if r.Op != op && op != anyOp {
			f.t.Fatalf("%s got %v, want %v", f.self.Id, r.Request, op)
		}
		return r
	case <-time.After(waitLimit):
		f.t.Fatalf("%s got no %v", f.self.Id, op)
		panic("unreachable")
	}
}

func (f *fake) hello() request { f.t.Helper(); return f.take(f.hellos, pb.Op_OP_HELLO) }

// helloInUse is for a client that has just connected. One that was slow to start has dialled again, and closed all but one connection.
func (f *fake) helloInUse() request {
	f.t.Helper()
	eventually(f.t, "the client has one connection", func() bool { return f.open.Load() == 1 })
	r := f.hello()
	for r.conn.ended.Load() {
		r = f.hello()
	}
	for len(f.hellos) > 0 {
		<-f.hellos
	}
	return r
}

func (f *fake) next(op pb.Op) request { f.t.Helper(); return f.take(f.requests, op) }

// answerAll answers each request in its order, until the test ends.
func (f *fake) answerAll(answer func(request) *pb.Response) {
	f.handleAll(func(r request) { r.reply(answer(r)) })
}

func (f *fake) handleAll(handle func(request)) {
	go func() {
		for {
			select {
			case r := <-f.requests:
				handle(r)
			case <-f.t.Context().Done():
				return
			}
		}
	}()
}

func (r request) reply(res *pb.Response) {
	res.Id = r.Id
	r.push(res)
}

// push sends a response as it is, on the request's connection.
func (r request) push(res *pb.Response) { r.trickle(res, math.MaxInt, 0) }

// trickle is push in parts of a size, with a pause before each.
func (r request) trickle(res *pb.Response, size int, pause time.Duration) {
	r.conn.inFrame.Lock()
	defer r.conn.inFrame.Unlock()
	for part := range slices.Chunk(r.encode(res), size) {
		time.Sleep(pause)
		r.conn.Write(part)
	}
}

func (r request) encode(res *pb.Response) []byte {
	if !r.server.old.Load() {
		res.Clock = r.server.now()
	}
	body, _ := proto.Marshal(res)
	if r.server.plain.Load() {
		return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
	}
	return checksummed(append(body, 0xf8, 0x7f, 1)) // and a field that no client knows
}

func checksummed(body []byte) (frame []byte) {
	for _, word := range []uint32{^uint32(len(body)), uint32(len(body)), api.Checksum(body)} {
		frame = binary.BigEndian.AppendUint32(frame, word)
	}
	return append(frame, body...)
}

// found is the answer to a read.
func found(text string, version byte) *pb.Response {
	return &pb.Response{Value: []byte(text), Sum: api.Checksum([]byte(text)), Version: []byte{version}}
}

func entry(name, text string, version byte) *pb.Entry {
	return &pb.Entry{Name: []byte(name), Value: []byte(text), Sum: api.Checksum([]byte(text)), Version: []byte{version}}
}
