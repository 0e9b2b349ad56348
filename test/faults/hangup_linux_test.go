package faults

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// rawCaller speaks one frontend's protocol on a connection that the server has admitted.
type rawCaller struct {
	net.Conn
	tcp *net.TCPConn
	in  *bufio.Reader
	put func(name string) []byte
}

func nativeFrame(req *pb.Request) []byte {
	body, _ := req.MarshalVT()
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
}

// callRaw returns once the server has answered a first request.
func callRaw(t *testing.T, s *cluster.Server, door string, secure *tls.Config, token string) *rawCaller {
	address := map[string]string{"http": s.HTTP, "websocket": s.HTTP, "redis": s.RESP, "native": s.Address}[door]
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	c := &rawCaller{Conn: conn, tcp: conn.(*net.TCPConn)}
	if secure != nil {
		c.Conn = tls.Client(conn, secure)
	}
	c.in = bufio.NewReader(c.Conn)
	hello := nativeFrame(&pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: frame.Version, Token: token}})
	nativePut := func(name string) []byte {
		return nativeFrame(&pb.Request{Id: 2, Op: pb.Op_OP_PUT, Name: []byte(name), Value: []byte("v"), Sum: api.Checksum([]byte("v"))})
	}
	switch door {
	case "http":
		header := " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token + "\r\n"
		fmt.Fprint(c, "GET /v1/members", header, "\r\n")
		c.put = func(name string) []byte {
			return []byte("PUT /v1/objects/" + name + header + "Content-Length: 1\r\n\r\nv")
		}
	case "redis":
		fmt.Fprintf(c, "AUTH %s\r\n", token)
		c.put = func(name string) []byte { return []byte("PING\r\nSET " + name + " v\r\n") }
	case "native":
		c.Write(append([]byte{frame.Magic}, hello...))
		c.put = nativePut
	case "websocket":
		fmt.Fprint(c, "GET /v1/ws HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n",
			"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")
		if _, err := http.ReadResponse(c.in, nil); err != nil {
			t.Fatal(err)
		}
		message := func(payload []byte) []byte { // with a mask of zeros
			return append(append(binary.BigEndian.AppendUint16([]byte{0x82, 0x80 | 126}, uint16(len(payload))), 0, 0, 0, 0), payload...)
		}
		c.Write(message(hello))
		c.put = func(name string) []byte { return message(nativePut(name)) }
	}
	if _, err := c.in.Peek(1); err != nil {
		t.Fatalf("%s: %v", door, err)
	}
	return c
}

// sendLast sends bytes and the end of the stream in one packet, however busy the machine is.
func (c *rawCaller) sendLast(t *testing.T, request []byte) {
	raw, err := c.tcp.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CORK, 1) })
	}
	c.Write(request)
	if conn, ok := c.Conn.(*tls.Conn); ok {
		conn.CloseWrite()
	}
	if err := errors.Join(err, c.tcp.CloseWrite()); err != nil {
		t.Fatal(err)
	}
}

