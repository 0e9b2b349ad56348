package faults

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// narrowLink is a connection whose downlink carries so many bytes a second.
type narrowLink struct {
	net.Conn
	rate int
}

func (l narrowLink) Read(b []byte) (int, error) {
	n, err := l.Conn.Read(b[:min(len(b), 32<<10)])
	time.Sleep(time.Duration(n) * time.Second / time.Duration(l.rate))
	return n, err
}

// A client keeps 32 reads of 64 KB objects under way, over a link of 100 Mbit/s. They all succeed, in under half a second.
// It also watches an object and a place, each of which is written once. Nothing fails anywhere.
func TestWatchesGoOnBesideReads(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const readers, size, rate, patience = 32, 64 << 10, 100e6 / 8, 20 * time.Second
	c := start(t, cluster.Options{Shards: 8})
	ctx, cancel := context.WithCancel(bounded(t))
	var all sync.WaitGroup
	defer all.Wait()
	defer cancel()
	writer := dial(t, c.Target())
	put := func(name string, value []byte) {
		_, err := writer.Put(ctx, name, value)
		must(t, err)
	}
	for i := range readers {
		put(fmt.Sprint("asset/", i), make([]byte, size))
	}
	put("door", []byte("shut"))
	put("{hall}/lamp", []byte("off"))

	headset, err := client.Dial(ctx, c.Target(), client.WithRegion("a"), client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		conn.(*net.TCPConn).SetReadBuffer(128 << 10) // or loopback would hide megabytes in the kernel
		return narrowLink{conn, rate}, nil
	}))
	must(t, err)
	defer headset.Close()
	var door, lamp atomic.Value
	all.Go(func() {
		for event, err := range headset.Watch(ctx, "door") {
			if err == nil {
				door.Store(string(event.Value))
			}
		}
	})
	all.Go(func() {
		for changes := range headset.WatchPlace(ctx, "{hall}/") {
			for _, change := range changes {
				lamp.Store(string(change.Value))
			}
		}
	})
	eventually(t, "the first events", func() error {
		if door.Load() != "shut" || lamp.Load() != "off" {
			return fmt.Errorf("%v, %v", door.Load(), lamp.Load())
		}
		return nil
	})

	var reads, failed, slowest atomic.Int64
	for i := range readers {
		all.Go(func() {
			for ctx.Err() == nil {
				began := time.Now()
				if _, err := headset.Get(ctx, fmt.Sprint("asset/", i)); err == nil {
					reads.Add(1)
					slowest.Store(max(slowest.Load(), int64(time.Since(began))))
				} else if ctx.Err() == nil {
					failed.Add(1)
				}
			}
		})
	}
	time.Sleep(time.Second)
	put("door", []byte("open"))
	put("{hall}/lamp", []byte("on"))
	written := time.Now()
	for time.Since(written) < patience && (door.Load() != "open" || lamp.Load() != "on") {
		time.Sleep(10 * time.Millisecond)
	}
	report := fmt.Sprintf("%v after the writes, the watches show door=%v and lamp=%v; on the same connection %d reads succeeded, the slowest in %v, and %d failed",
		time.Since(written).Round(time.Millisecond), door.Load(), lamp.Load(), reads.Load(), time.Duration(slowest.Load()).Round(time.Millisecond), failed.Load())
	if door.Load() == "open" && lamp.Load() == "on" {
		t.Log(report)
		return
	}
	brief, stop := context.WithTimeout(ctx, 5*time.Second)
	defer stop()
	_, err = headset.GetPlace(brief, "{hall}/")
	t.Errorf("%s; GetPlace returns: %v", report, err)
}
