package server

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// A relayed value passes through a buffer that is poisoned and reused after one turn.
// Whoever gets the value later than that must have been given a copy.
func TestNobodyIsGivenAReleasedBuffer(t *testing.T) {
	relay := startSettled(t, "a", "a", "b", "c")[0]
	do := func(req api.Request, look func(api.Result)) api.Result {
		ended := make(chan api.Result, 1)
		relay.Do(req, func(r api.Result) { look(r); ended <- r })
		r := <-ended
		if r.Err != nil {
			t.Fatal(r.Err)
		}
		return r
	}
	values := make([][]byte, 64)
	for i := range values {
		values[i] = make([]byte, 1000+rand.N(2000<<(i%7)))
		rand.NewChaCha8([32]byte{byte(i)}).Read(values[i])
		do(api.Request{Op: api.Put, Name: fmt.Sprint(i), Value: values[i], Sum: api.Checksum(values[i])}, func(api.Result) {})
	}

	t.Run("a borrower's value lasts until it returns", func(t *testing.T) {
		var borrowed [][]byte
		for i, want := range values {
			do(api.Request{Op: api.Get, Name: fmt.Sprint(i), Borrow: true}, func(r api.Result) {
				if borrowed = append(borrowed, r.Value); !bytes.Equal(r.Value, want) {
					t.Errorf("object %d is wrong", i)
				}
			})
		}
		relay.event(func() {})
		if slices.EqualFunc(borrowed, values, bytes.Equal) {
			t.Error("no value was borrowed, so this test shows nothing")
		}
	})

	t.Run("any other caller's value lasts", func(t *testing.T) {
		var kept [][]byte
		for i := range values {
			kept = append(kept, do(api.Request{Op: api.Get, Name: fmt.Sprint(i)}, func(api.Result) {}).Value)
		}
		for i, value := range values { // so that this server's copies let go of what they lent
			do(api.Request{Op: api.Put, Name: fmt.Sprint(i), Value: value, Sum: api.Checksum(value)}, func(api.Result) {})
		}
		if !slices.EqualFunc(kept, values, bytes.Equal) {
			t.Error("a value has changed since it was returned")
		}
	})

	// The Go client would hide a bad value by reading again, so this speaks the protocol itself.
	// One request at a time is answered at once, and a long pipeline through the session's queue.
	// A loop that is behind leaves loads and answers to helpers.
	for _, c := range []struct {
		pipeline int
		behind   bool
	}{{1, false}, {4 * len(values), false}, {len(values), true}} {
		pipeline := c.pipeline
		t.Run(fmt.Sprintf("a native client with %+v", c), func(t *testing.T) {
			if c.behind {
				holdUp(t, relay)
			}
			conn, err := net.Dial("tcp", relay.cfg.Listen)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(time.Minute))
			conn.Write([]byte{frame.Magic})
			in, greeting := frame.NewReader(conn, 4096), frame.NewBatch()
			greeting.Add(&pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: frame.Version}}, nil)
			greeting.Send(conn)
			for sent, received := 0, 0; received < 8*len(values); {
				batch := frame.NewBatch()
				for ; sent < received+pipeline; sent++ {
					batch.Add(&pb.Request{Id: uint64(2 + sent), Op: pb.Op_OP_GET, Name: fmt.Append(nil, sent%len(values))}, nil)
				}
				batch.Send(conn)
				if _, err := in.Next(); err != nil {
					t.Fatal(err)
				}
				res, err := in.Response()
				if err != nil {
					t.Fatal(err)
				}
				if res.Id < 2 {
					continue
				}
				if received++; res.Code == pb.Code_CODE_OK && !bytes.Equal(res.Value, values[int(res.Id-2)%len(values)]) {
					t.Fatalf("the answer to request %d has the wrong value", res.Id)
				}
			}
		})
	}
}

// holdUp makes every turn of a server's loop long until the test ends, and waits until the loop has help.
func holdUp(t *testing.T, s *Server) {
	if min(runtime.GOMAXPROCS(0)-1, runtime.NumCPU()) < 2 {
		t.Skip("there is no core for a helper")
	}
	var helped atomic.Bool
	var dawdle func()
	dawdle = func() {
		if helped.Store(s.loop.Helped()); t.Context().Err() == nil {
			time.Sleep(5 * time.Millisecond)
			s.post(dawdle)
		}
	}
	s.post(dawdle)
	frontendtest.Eventually(t, "the loop to have help", helped.Load)
}

// startSettled starts a cluster, and waits until every server holds its share of the shards.
func startSettled(t *testing.T, regions ...string) []*Server {
	servers := startServers(t, regions...)
	frontendtest.Eventually(t, "all to meet", func() bool {
		status, _ := servers[0].Status(t.Context())
		return len(status.Servers) == len(servers)
	})
	if err := servers[0].Init(t.Context(), api.InitOptions{Shards: 16}); err != nil {
		t.Fatal(err)
	}
	for _, s := range servers {
		frontendtest.Eventually(t, "all to settle", func() bool {
			status, _ := s.Status(t.Context())
			return s.Ready() && status.Settled && !slices.ContainsFunc(status.Servers, func(row api.ServerStatus) bool { return row.State != api.Live })
		})
	}
	return servers
}
