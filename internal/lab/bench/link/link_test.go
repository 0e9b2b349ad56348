package link

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

// echoed returns a connection, over a link of 10 to 40 ms, to a server that echoes so many bytes and closes.
func echoed(bytes int64) net.Conn {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		_, _ = io.CopyN(far, far, bytes)
	}()
	return delay(near, &workload.Link{RTT: 10, Jitter: 30})
}

func TestARoundTripTakesItsTimeAndItsJitter(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const trips = 2000
		conn, began, b := echoed(trips), time.Now(), []byte{0}
		for range trips {
			sent := time.Now()
			conn.Write(b)
			if _, err := conn.Read(b); err != nil || time.Since(sent) < 10*time.Millisecond || time.Since(sent) > 40*time.Millisecond {
				t.Fatalf("a round trip took %v: %v", time.Since(sent), err)
			}
		}
		if mean := time.Since(began) / trips; mean < 24*time.Millisecond || mean > 26*time.Millisecond {
			t.Errorf("the mean is %v, and not 25 ms", mean)
		}
		conn.Close()
		time.Sleep(time.Second) // the bubble fails if any of the link's goroutines is left
	})
}

func TestBytesCrossTogetherInOrderAndBeforeTheClose(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const count = 100
		conn, began := echoed(count), time.Now()
		for i := range byte(count) {
			conn.Write([]byte{i})
		}
		got, err := io.ReadAll(conn)
		if err != nil || len(got) != count || time.Since(began) > 40*time.Millisecond {
			t.Fatalf("%d bytes came back in %v: %v", len(got), time.Since(began), err)
		}
		for i, b := range got {
			if int(b) != i {
				t.Fatalf("byte %d came in place %d", b, i)
			}
		}
		time.Sleep(time.Second)
	})
}