func pauseEveryThread(s *cluster.Server) {
	s.Pause()
	for !s.Paused() {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(100 * time.Millisecond) // for every thread to stop
}

// Callers send puts to a frozen server, and give up. A server can't tell a close from the close of one side, which lets
// the test see when it has dealt with each. Other callers close their side as they send, and must still be served.
func TestAWriteIsNotStartedAfterItsCallerHasGivenUp(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("secure=", secure), func(t *testing.T) {
			c := clustertest.Start(t, cluster.Options{Shards: 4, Secure: secure})
			frozen, token := c.Servers()[0], "none"
			var config *tls.Config
			if secure {
				text, err := os.ReadFile(filepath.Join(c.Credentials(), credentials.AdminTokenFile))
				if token = strings.TrimSpace(string(text)); err == nil {
					config, err = c.TLS()
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			impatient, halfClosed := map[string]*rawCaller{}, map[string]*rawCaller{}
			for _, door := range []string{"http", "redis", "native", "websocket"} {
				if impatient["gave-up-"+door] = callRaw(t, frozen, door, config, token); !secure && door != "websocket" { // which has no such thing
					halfClosed["half-closed-"+door] = callRaw(t, frozen, door, config, token)
				}
			}
			pauseEveryThread(frozen)
			for name, caller := range impatient {
				caller.Write(caller.put(name))
			}
			for name, caller := range halfClosed {
				caller.sendLast(t, caller.put(name))
			}
			time.Sleep(400 * time.Millisecond) // the callers' time limit
			for _, caller := range impatient {
				if conn, ok := caller.Conn.(*tls.Conn); ok {
					conn.CloseWrite()
				}
				caller.tcp.CloseWrite()
			}
			frozen.Resume()

			db, err := c.Servers()[1].Dial(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			defer db.Close()
			for name, caller := range halfClosed {
				answer, _ := io.ReadAll(caller.in)
				if _, err := db.Get(t.Context(), name); err != nil {
					t.Errorf("%s: %v, after the answer %q", name, err, answer)
				}
			}
			for name, caller := range impatient {
				answer, _ := io.ReadAll(caller.in)
				if _, err := db.Get(t.Context(), name); !errors.Is(err, client.ErrNotFound) {
					t.Errorf("%s: the put was applied (%v)", name, err)
				} else if !strings.Contains(string(answer), "closed before the write began") {
					t.Errorf("%s: the answer was %q", name, answer)
				}
			}
		})
	}
}

func TestNoTransactionIsStartedAfterItsCallerHasGivenUp(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 4})
	testCluster{Cluster: c, t: t}.createBank()
	post := func(path, body string) string {
		return fmt.Sprintf("POST /v1/spaces/bank/%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
	}
	writes := []struct {
		door, request string
		caller        *rawCaller
	}{
		{door: "redis", request: "MSET {p}/a 1 {p}/b 1\r\n"},
		{door: "redis", request: "MULTI\r\nSET {p}/a 1\r\nINCR {p}/b\r\nEXEC\r\n"},
		{door: "redis", request: "MULTI\r\nGET {p}/a\r\nSET {p}/a 1\r\nEXEC\r\n"},
		{door: "http", request: post("commit", `{"steps": [{"op": "put", "name": "{p}/a", "value": "1"}]}`)},
		{door: "http", request: post("objects/%7Bp%7D/b?add=1&max=5", "")},
		{door: "http", request: post("logs/%7Bp%7D/chat", "hello")},
	}
	frozen := c.Servers()[0]
	for i := range writes {
		w := &writes[i]
		if w.caller = callRaw(t, frozen, w.door, nil, "none"); w.door == "redis" {
			w.caller.in.ReadString('\n')
			eventually(t, "the bank to be selected", func() error {
				io.WriteString(w.caller, "SELECT 1\r\n")
				if answer, err := w.caller.in.ReadString('\n'); answer != "+OK\r\n" {
					return fmt.Errorf("%q, %v", answer, err)
				}
				return nil
			})
		}
	}
	pauseEveryThread(frozen)
	for _, w := range writes {
		io.WriteString(w.caller, w.request)
	}
	time.Sleep(400 * time.Millisecond) // the callers' time limit
	for _, w := range writes {
		w.caller.tcp.CloseWrite()
	}
	frozen.Resume()
	for _, w := range writes {
		if answer, _ := io.ReadAll(w.caller.in); !strings.Contains(string(answer), "closed before the write began") {
			t.Errorf("%q: the answer was %q", w.request, answer)
		}
	}
}

// A caller that is itself held up between the server's last bytes and its own is rightly refused, so each has several tries.
func TestACallerThatClosesAsItSendsIsServedOverTLS(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Shards: 4, Secure: true})
	token, err := os.ReadFile(filepath.Join(c.Credentials(), credentials.AdminTokenFile))
	config, configErr := c.TLS()
	if err := errors.Join(err, configErr); err != nil {
		t.Fatal(err)
	}
	db, err := c.Servers()[1].Dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	for _, name := range []string{"http", "redis", "native", "idle-http", "idle-redis"} {
		door, idle := strings.CutPrefix(name, "idle-")
		for try := 1; ; try++ {
			caller := callRaw(t, c.Servers()[0], door, config, strings.TrimSpace(string(token)))
			if idle {
				time.Sleep(300 * time.Millisecond)
			}
			caller.sendLast(t, caller.put(name))
			answer, _ := io.ReadAll(caller.in)
			caller.tcp.Close()
			if _, err := db.Get(t.Context(), name); err == nil {
				break
			} else if try == 100 {
				t.Fatalf("%s: %v, after the answer %q", name, err, answer)
			}
		}
	}
}

