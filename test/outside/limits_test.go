package outside

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/testutil/speed"
)

// TestLimits presses on each limit of docs/security.md at one server, beside the
// usual load. The excess must be unavailable, and so never be applied.
func TestLimits(t *testing.T) {
	needLong(t)
	c := startCluster(t, evidence(t), shape{replicas: 3, servers: 3, shards: 4, secure: true, rtt: "a-b=40,b-c=80,a-c=120"})
	l := startLoad(t, c.site)
	const pressFor = 4 * time.Second
	within := func(limit string, got, least, most int64) {
		if t.Logf("%s: %d", limit, got); got < least || got > most {
			t.Errorf("%s: %d got through, not %d to %d", limit, got, least, most)
		}
	}

	// A limit must let something through. How close it comes to its rate depends on the machine.
	rate := func(limit string, got, expected, most int64) {
		within(limit, got, 1, most)
		speed.AtLeast(t, "got through "+limit, got, expected)
	}

	// A second's worth may come at once, and the last request may overdraw.
	calls, _, took := l.press(c.limited("requests_per_s=100"), pressFor)
	rate("requests_per_s", calls, 300, int64(100*(took.Seconds()+1))+1)
	_, bytes, took := l.press(c.limited("bytes_per_s=200000"), pressFor)
	rate("bytes_per_s", bytes, 500_000, int64(200_000*(took.Seconds()+1))+65<<10)
	calls, _, took = l.press(c.limited("requests=2"), pressFor) // each takes 40 ms or more
	rate("requests", calls, 20, 2*int64(took/(40*time.Millisecond)))

	few := c.limited("connections=3")
	for range 2 { // the second time, with the places that the first gave back
		drivers := []interface {
			driver
			Close()
		}{&socketDriver{site: few}, &redisDriver{site: few}, &socketDriver{site: few}, &redisDriver{site: few}, &socketDriver{site: few}}
		var admitted int64
		for _, d := range drivers {
			if l.reads(d, "x") {
				admitted++
			}
		}
		within("connections", admitted, 3, 3)
		for _, d := range drivers {
			d.Close()
		}
		time.Sleep(time.Second)
	}

	// A watch that the server has ended no longer counts, though its client never says OP_UNWATCH.
	watcher := &socketDriver{site: c.limited("watches=3,bytes_per_s=20000")}
	defer watcher.Close()
	l.reads(watcher, "x")
	start := func(name string) (started int64) {
		for range 5 {
			if r, err := watcher.exchange(bounded(t), withBytes(withNumber(nil, 2, opWatch), 3, []byte(name))); err == nil && r.code <= codeNotFound {
				started++
			}
		}
		return started
	}
	start(l.hot(0))
	time.Sleep(12 * time.Second) // their events are too many bytes, and may overdraw by 64 KB
	within("watches", start("quiet"), 3, 3)
	l.finishInto(c.dir)
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	t.Cleanup(cancel)
	return ctx
}

// reads reports whether a read succeeds.
func (l *load) reads(d driver, name string) bool {
	o := op{kind: get, name: name}
	if err := d.call(bounded(l.t), &o); err != nil {
		l.t.Errorf("undocumented answer to %v: %v", o, err)
	}
	return o.outcome == ok
}

// limited is the first server, as a subject of its own sees it.
func (c *cluster) limited(limits string) *site {
	s := &site{target: c.addresses(0)[0], ca: c.ca, tokenFile: filepath.Join(c.dir, limits), tls: c.tls, web: c.web,
		resp: func() []string { return c.addresses(1)[:1] }, http: func() []string { return c.addresses(2)[:1] }}
	if err := os.WriteFile(s.tokenFile, []byte(c.sign("--subject", limits, "--read", "", "--write", "", "--limit", limits)), 0o600); err != nil {
		c.t.Fatal(err)
	}
	return s
}

// press writes through four drivers at once, and counts what succeeds.
func (l *load) press(s *site, d time.Duration) (calls, bytes int64, took time.Duration) {
	native, err := s.dial(bounded(l.t), client.WithRegion("a"))
	if err != nil {
		l.t.Fatal(err)
	}
	defer native.Close()
	var n, size atomic.Int64
	var writers sync.WaitGroup
	began := time.Now()
	for i := range 6 {
		socket, redis := &socketDriver{site: s}, &redisDriver{site: s}
		defer socket.Close()
		defer redis.Close()
		for _, through := range []driver{&nativeDriver{Client: native}, &httpDriver{site: s}, socket, redis} {
			writers.Go(func() {
				for time.Since(began) < d {
					name := fmt.Sprintf("%scargo/hot/%d", l.prefix, i)
					if o := l.do(through, put, name); o.outcome == ok {
						n.Add(1)
						size.Add(int64(len(encode(name, o.value))))
					}
					l.do(&nativeDriver{Client: l.natives[0]}, get, name)
				}
			})
		}
	}
	writers.Wait()
	return n.Load(), size.Load(), time.Since(began)
}
