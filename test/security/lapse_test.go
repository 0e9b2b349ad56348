package security

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// On real servers, with no hook: busy connections whose tokens run out. docs/protocol.md says that each
// ends with a goodbye. No request may be answered CODE_UNAUTHENTICATED, which clients hand to their callers.
func TestALapseIsNeverARequestsAnswer(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	c := clustertest.Start(t, options())
	s := visit(t, c)
	s.put("{p}/x", "v")
	for _, op := range []pb.Op{get, list} {
		var mu sync.Mutex
		lapses, refused, example := 0, 0, ""
		var all sync.WaitGroup
		for _, server := range c.Running() {
			s := s
			s.Server = server
			all.Go(func() {
				for round := range 12 {
					expires := time.Now().Add(1200 * time.Millisecond).Truncate(time.Second)
					conn := s.frames(s.native()).expect(hello(s.token(auth.Grant{Subject: fmt.Sprint(op, round), Admin: true, Expires: expires})), ok)
					time.Sleep(time.Until(expires) - 30*time.Millisecond)
					go func() {
						for id := uint64(2); time.Since(expires) < 30*time.Millisecond; {
							batch := frame.NewBatch()
							for range 256 {
								batch.Add(&pb.Request{Id: id, Op: op, Name: []byte("{p}/x")}, nil)
								id++
							}
							if batch.Send(conn.Conn) != nil {
								return
							}
						}
					}()
					answer := ""
					for {
						if _, err := conn.in.Next(); err != nil {
							break
						}
						res, err := conn.in.Response()
						if err != nil || res.Goodbye {
							break
						}
						if res.Code == unauthenticated {
							answer = res.Error
						}
					}
					conn.Close()
					mu.Lock()
					if lapses++; answer != "" {
						refused, example = refused+1, answer
					}
					mu.Unlock()
				}
			})
		}
		all.Wait()
		if t.Logf("%v: %d of %d lapses failed a request", op, refused, lapses); refused > 0 {
			t.Errorf("%v was answered %q instead of a goodbye", op, example)
		}
	}
}
