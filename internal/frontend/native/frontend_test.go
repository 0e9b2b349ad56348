package native_test

import (
	"encoding/binary"
	"io"
	"math"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// raw is a client that can break the rules.
type raw struct {
	net.Conn
	t  testing.TB
	in *frame.Reader
}

func encode(requests ...*pb.Request) (stream []byte) {
	for _, req := range requests {
		body, _ := req.MarshalVT()
		stream = append(binary.BigEndian.AppendUint32(stream, uint32(len(body))), body...)
	}
	return stream
}

var hello = &pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: frame.Version}}

func putRequest(name string, value []byte) *pb.Request {
	return &pb.Request{Id: 2, Op: pb.Op_OP_PUT, Name: []byte(name), Value: value, Sum: api.Checksum(value)}
}

func connect(t testing.TB, s *frontendtest.Server) *raw {
	conn, err := net.Dial("tcp", s.Address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	conn.Write([]byte{frame.Magic})
	return &raw{conn, t, frame.NewReader(conn, 4096)}
}

func greeted(t testing.TB, s *frontendtest.Server) *raw {
	c := connect(t, s)
	c.want(hello, pb.Code_CODE_OK)
	return c
}

func (c *raw) receive() *pb.Response {
	c.t.Helper()
	if _, err := c.in.Next(); err != nil {
		c.t.Fatal(err)
	}
	res, err := c.in.Response()
	if err != nil {
		c.t.Fatal(err)
	}
	return res
}

func (c *raw) want(req *pb.Request, code pb.Code) *pb.Response {
	c.t.Helper()
	c.Write(encode(req))
	res := c.receive()
	if res.Code != code || res.Id != req.Id {
		c.t.Fatalf("%v: got %v (%s) for id %d, want %v", req.Op, res.Code, res.Error, res.Id, code)
	}
	return res
}

func TestBrokenProtocolGetsAGoodbyeThatSaysWhy(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	for want, stream := range map[string][]byte{
		"must be a hello": encode(putRequest("x", []byte("v"))),
		"version 1":       encode(&pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: 9}}),
		"not in cluster":  encode(&pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: 1, Cluster: "other"}}),
		"upgrade it":      encode(&pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: 1, FrameChecksums: true, UploadNotes: true}}),
		"over the limit":  append(encode(hello), 0xff, 0xff, 0xff, 0xff),
		"malformed":       append(encode(hello), 0, 0, 0, 2, 0xff, 0xff),
		"needs an id":     encode(hello, &pb.Request{Op: pb.Op_OP_PING}),
	} {
		c := connect(t, s)
		c.Write(stream)
		res := c.receive()
		if res.Advice != nil {
			res = c.receive()
		}
		if !res.Goodbye || !strings.Contains(res.Error, want) {
			t.Errorf("got %v, want a goodbye with %q", res, want)
		}
	}
}

func TestBadRequestsAreRefusedAndTheConnectionGoesOn(t *testing.T) {
	cluster := frontendtest.NewCluster(t)
	c := greeted(t, cluster.Add("a"))
	damaged := putRequest("x", []byte("v"))
	damaged.Sum++
	c.want(damaged, pb.Code_CODE_UNAVAILABLE)
	for _, req := range []*pb.Request{
		hello, {Id: 2, Op: 99}, putRequest("", []byte("v")), putRequest("x", make([]byte, api.MaxValue+1)),
		// A condition that is misplaced or unknown must not leave a plain write behind.
		{Id: 2, Op: pb.Op_OP_PUT, Name: []byte("x"), Update: &pb.Update{Condition: pb.Condition_CONDITION_PRESENT}},
		{Id: 2, Op: pb.Op_OP_UPDATE, Name: []byte("x"), Update: &pb.Update{Action: pb.Action_ACTION_PUT, Condition: 256}},
		{Id: 2, Op: pb.Op_OP_UPDATE, Name: []byte("x"), Update: &pb.Update{Action: pb.Action_ACTION_PUT, Condition: pb.Condition_CONDITION_VERSION}},
		{Id: 2, Op: pb.Op_OP_UPDATE, Name: []byte("x"), Update: &pb.Update{Action: pb.Action_ACTION_PUT, TtlMs: 1 << 63}},
		{Id: 2, Op: pb.Op_OP_UPDATE, Name: []byte("x")},
		{Id: 2, Op: pb.Op_OP_ADMIN, Name: []byte(frame.AdminDrain), Value: []byte(`"another"`)},
	} {
		c.want(req, pb.Code_CODE_INVALID)
	}
	c.want(&pb.Request{Id: 3, Op: pb.Op_OP_GET, Name: []byte("x")}, pb.Code_CODE_NOT_FOUND)
}

