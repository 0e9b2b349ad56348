package faults

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// One headset has a token that can only read, with the default 32 MiB and 2,000 requests a second. It asks for
// objects of 1 MiB 1,600 times a second: first by gets, and then by watches that it drops before their first event.
func TestDroppedWatchesAreChargedForTheirReads(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const objects, burst, gap, each = 128, 32, 20 * time.Millisecond, 12 * time.Second
	c := start(t, cluster.Options{Servers: 4, Shards: 8, Secure: true, RTT: cluster.ThreeRegions})
	s := c.in("a")[0]
	db := dial(t, s.Address, c.Login(client.Pinned())...)
	for i := range objects {
		_, err := db.Put(bounded(t), fmt.Sprint("plaza/", i), make([]byte, client.MaxValue))
		must(t, err)
		_, err = db.Put(bounded(t), fmt.Sprint("other/", i), make([]byte, 10<<10))
		must(t, err)
	}
	config, err := c.TLS()
	must(t, err)
	betweenServers := func() (bytes float64) {
		for _, s := range c.Running() {
			bytes += c.metric(s, "theseus_peer_sent_bytes_total")
		}
		return bytes
	}
	for _, op := range []pb.Op{pb.Op_OP_GET, pb.Op_OP_WATCH} {
		token, err := credentials.Token(c.Credentials(), auth.Grant{Subject: op.String(), Expires: time.Now().Add(time.Hour), Read: []string{"plaza/"}})
		must(t, err)
		conn, err := tls.Dial("tcp", s.Address, config)
		must(t, err)
		defer conn.Close()
		go io.Copy(io.Discard, conn)
		conn.Write([]byte{frame.Magic})
		batch := frame.NewBatch()
		batch.Add(&pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: frame.Version, Token: token}}, nil)
		must(t, batch.Send(conn))

		var mu sync.Mutex
		var others sync.WaitGroup
		var calls, failed int
		var slowest time.Duration
		var peak float64
		before, began := betweenServers(), time.Now()
		for id := uint64(100); time.Since(began) < each; id += burst {
			batch := frame.NewBatch()
			for i := range uint64(burst) {
				if op == pb.Op_OP_WATCH {
					batch.Add(&pb.Request{Id: id + i - burst, Op: pb.Op_OP_UNWATCH}, nil)
				}
				batch.Add(&pb.Request{Id: id + i, Op: op, Name: fmt.Append(nil, "plaza/", (id+i)%objects)}, nil)
			}
			_ = batch.Send(conn) // the server may cut this client off
			others.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				began := time.Now()
				_, err := db.Get(ctx, fmt.Sprint("other/", id/burst%objects))
				mu.Lock()
				defer mu.Unlock()
				if calls, slowest = calls+1, max(slowest, time.Since(began)); err != nil {
					failed++
				}
			})
			time.Sleep(gap)
			peak = max(peak, s.Process().Usage().Memory)
		}
		rate := (betweenServers() - before) / (1 << 20) / time.Since(began).Seconds()
		others.Wait()
		conn.Close()
		report := fmt.Sprintf("%v: the servers sent each other %.0f MiB a second; the server grew to %.0f MB; %d of another client's %d gets failed, and the slowest took %v",
			op, rate, peak/1e6, failed, calls, slowest.Round(time.Millisecond))
		if rate > 2*32 || failed > 0 {
			t.Error(report)
		} else {
			t.Log(report)
		}
	}
}
