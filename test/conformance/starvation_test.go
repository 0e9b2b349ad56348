package conformance

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// A failed condition takes longer than a watch's read, so on a stream of puts an event overtakes nearly every answer.
func TestAConditionFailsOnABusyObjectThatIsWatched(t *testing.T) {
	opts := options(3)
	opts.RTT = cluster.ThreeRegions
	c := clustertest.Start(t, opts)
	writer := must(client.Dial(t.Context(), c.Target(), client.WithRegion("a")))(t)
	defer writer.Close()
	must(writer.Put(t.Context(), "head", []byte("1")))(t)
	var puts sync.WaitGroup
	defer puts.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	puts.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(16 * time.Millisecond) {
			puts.Go(func() { writer.Put(ctx, "head", []byte("1")) })
		}
	})
	for _, l := range languages {
		t.Run(l.name, func(t *testing.T) {
			l.prepare(t)
			d := l.start(t).connect(l.target("http", c.Servers()...), "region=c")
			d.send("watch", "name=head").want("event")
			for range 3 {
				d.send("put", "name=head", value("2"), "if=absent").want("condition_failed")
			}
		})
	}
}

// A busy client pings only when an answer is overdue, so its last round trip is often a hiccup's. A put that follows
// an unknown one was once sent that much too early. There are more of them here than the budget for retries allows.
func TestPutsFollowCancelledOnesAfterAHiccup(t *testing.T) {
	opts := options(3)
	opts.RTT = cluster.ThreeRegions
	c := clustertest.Start(t, opts)
	for _, l := range languages {
		t.Run(l.name, func(t *testing.T) {
			l.prepare(t)
			d := l.start(t).connect(l.target("http", c.Servers()...), "region=a")
			for range 15 {
				d.do("get", "name=x")
			}
			s := c.ByID(d.do("server").Get("id"))
			s.Pause()
			get := d.send("get", "name=x")
			time.Sleep(280 * time.Millisecond)
			s.Resume()
			get.next()
			time.Sleep(time.Second)
			var puts []*call
			for i := range 50 {
				puts = append(puts, d.send("put", fmt.Sprint("name=", l.name, i), value("1")))
			}
			time.Sleep(20 * time.Millisecond)
			for i := range puts {
				d.send("cancel", "id="+puts[i].id)
				puts[i] = d.send("put", fmt.Sprint("name=", l.name, i), value("2"))
			}
			for _, put := range puts {
				put.want("ok")
			}
		})
	}
}
