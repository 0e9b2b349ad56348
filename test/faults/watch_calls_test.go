package faults

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// A server watches the 50,000 objects that it has room for, and none of them changes. Another client makes 100 puts a second.
func TestAFullHubLeavesRoomForCalls(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const puts = 1000
	c := start(t, cluster.Options{Shards: 8, RTT: cluster.ThreeRegions})
	s := c.Servers()[0]
	db := dial(t, s.Address)
	for n := range 50 {
		var requests []*pb.Request
		for i := range 1000 {
			requests = append(requests, &pb.Request{Op: pb.Op_OP_WATCH, Name: fmt.Append(nil, "plaza/", n, "/", i)})
		}
		conn, err := net.Dial("tcp", s.Address)
		must(t, err)
		defer conn.Close()
		_, err = conn.Write(native(requests...))
		must(t, err)
		go io.Copy(io.Discard, conn)
		time.Sleep(90 * time.Millisecond)
	}
	time.Sleep(3 * time.Second)
	var all sync.WaitGroup
	failures := make(chan error, puts)
	for i := range puts {
		all.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if _, err := db.Put(ctx, fmt.Sprint("ball/", i), nil); err != nil {
				failures <- err
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	all.Wait()
	report := fmt.Sprintf("the server watches %v objects and has %v requests in flight; %d of %d puts failed",
		c.metric(s, "theseus_watched"), c.metric(s, "theseus_requests_in_flight"), len(failures), puts)
	if len(failures) > 0 {
		t.Errorf("%s: %v", report, <-failures)
	} else {
		t.Log(report)
	}
}
