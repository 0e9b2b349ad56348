package resp

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// The client writes in pieces of many sizes, and reads only when it has written everything or is stuck.
func TestABacklogKeepsItsOrderAndItsBound(t *testing.T) {
	sent := make([]byte, maxBacklog+4*backlogChunk)
	rand.Read(sent)
	for _, taken := range []int{len(sent), maxBacklog / 2} {
		bubble.Test(t, func(t *testing.T) {
			server, client := net.Pipe()
			var all, written atomic.Int64
			b := newBacklog(server, &all)
			go func() {
				for rest, size := sent, 1; len(rest) > 0; size = size*7%100_003 + 1 {
					n, err := client.Write(rest[:min(size, len(rest))])
					if written.Add(int64(n)); err != nil {
						return
					}
					rest = rest[n:]
				}
			}()
			b.during(nil, func() error { time.Sleep(time.Second); return nil })
			if n := written.Load(); n < maxBacklog-3*backlogChunk || all.Load() > maxBacklog {
				t.Errorf("the client wrote %d bytes, and the server holds %d", n, all.Load())
			}
			got := make([]byte, taken)
			if _, err := io.ReadFull(b, got); err != nil || !bytes.Equal(got, sent[:taken]) {
				t.Errorf("the input is not what was sent: %v", err)
			}
			b.during(nil, func() error { time.Sleep(time.Second); return nil })
			b.close()
			server.Close()
			if synctest.Wait(); all.Load() != 0 {
				t.Errorf("%d bytes are still held", all.Load())
			}
		})
	}
}

// A long command's writes are refused unless it can read what lies behind it.
func TestOtherPipelinesLeaveRoomToLookForAClose(t *testing.T) {
	bug := openbug.Expect(t, "read-ahead-refuses-staying-callers")
	var all atomic.Int64
	readAll := func(pipeline []byte) (total int) {
		b := newBacklog(bytes.NewReader(pipeline), &all)
		t.Cleanup(b.close)
		for n := b.readMore(nil); n > 0; n = b.readMore(nil) {
			total += n
		}
		return total
	}
	large, small := make([]byte, 50<<20), make([]byte, 30<<10)
	if n := readAll(small); n != len(small) {
		t.Fatalf("a lone caller had %d bytes of %d read", n, len(small))
	}
	for range 3 {
		readAll(large)
	}
	if n := readAll(small); n != len(small) {
		bug.Errorf("beside three large pipelines, a caller had %d bytes of %d read", n, len(small))
	}
}
