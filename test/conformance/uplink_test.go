package conformance

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// TestALargePutGetsThroughASlowUplink puts one value through a link that is slow but loses nothing, to a healthy cluster.
// Each connection gets the whole rate, so abandoned attempts don't even compete with the next.
func TestALargePutGetsThroughASlowUplink(t *testing.T) {
	t.Parallel()
	c := startBehindProxies(t)
	direct := must(c.Servers()[0].Dial(t.Context()))(t)
	t.Cleanup(func() { direct.Close() })
	var rate atomic.Int64
	for _, s := range c.Servers() {
		throttleUplink(t, s.Address, &rate)
		throttleUplink(t, s.HTTP, &rate)
	}
	for _, l := range languages {
		l.prepare(t)
	}
	for row, link := range []struct {
		size, rate int
		deadline   time.Duration
	}{
		{1 << 20, 250_000, 30 * time.Second}, // the largest value, at 2 Mbit/s
		{1 << 20, 125_000, 30 * time.Second}, // and at 1 Mbit/s
		{64 << 10, 30_000, 5 * time.Second},  // Driftline's largest, with the default deadline
	} {
		rate.Store(int64(link.rate))
		var puts []*call
		var began []time.Time
		for _, l := range languages {
			d := l.start(t)
			d.do("connect", "target="+viaProxy(l.target("http", c.Servers()...)), fmt.Sprint("timeout=", link.deadline.Milliseconds()))
			d.do("put", "name=small", value("this works"))
			puts = append(puts, d.send("put", fmt.Sprint("name=", l.name, row), value(strings.Repeat("x", link.size))))
			began = append(began, time.Now())
		}
		// The control: a plain HTTP request has neither a watchdog nor a tag range.
		control := must(http.NewRequest("PUT", "http://"+viaProxy(c.Servers()[0].HTTP)+"/v1/objects/control", bytes.NewReader(make([]byte, link.size))))(t)
		res := must(http.DefaultClient.Do(control))(t)
		res.Body.Close()
		t.Logf("over HTTP, the same put was answered %d after %.1f s", res.StatusCode, time.Since(began[2]).Seconds())
		for i, l := range languages {
			a := puts[i].next()
			_, err := direct.Get(t.Context(), fmt.Sprint(l.name, row))
			report := t.Logf
			if a.status != "ok" {
				report = t.Errorf
			}
			report("%s: %d bytes take %.1f s at %d bytes/s, and the put had %v. It ended %q after %.1f s. Stored: %t",
				l.name, link.size, float64(link.size)/float64(link.rate), link.rate, link.deadline, a.status, a.at.Sub(began[i]).Seconds(), err == nil)
		}
	}
}

func viaProxy(address string) string {
	return strings.ReplaceAll(address, "127.0.0.1", "127.0.0.2")
}

// startBehindProxies tells clients that it is at 127.0.0.2, where the proxies listen.
func startBehindProxies(t *testing.T) *cluster.Cluster {
	c := clustertest.New(t, cluster.Options{Cores: 2, Flags: []string{"--public-host", "127.0.0.2"}})
	for _, region := range []string{"a", "b", "c"} {
		must(c.Add(t.Context(), region))(t)
	}
	first := c.Servers()[0]
	eventually(t, "the servers have met", func() bool { s, _ := first.Status(t.Context()); return len(s.Servers) == 3 })
	db := must(first.Dial(t.Context()))(t)
	defer db.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	check(t, db.Init(ctx, client.InitOptions{Shards: 16}))
	for _, s := range c.Servers() {
		eventually(t, "the cluster has settled", func() bool { status, _ := s.Status(ctx); return status.Settled && s.Ready(ctx) == nil })
	}
	return c
}

func throttleUplink(t *testing.T, address string, rate *atomic.Int64) {
	listener := must(net.Listen("tcp", viaProxy(address)))(t)
	t.Cleanup(func() { listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { io.Copy(near, far); near.Close() }()
		var free time.Time
		for packet := make([]byte, 1400); ; {
			n, err := near.Read(packet)
			if time.Since(free) > 20*time.Millisecond {
				free = time.Now()
			}
			free = free.Add(time.Duration(n) * time.Second / time.Duration(rate.Load()))
			time.Sleep(time.Until(free))
			if _, failed := far.Write(packet[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
}
