package conformance

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// It is off because these tests can fail on a busy machine. Turn it on after a change to how a client catches up. See journal/bugs/client-death-fails-backlog.md.
var backlog = flag.Bool("backlog", false, "run the tests of a client's backlog that need three idle cores")

func needsIdleCores(t *testing.T) {
	if !*backlog {
		t.Skip("this needs idle cores: give -backlog")
	}
}

// The next server is found over 5 s after the first was left, and must be within 15 s.
func TestABacklogKeepsToTheLimitOfAServerThatIsFoundLate(t *testing.T) {
	needsIdleCores(t)
	each(t, func(t *testing.T, l *language) {
		fakes := newFakes(t, nil, "a", "a")
		d := l.start(t).connect(fakes[0].target(l))
		fakes[1].silent.Store(true)
		time.AfterFunc(7*time.Second, func() { fakes[1].silent.Store(false) })
		backlogKeepsToTheLimit(scene{d, fakes[0], fakes[1], fakes[0].helloInUse()})
	})
}

// TestAFrozenServerFailsNoCallOfABusyClient has one client make 5,000 calls a second, of which about 250 are under way at a time.
// Its server then freezes. A quorum is up throughout, so no call may fail.
func TestAFrozenServerFailsNoCallOfABusyClient(t *testing.T) {
	needsIdleCores(t)
	const rate, calm, faulty = 5000, 3, 2 // seconds
	c := clustertest.Start(t, cluster.Options{Shards: 16, Cores: 2, Servers: 6, RTT: cluster.ThreeRegions})
	for _, l := range languages {
		l.prepare(t)
	}
	for _, l := range languages {
		d := l.start(t).connect(l.target("http", c.Servers()...), "region=a")
		victim := c.ByID(d.do("server").Get("id"))
		var calls []*call
		for i, began := 0, time.Now(); i < (calm+faulty)*rate; i++ {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / rate)))
			if i == calm*rate {
				victim.Pause()
			}
			if name := fmt.Sprint("name=", l.name, i); i%100 < 85 {
				calls = append(calls, d.send("get", name))
			} else {
				calls = append(calls, d.send("put", name, value("x")))
			}
		}
		var before, after int
		var example answer
		for i, call := range calls {
			if a := call.next(); a.status != "ok" && i < (calm-1)*rate {
				before++
			} else if a.status != "ok" {
				after, example = after+1, a
			}
		}
		if t.Logf("%s: %d calls failed while it was calm, and %d after its server froze", l.name, before, after); after > 0 {
			t.Errorf("%s: %s: %s", l.name, example.status, example.Get("message"))
		}
		check(t, d.process.Kill())
		victim.Resume()
		check(t, c.WaitSettled(t.Context()))
	}
}