// A frozen server's buffers fill, so the callers' closes can't reach it. Other callers give up without closing.
func TestAWriteIsNotStartedIfItsCallerMayHaveGivenUpUnseen(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 4})
	frozen, large := c.Servers()[0], strings.Repeat("v", 200_000)
	type write struct{ name, door, request string }
	overHTTP := func(name, value string) write {
		return write{name, "http", fmt.Sprintf("PUT /v1/objects/%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", name, len(value), value)}
	}
	overRedis := func(name, value string, times int) write {
		set := fmt.Sprintf("*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", len(name), name, len(value), value)
		return write{name, "redis", strings.Repeat(set, times) + "QUIT\r\n"}
	}
	db, err := c.Servers()[1].Dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	giveUp := func(limit time.Duration, closes bool, writes ...write) {
		callers := make([]*rawCaller, len(writes))
		for i, w := range writes {
			callers[i] = callRaw(t, frozen, w.door, nil, "none")
			callers[i].tcp.SetWriteBuffer(1 << 20)
		}
		pauseEveryThread(frozen)
		for i, w := range writes {
			io.WriteString(callers[i], w.request)
		}
		if time.Sleep(limit); closes {
			for _, caller := range callers {
				caller.tcp.CloseWrite()
			}
		}
		frozen.Resume()
		for i, w := range writes {
			answer, _ := io.ReadAll(callers[i].in)
			if _, err := db.Get(bounded(t), w.name); !errors.Is(err, client.ErrNotFound) || !strings.Contains(string(answer), "the write") {
				t.Errorf("%s: a read gave %v, after the answer %.300q", w.name, err, answer)
			}
		}
	}
	native := nativeFrame(&pb.Request{Id: 2, Op: pb.Op_OP_PUT, Name: []byte("native"), Value: []byte(large), Sum: api.Checksum([]byte(large))})
	giveUp(600*time.Millisecond, true, write{"native", "native", string(native)},
		overHTTP("large-http", large), overRedis("large-redis", large, 1), overRedis("pipeline", large[:1000], 200))
	giveUp(1500*time.Millisecond, false, overHTTP("open-http", "v"), overRedis("open-redis", "v", 1))
}

// The server freezes while a pipeline waits its turn, partly read. Its peers are paused meanwhile, so that the pipeline stands still.
func TestAFreezeInALongPipelineStartsNoMoreOfItsWrites(t *testing.T) {
	const blockers, later = 200, 5000 // more than run at once, and more than a socket holds
	c := clustertest.Start(t, cluster.Options{Shards: 4})
	frozen, peers := c.Servers()[0], c.Servers()[1:]
	caller := callRaw(t, frozen, "redis", nil, "none")
	caller.in.ReadString('\n')
	caller.tcp.SetWriteBuffer(1 << 20)
	var pipeline strings.Builder
	for i := range blockers + later {
		fmt.Fprintf(&pipeline, "SET key-%030d earlier\r\n", i)
	}
	for _, s := range peers {
		pauseEveryThread(s)
	}
	io.WriteString(caller, pipeline.String())
	time.Sleep(100 * time.Millisecond) // for the server to begin
	pauseEveryThread(frozen)
	for _, s := range peers {
		s.Resume()
	}
	time.Sleep(1500 * time.Millisecond) // the caller's time limit
	frozen.Resume()
	for i := range blockers + later {
		if answer, err := caller.in.ReadString('\n'); err != nil || i >= blockers && !strings.Contains(answer, "may have given it up") {
			t.Fatalf("write %d: %q, %v", i, answer, err)
		}
	}
	eventually(t, "a new write on that connection", func() error {
		io.WriteString(caller, "SET fresh v\r\n")
		if answer, err := caller.in.ReadString('\n'); answer != "+OK\r\n" {
			return fmt.Errorf("%q, %v", answer, err)
		}
		return nil
	})
}

