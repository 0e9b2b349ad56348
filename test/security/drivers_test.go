package security

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/coder/websocket"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// The clients here speak each frontend's protocol by hand, as an attacker would:
// they carry on after a refusal. Outcomes are given as the native frontend's codes.
const (
	ok              = pb.Code_CODE_OK
	unauthenticated = pb.Code_CODE_UNAUTHENTICATED
	denied          = pb.Code_CODE_DENIED
	limited         = pb.Code_CODE_UNAVAILABLE

	get, put, del, list, watch = pb.Op_OP_GET, pb.Op_OP_PUT, pb.Op_OP_DELETE, pb.Op_OP_LIST, pb.Op_OP_WATCH

	written = "overwritten"
)

type driver struct {
	name string
	ops  []pb.Op
	try  func(token string, op pb.Op, name string) pb.Code // on a connection of its own
}

func (s site) drivers() []driver {
	framed := func(open func() net.Conn) func(string, pb.Op, string) pb.Code {
		return func(token string, op pb.Op, name string) pb.Code {
			c := s.frames(open())
			defer c.Close()
			c.send(hello(token), request(op, name))
			if res := c.next(); res.Goodbye {
				return res.Code
			}
			return c.next().Code
		}
	}
	return []driver{
		{"native", []pb.Op{get, put, del, list, watch}, framed(s.native)},
		{"WebSocket", []pb.Op{get, put, del, list, watch}, framed(s.webSocket)},
		{"HTTP", []pb.Op{get, put, del, list}, s.tryHTTP},
		{"Redis AUTH", []pb.Op{get, put, del}, s.tryRedis("AUTH")},
		{"Redis HELLO", []pb.Op{get, put, del}, s.tryRedis("HELLO 2 AUTH default")},
	}
}

func (s site) connect(address string, config *tls.Config) net.Conn {
	s.t.Helper()
	conn := must(net.Dial("tcp", address))(s.t)
	s.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(waitLimit))
	if config == nil {
		return conn
	}
	return tls.Client(conn, config)
}

func (s site) native() net.Conn {
	conn := s.connect(s.Address, s.tls)
	must(conn.Write([]byte{frame.Magic}))(s.t)
	return conn
}

func (s site) web() *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: s.tls, DisableKeepAlives: true}}
}

func (s site) webSocket() net.Conn {
	transport := &http.Transport{TLSClientConfig: s.tls}
	ws, _, err := websocket.Dial(bounded(s.t), "wss://"+s.HTTP+"/v1/ws", &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}})
	check(s.t, err)
	s.t.Cleanup(func() { ws.CloseNow() })
	return websocket.NetConn(bounded(s.t), ws, websocket.MessageBinary)
}

type frames struct {
	net.Conn
	s      site
	in     *frame.Reader
	lastID uint64
}

func (s site) frames(conn net.Conn) *frames {
	return &frames{Conn: conn, s: s, in: frame.NewReader(conn, 4096)}
}

func hello(token string) *pb.Request {
	return &pb.Request{Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: frame.Version, Token: token}}
}

func request(op pb.Op, name string) *pb.Request {
	if op != put {
		return &pb.Request{Op: op, Name: []byte(name)}
	}
	return &pb.Request{Op: op, Name: []byte(name), Value: []byte(written), Sum: api.Checksum([]byte(written))}
}

func (c *frames) send(requests ...*pb.Request) {
	batch := frame.NewBatch()
	for _, req := range requests {
		c.lastID++
		req.Id = c.lastID
		batch.Add(req, nil)
	}
	check(c.s.t, batch.Send(c.Conn))
}

// next skips advice that nobody asked for.
func (c *frames) next() *pb.Response {
	c.s.t.Helper()
	for {
		must(c.in.Next())(c.s.t)
		if res := must(c.in.Response())(c.s.t); res.Id != 0 || res.Goodbye {
			return res
		}
	}
}

func (c *frames) expect(req *pb.Request, want pb.Code) *frames {
	c.s.t.Helper()
	c.send(req)
	if res := c.next(); res.Code != want {
		c.s.t.Fatalf("%v: got %v (%s), want %v", req.Op, res.Code, res.Error, want)
	}
	return c
}

// call takes headers as alternating names and values.
func (s site) call(method, path, token string, headers ...string) *http.Response {
	s.t.Helper()
	req := must(http.NewRequestWithContext(bounded(s.t), method, "https://"+s.HTTP+path, strings.NewReader(written)))(s.t)
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	res := must(s.web().Do(req))(s.t)
	io.Copy(io.Discard, res.Body)
	res.Body.Close()
	return res
}

func (s site) tryHTTP(token string, op pb.Op, name string) pb.Code {
	method, path := map[pb.Op]string{get: "GET", list: "GET", put: "PUT", del: "DELETE"}[op], "/v1/objects/"
	if op == list {
		path = "/v1/objects?prefix="
	}
	status := s.call(method, path+name, token).StatusCode
	code, known := map[int]pb.Code{200: ok, 204: ok, 401: unauthenticated, 403: denied, 503: limited}[status]
	if !known {
		s.t.Fatalf("%s %s: status %d", method, name, status)
	}
	return code
}

type redis struct {
	net.Conn
	s  site
	in *bufio.Reader
}

func (s site) redis() redis {
	conn := s.connect(s.RESP, s.tls)
	return redis{conn, s, bufio.NewReader(conn)}
}

// do returns the first line of the reply, and skips the rest.
func (r redis) do(command string) string {
	must(fmt.Fprintf(r, "%s\r\n", command))(r.s.t)
	return r.reply()
}

func (r redis) reply() string {
	line := must(r.in.ReadString('\n'))(r.s.t)
	var n int
	if fmt.Sscanf(line[1:], "%d", &n); line[0] == '$' && n >= 0 {
		must(r.in.Discard(n + 2))(r.s.t)
	}
	for ; line[0] == '*' && n > 0; n-- {
		r.reply()
	}
	return line
}

func (s site) tryRedis(login string) func(string, pb.Op, string) pb.Code {
	return func(token string, op pb.Op, name string) pb.Code {
		r := s.redis()
		defer r.Close()
		if token != "" {
			r.do(login + " " + token)
		}
		reply := r.do(map[pb.Op]string{get: "GET " + name, put: "SET " + name + " " + written, del: "DEL " + name}[op])
		word, _, _ := strings.Cut(reply, " ")
		code, known := map[string]pb.Code{"-NOAUTH": unauthenticated, "-NOPERM": denied, "-UNAVAILABLE": limited}[word]
		if !known && reply[0] == '-' {
			s.t.Fatalf("%v %s: %s", op, name, reply)
		}
		return code
	}
}
