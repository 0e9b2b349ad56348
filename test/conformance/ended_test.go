package conformance

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// TestCancelledAddsAreReportedTruly gives each add a bit of its own, and cancels many at random moments while servers stall.
// So each total shows which adds were applied: every one that succeeded, and none that was unavailable.
func TestCancelledAddsAreReportedTruly(t *testing.T) {
	t.Parallel()
	opts := options(3)
	opts.RTT = "a-b=20,b-c=40,a-c=60"
	each(t, func(t *testing.T, l *language) {
		c := clustertest.Start(t, opts)
		d := l.start(t).connect(l.target("http", c.Servers()...), "region=a")
		var timers sync.WaitGroup
		defer timers.Wait()
		outcomes := map[string]int{}
		for round := range 12 {
			name, stalled := fmt.Sprint("name=", round), c.Servers()[round/2%3]
			var adds []*call
			for bit := range 60 {
				if bit == 20 && round%2 == 0 {
					stalled.Pause()
					timers.Go(func() { time.Sleep(500 * time.Millisecond); stalled.Resume() })
				}
				add := d.send("add", name, fmt.Sprint("delta=", int64(1)<<bit))
				if adds = append(adds, add); rand.N(2) == 0 {
					timers.Go(func() { time.Sleep(rand.N(300 * time.Millisecond)); d.send("cancel", "id="+add.id) })
				}
				time.Sleep(rand.N(10 * time.Millisecond))
			}
			timers.Wait()
			total := must(strconv.ParseInt(d.do("add", name, "delta=0").Get("total"), 10, 64))(t) // which settles the unknown ones
			for bit, add := range adds {
				status, applied := add.next().status, total>>bit&1 == 1
				if outcomes[status]++; status != "unknown" && (status == "ok") != applied {
					t.Errorf("%s ended as %s, and the total is %b", add.line, status, total)
				}
			}
		}
		t.Log(outcomes)
	})
}