func TestLaterCommandsDoNotMakeAWriteSeemFresh(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 4})
	frozen := c.Servers()[0]
	caller := callRaw(t, frozen, "redis", nil, "none")
	pauseEveryThread(frozen)
	io.WriteString(caller, "SET x earlier\r\n")
	time.Sleep(1500 * time.Millisecond) // the caller's time limit
	io.WriteString(caller, "QUIT\r\n")
	frozen.Resume()
	if answer, _ := io.ReadAll(caller.in); !strings.Contains(string(answer), "may have given it up") {
		t.Errorf("the answers were %q", answer)
	}
}

// A write waits behind a read that has no quorum. The answer to that read comes after the close, and must not hide it.
func TestAQueuedWriteIsNotStartedAfterItsCallerHasClosed(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 4})
	peers, callers := c.Servers()[1:], map[string]*rawCaller{}
	reads := map[string]string{"redis": "GET x\r\n", "http": "GET /v1/objects/x HTTP/1.1\r\nHost: localhost\r\n\r\n"}
	for door := range reads {
		callers[door] = callRaw(t, c.Servers()[0], door, nil, "none")
	}
	for _, s := range peers {
		pauseEveryThread(s)
	}
	for door, caller := range callers {
		caller.Write(append([]byte(reads[door]), caller.put(door)...))
	}
	time.Sleep(600 * time.Millisecond) // the callers' time limit
	for _, caller := range callers {
		caller.tcp.CloseWrite()
	}
	for _, s := range peers {
		s.Resume()
	}
	for door, caller := range callers {
		if answers, _ := io.ReadAll(caller.in); !strings.Contains(string(answers), "closed before the write began") {
			t.Errorf("%s: the answers were %q", door, answers)
		}
	}
}

func TestLastWordsHideNoCloseFromAFrozenServer(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 4})
	frozen := c.Servers()[0]
	caller := callRaw(t, frozen, "redis", nil, "none")
	pauseEveryThread(frozen)
	io.WriteString(caller, "SET x earlier\r\n")
	time.Sleep(1500 * time.Millisecond) // the caller's time limit
	caller.sendLast(t, []byte("QUIT\r\n"))
	frozen.Resume()
	if answers, _ := io.ReadAll(caller.in); !strings.Contains(string(answers), "the write") {
		t.Errorf("the answers were %q", answers)
	}
}

// The write waits behind a read that has no quorum.
func TestLastWordsHideNoCloseFromAQueuedWrite(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 4})
	peers, caller := c.Servers()[1:], callRaw(t, c.Servers()[0], "redis", nil, "none")
	caller.in.ReadString('\n')
	for _, s := range peers {
		pauseEveryThread(s)
	}
	began := time.Now()
	io.WriteString(caller, "PING\r\nGET x\r\nSET x earlier\r\n")
	caller.in.ReadString('\n')         // so the server has read all three
	time.Sleep(600 * time.Millisecond) // the caller's time limit
	caller.sendLast(t, []byte("QUIT\r\n"))
	stalled := time.Since(began) > 2*time.Second // so the read may have failed, and the write begun
	for _, s := range peers {
		s.Resume()
	}
	if answers, _ := io.ReadAll(caller.in); !stalled && !strings.Contains(string(answers), "closed before the write began") {
		t.Errorf("the answers were %q", answers)
	}
}