func TestExcessRequestsAreRefused(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	held := make(chan func(api.Result), 2*frontend.MaxRequests)
	s.Intercept(func(_ api.Request, done func(api.Result)) { held <- done })
	for size, fit := range map[int]int{1: frontend.MaxRequests, api.MaxValue: frontend.ConnectionBytes/api.MaxValue - 1} {
		c, req := greeted(t, s), putRequest("x", make([]byte, size))
		for range fit {
			c.Write(encode(req))
		}
		req.Id = 3
		c.want(req, pb.Code_CODE_UNAVAILABLE)
		for range fit {
			(<-held)(api.Result{})
			c.receive()
		}
		c.want(&pb.Request{Id: 4, Op: pb.Op_OP_PING}, pb.Code_CODE_OK)
	}
}

func TestLargeRequestsBeyondTheRationAreRefusedUnread(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	c, large := greeted(t, s), putRequest("x", make([]byte, 64<<10))
	s.Ration.Set(1)
	c.want(large, pb.Code_CODE_OK)
	large.Id, large.Name = 3, []byte("y")
	if res := c.want(large, pb.Code_CODE_UNAVAILABLE); !res.Overloaded || s.Frontend.Refused() != 1 {
		t.Errorf("the refusal is %v, and %d were counted", res, s.Frontend.Refused())
	}
	c.want(&pb.Request{Id: 4, Op: pb.Op_OP_GET, Name: large.Name}, pb.Code_CODE_NOT_FOUND)
	c.want(putRequest("small", []byte("1")), pb.Code_CODE_OK)
	s.Ration.Set(math.MaxInt)
	c.want(large, pb.Code_CODE_OK)
}

func TestStuckClientsHurtNobodyElse(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	good := greeted(t, s)
	large := putRequest("large", make([]byte, api.MaxValue))
	good.want(large, pb.Code_CODE_OK)

	get := encode(&pb.Request{Id: 2, Op: pb.Op_OP_GET, Name: []byte("large")})
	const deaf, each = 40, 100 // together they ask for 4 GB
	getStuck := func() {
		greeted(t, s).Write([]byte(strings.Repeat(string(get), each)))
		greeted(t, s).Write(encode(large)[:100])
	}
	for range deaf {
		getStuck()
	}
	frontendtest.Eventually(t, "the budget is under strain", func() bool {
		strained := s.Frontend.Buffered() > frontend.TotalBytes*4/10
		if !strained {
			getStuck() // on a slow machine, the first have been cut off by now
		}
		return strained
	})
	for range 100 {
		good.want(putRequest("x", make([]byte, 64<<10)), pb.Code_CODE_OK)
		good.want(&pb.Request{Id: 3, Op: pb.Op_OP_GET, Name: []byte("x")}, pb.Code_CODE_OK)
	}
	s.Kill()
	frontendtest.Eventually(t, "every byte is given back", func() bool { return s.Frontend.Buffered() == 0 })
}

func FuzzSession(f *testing.F) {
	f.Add(encode(putRequest("x", []byte("v")), &pb.Request{Id: 3, Op: pb.Op_OP_GET, Name: []byte("x")}))
	f.Add(encode(&pb.Request{Id: 2, Op: pb.Op_OP_ADMIN, Name: []byte(frame.AdminInspect), Value: []byte(`"eA=="`)}))
	f.Add(encode(&pb.Request{Id: 2, Op: pb.Op_OP_WATCH, Name: []byte("x")}, &pb.Request{Id: 2, Op: pb.Op_OP_UNWATCH}))
	f.Add(encode(&pb.Request{Id: 2, Op: pb.Op_OP_LIST, Limit: 5}))
	s := frontendtest.NewCluster(f).Add("a")
	f.Fuzz(func(t *testing.T, stream []byte) {
		for _, start := range [][]byte{nil, encode(hello)} {
			near, far := net.Pipe()
			var wg sync.WaitGroup
			wg.Go(func() { s.Frontend.ServeConn(far) })
			wg.Go(func() { io.Copy(io.Discard, near) })
			near.Write(append(append([]byte{frame.Magic}, start...), stream...))
			near.Close()
			wg.Wait()
		}
		frontendtest.Eventually(t, "every byte is given back", func() bool { return s.Frontend.Buffered() == 0 })
	})
}
