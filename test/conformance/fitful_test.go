package conformance

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// fitful holds up all that a connection receives, as a server does that runs only now and then.
type fitful struct {
	net.Conn
	slow *atomic.Bool
}

func (f fitful) Read(b []byte) (int, error) {
	n, err := f.Conn.Read(b)
	if f.slow.Load() {
		time.Sleep(3500 * time.Millisecond) // longer than any wait for a hello on probation, and shorter than for another
	}
	return n, err
}

func TestARoutingClientStaysAwayFromAServerThatRunsInFits(t *testing.T) {
	t.Parallel()
	opts := options(3)
	opts.Regions = []string{"a"}
	c := clustertest.Start(t, opts)
	var slow atomic.Bool
	db := must(client.Dial(t.Context(), c.Target(), client.WithRouting(), client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil && address == c.Servers()[0].Address {
			conn = fitful{conn, &slow}
		}
		return conn, err
	})))(t)
	defer db.Close()
	links := func(n int) func() bool { return func() bool { return db.Stats().Routes == n } }
	eventually(t, "the client has its links", links(3))
	slow.Store(true)
	for i := range 100 {
		go db.Get(t.Context(), fmt.Sprint(i))
	}
	eventually(t, "it has left the slow server", func() bool { return db.Stats().Routes < 3 })
	if time.Sleep(7 * time.Second); links(3)() {
		t.Fatal("it went back to the slow server")
	}
	slow.Store(false)
	eventually(t, "it is back once the server is quick", links(3))
}
