package security

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// A token that may read 32 MiB a second drops each watch just after its read, and before it has taken the event.
func TestWatchesThatAreDroppedLateKeepToTheByteRate(t *testing.T) {
	if !*full {
		t.Skip("needs -full, as it measures two rates over seconds")
	}
	const objects = 32
	opts := options()
	opts.Servers, opts.Shards, opts.RTT = 4, 8, cluster.ThreeRegions
	s := visit(t, clustertest.Start(t, opts))
	name := func(i uint64) string { return fmt.Sprintf("{p%d}/x", i) }
	for i := range uint64(objects) {
		s.put(name(i), strings.Repeat("v", client.MaxValue))
	}
	betweenServers := func() (mib float64) {
		for _, server := range s.cluster.Running() {
			mib += must(server.Metrics(bounded(t)))(t).Sum("theseus_peer_sent_bytes_total") / (1 << 20)
		}
		return mib
	}
	for _, op := range []pb.Op{pb.Op_OP_WATCH, pb.Op_OP_WATCH_PLACE} {
		conn := s.frames(s.native()).expect(hello(s.token(auth.Grant{Subject: op.String(), Read: under("{")})), ok)
		go io.Copy(io.Discard, conn)
		send := func(op pb.Op, first uint64, pause time.Duration) {
			batch := frame.NewBatch()
			for i := range uint64(objects) {
				batch.Add(&pb.Request{Id: first + i, Op: op, Name: []byte(name(i))}, nil)
			}
			_ = batch.Send(conn.Conn) // the server may cut this client off
			time.Sleep(pause)
		}
		before, began := betweenServers(), time.Now()
		for id := uint64(100); time.Since(began) < 7*time.Second; id += objects {
			send(op, id, 150*time.Millisecond)
			send(pb.Op_OP_UNWATCH, id, 40*time.Millisecond)
		}
		rate := (betweenServers() - before) / time.Since(began).Seconds()
		if t.Logf("%v: the servers sent each other %.0f MiB a second", op, rate); rate > 32 {
			t.Errorf("%v: that is over the token's rate", op)
		}
		conn.Close()
	}
}
