package faults

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Headsets each watch the same 100 objects, which never change. They read all that they are sent, and ask for
// nothing more. The server has next to nothing to do, so other calls must succeed. It may refuse further watches.
func TestQuietWatchesLeaveRoomForCalls(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const watches = 100
	c := start(t, cluster.Options{Shards: 8})
	s := c.Servers()[0]
	db := dial(t, c.Target(), client.WithRegion(s.Region))
	large := make([]byte, 300<<10)
	for name, value := range map[string][]byte{"ball": []byte("3,4"), "mesh": large} {
		_, err := db.Put(bounded(t), name, value)
		must(t, err)
	}
	var requests []*pb.Request
	for i := range watches {
		requests = append(requests, &pb.Request{Op: pb.Op_OP_WATCH, Name: fmt.Append(nil, "plaza/", i)})
	}
	try := func(what string, call func(context.Context) error) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if err := call(ctx); err != nil {
			t.Errorf("  %s: %v", what, err)
		}
	}
	connected := 0
	for _, headsets := range []int{667, 1400} {
		for ; connected < headsets; connected++ {
			conn, err := net.Dial("tcp", s.Address)
			must(t, err)
			defer conn.Close()
			_, err = conn.Write(native(requests...))
			must(t, err)
			go io.Copy(io.Discard, conn)
		}
		time.Sleep(5 * time.Second)
		t.Logf("%d headsets: the server watches %v objects, has %v requests in flight, and counts %.0f MiB against its budget", headsets,
			c.metric(s, "theseus_watched"), c.metric(s, "theseus_requests_in_flight"), c.metric(s, "theseus_client_buffer_bytes")/(1<<20))
		try("a get of 300 KB", func(ctx context.Context) error { _, err := db.Get(ctx, "mesh"); return err })
		try("a get of 3 bytes", func(ctx context.Context) error { _, err := db.Get(ctx, "ball"); return err })
		try("a put of 3 bytes", func(ctx context.Context) error { _, err := db.Put(ctx, "ball", []byte("5,6")); return err })
	}
}
