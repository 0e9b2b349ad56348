// Package stream compares two ways to send a stream of 60 puts a second: see journal/order-of-calls.md.
package stream

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// TestStream has a writer in region c and a watcher in region a. "pipelined" sends each put at once, with
// 16 bytes for the name of its predecessor. The servers ignore those, so this is that way's best case.
func TestStream(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 16, RTT: cluster.ThreeRegions})
	for _, link := range []struct {
		name  string
		delay time.Duration // each way
		rate  int           // of the writer's uplink, in bytes a second
	}{{"fast link", 0, 1 << 30}, {"60 ms link", 30 * time.Millisecond, 1 << 30}, {"60 ms, 40 KB/s", 30 * time.Millisecond, 40_000}} {
		for round := range 3 {
			for _, way := range []string{"merged", "pipelined"} {
				opts, size := []client.Option{client.WithRegion("c"), client.WithDialer(slowly(link.delay, link.rate))}, 1024
				if way == "pipelined" {
					opts, size = append(opts, client.Unordered()), size+16
				}
				fmt.Printf("%-15s %-9s %s\n", link.name, way, run(t, c, fmt.Sprint(link.name, way, round), size, opts))
			}
		}
	}
}

func run(t *testing.T, c *cluster.Cluster, name string, size int, opts []client.Option) string {
	const frames, frame = 300, time.Second / 60
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	writer, err := client.Dial(ctx, c.Target(), opts...)
	watcher, err2 := client.Dial(ctx, c.Target(), client.WithRegion("a"))
	if err != nil || err2 != nil {
		t.Fatal(err, err2)
	}
	defer writer.Close()
	defer watcher.Close()
	var shown, back, failed atomic.Int64
	began := time.Now()
	go func() {
		for event, err := range watcher.Watch(ctx, name, client.AtMost(1000)) {
			if err == nil && !event.Absent {
				if made := int64(binary.BigEndian.Uint64(event.Value)); shown.Swap(made) > made {
					back.Add(1)
				}
			}
		}
	}()
	across := func() (sum float64) {
		for _, s := range c.Servers() {
			m, _ := s.Metrics(ctx)
			sum += m.Sum("theseus_peer_sent_bytes_total", `scope="across_regions"`)
		}
		return sum
	}
	before := across()
	var ages []time.Duration
	var puts sync.WaitGroup
	tick := time.NewTicker(frame)
	defer tick.Stop()
	for i := range frames {
		<-tick.C
		value := make([]byte, size)
		binary.BigEndian.PutUint64(value, uint64(time.Since(began)))
		puts.Add(1)
		client.Go(ctx, func(ctx context.Context) {
			defer puts.Done()
			if _, err := writer.Put(ctx, name, value); err != nil {
				failed.Add(1)
			}
		})
		if i >= 60 {
			ages = append(ages, time.Since(began)-time.Duration(shown.Load()))
		}
	}
	puts.Wait()
	slices.Sort(ages)
	seconds := (frames * frame).Seconds()
	return fmt.Sprintf("age p50 %4d ms, p99 %4d ms; uplink %5.1f KB/s; across regions %5.1f KB/s; went back %d; failed %d", ages[len(ages)/2].Milliseconds(),
		ages[len(ages)*99/100].Milliseconds(), float64(writer.Stats().BytesSent)/1e3/seconds, (across()-before)/1e3/seconds, back.Load(), failed.Load())
}

func slowly(delay time.Duration, rate int) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		far, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		near, middle := net.Pipe()
		go carry(far, middle, delay, rate)
		go carry(middle, far, delay, 1<<30)
		return near, nil
	}
}

func carry(to io.WriteCloser, from io.Reader, delay time.Duration, rate int) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	packets := make(chan packet, 1<<16)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			to.Write(p.bytes)
		}
	}()
	defer close(packets)
	for {
		buffer := make([]byte, 1500)
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
		packets <- packet{buffer[:n], time.Now().Add(delay)}
	}
}
