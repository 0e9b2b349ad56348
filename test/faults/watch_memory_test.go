package faults

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// 3,000 clients watch one object, and read all that they are sent. The object is then given a value of 1 MiB.
// A server has 2 GB, of which requests and unsent replies may take 256 MiB.
func TestOneLargeWriteToAWatchedObjectFitsInMemory(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const watchers, limit = 3000, 1 << 30
	c := start(t, cluster.Options{Shards: 8})
	s := c.Servers()[0]
	db := c.pinned(c.Servers()[1])
	_, err := db.Put(bounded(t), "scene", []byte("small"))
	must(t, err)
	var received atomic.Int64
	for range watchers {
		conn, err := net.Dial("tcp", s.Address)
		must(t, err)
		defer conn.Close()
		_, err = conn.Write(native(&pb.Request{Op: pb.Op_OP_WATCH, Name: []byte("scene")}))
		must(t, err)
		go func() {
			if _, err := io.CopyN(io.Discard, conn, client.MaxValue); err == nil {
				received.Add(1)
				io.Copy(io.Discard, conn)
			}
		}()
	}
	eventually(t, "the watchers to connect", func() error {
		if n := c.metric(s, "theseus_connections"); n < watchers {
			return fmt.Errorf("%v have", n)
		}
		return nil
	})
	time.Sleep(time.Second)
	before := s.Process().Usage().Memory

	_, err = db.Put(bounded(t), "scene", bytes.Repeat([]byte{'x'}, client.MaxValue))
	must(t, err)
	peak, began := before, time.Now()
	for received.Load() < watchers && time.Since(began) < 30*time.Second {
		peak = max(peak, s.Process().Usage().Memory)
		time.Sleep(20 * time.Millisecond)
	}
	report := fmt.Sprintf("one write took the server from %.0f MB to %.0f MB; %d of %d watchers had it after %v; the server counted %v false alarms",
		before/1e6, peak/1e6, received.Load(), watchers, time.Since(began).Round(time.Millisecond), c.metric(c.Servers()[1], "theseus_false_alarms_total"))
	if peak > limit {
		t.Error(report)
	} else {
		t.Log(report)
	}
}
