package faults

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// thinWriter passes on 10 kB a second.
type thinWriter struct{ io.Writer }

func (w thinWriter) Write(b []byte) (int, error) {
	for part := range slices.Chunk(b, 100) {
		if _, err := w.Writer.Write(part); err != nil {
			return 0, err
		}
		time.Sleep(10 * time.Millisecond)
	}
	return len(b), nil
}

// A backup stores the expiry that a read gives.
func TestAReadThatWaitedInALinkStretchesNoExpiry(t *testing.T) {
	t.Parallel()
	server := start(t, cluster.Options{Shards: 1}).Servers()[0].Address
	link, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer link.Close()
	go func() {
		for near, err := link.Accept(); err == nil; near, err = link.Accept() {
			if far, err := net.Dial("tcp", server); err == nil {
				go func() { io.Copy(far, near); far.Close() }()
				go func() { io.Copy(thinWriter{near}, far); near.Close() }()
			}
		}
	}()
	db := dial(t, link.Addr().String(), client.Pinned())
	_, err = db.Put(bounded(t), "large", make([]byte, 20_000), client.TTL(time.Hour))
	must(t, err)
	_, err = db.Put(bounded(t), "small", nil, client.TTL(time.Hour))
	must(t, err)
	small, err := db.Get(bounded(t), "small")
	must(t, err)
	large, err := db.Get(bounded(t), "large")
	if must(t, err); large.Expires.Sub(small.Expires) > time.Second {
		t.Errorf("the earlier object expires %v later", large.Expires.Sub(small.Expires))
	}
}
