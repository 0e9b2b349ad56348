package security

import (
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// One token with the default limits writes 400 values of 1 MiB under its own prefix, and then keeps
// changing their time to live, at less than its 2,000 requests a second. The Helm chart gives a server 2 GiB.
// The limit is half of that, so that a slow machine too would reach it within the attack's time.
func TestChangesOfExpiryCannotExhaustMemory(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const objects, limitMB = 400, 1 << 30 / 1_000_000
	c := clustertest.Start(t, options())
	s := visit(t, c)
	grant := auth.Grant{Read: under("mine/"), Write: under("mine/")}
	var all sync.WaitGroup
	for n, server := range c.Running() {
		s := s
		s.Server = server
		db := s.dialAs(grant)
		all.Go(func() {
			for i := n; i < objects; i += 3 {
				must(db.Put(bounded(t), fmt.Sprint("mine/", i), make([]byte, client.MaxValue)))(t)
				time.Sleep(35 * time.Millisecond)
			}
		})
	}
	all.Wait()

	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	defer stop()
	for _, server := range c.Running() {
		s := s
		s.Server = server
		conn := s.frames(s.native()).expect(hello(s.token(grant)), ok)
		go io.Copy(io.Discard, conn)
		go func() {
			for id := uint64(2); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				batch := frame.NewBatch()
				for range 19 {
					batch.Add(&pb.Request{Id: id, Op: pb.Op_OP_UPDATE, Name: fmt.Append(nil, "mine/", id%objects), TimeoutMs: 60_000,
						Update: &pb.Update{Action: pb.Action_ACTION_EXPIRE, TtlMs: 3_600_000}}, nil)
					id++
				}
				if batch.Send(conn.Conn) != nil {
					return
				}
			}
		}()
		all.Go(func() {
			before, peak := s.memory("RssAnon"), 0
			for began := time.Now(); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				if peak = max(peak, s.memory("RssAnon")); peak > limitMB {
					s.Kill() // as the kernel would
					t.Errorf("%s went from %d MB to over 1 GiB in %v", s.Name, before, time.Since(began).Round(100*time.Millisecond))
					return
				}
			}
			t.Logf("%s went from %d MB to %d MB at most", s.Name, before, peak)
		})
	}
	all.Wait()
}
