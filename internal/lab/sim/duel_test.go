package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// keepAdding has a client at each server add to the ball for a while. Every add must succeed within the timeout.
func (c *contest) keepAdding(d, timeout time.Duration) {
	open, end := 0, c.now+d
	var add func(p *process)
	add = func(p *process) {
		call, began := c.newCounterCall(c.ball, addTo), c.now
		call.req.Update.ID, call.req.Timeout = register.Tag{}, timeout
		open++
		p.run(func() {
			p.do(call.req, func(r node.Reply) {
				c.checkCounterReply(call, r)
				c.require(r.Status == register.OK, fmt.Sprintf("an add at %v has failed", p))
				if open, c.slowest = open-1, max(c.slowest, c.now-began); c.now < end {
					c.after(ms, func() { add(p) })
				}
			})
		})
	}
	for _, p := range c.running() {
		add(p)
	}
	c.runFor(d)
	c.awaitDone(2*timeout, "the last add", func() bool { return open == 0 })
}

// duel runs script with a copy in each of three regions, over several maps.
func duel(t *testing.T, script func(*contest)) {
	m := plain
	m.Regions = 3
	for _, rtt := range [][3]time.Duration{{40, 80, 120}, {120, 40, 80}, {60, 60, 60}, {4, 100, 100}, {2, 2, 2}} {
		t.Run(fmt.Sprintf("%d", rtt), func(t *testing.T) {
			playWith(t, m, func(s scene) {
				c := newContest(s, rtt)
				script(c)
				t.Logf("the slowest answer took %v", c.slowest)
			})
		})
	}
}

// A sequencer is silent while it syncs. Its rivals must not take that for a death, time after time.
func TestRivalUpdatesEndOnSlowDisks(t *testing.T) {
	for _, sync := range []time.Duration{400 * ms, time.Second, 2500 * ms} {
		t.Run(sync.String(), func(t *testing.T) {
			duel(t, func(c *contest) {
				c.calmSync = sync
				c.keepAdding(20*sync, 16*sync)
			})
		})
	}
}

// Two members can't reach each other, and the third reaches both. Each of the two has a quorum, and takes the other for dead.
func TestRivalUpdatesEndAcrossAPartialCut(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint("without server ", i+1), func(t *testing.T) {
			duel(t, func(c *contest) {
				a, b := c.machines[(i+1)%3], c.machines[(i+2)%3]
				a.route(b.id).suspect, b.route(a.id).suspect = true, true
				c.loses = func(k *packet) bool { return k.from.route(k.to).suspect }
				c.keepAdding(5*time.Second, 10*time.Second)
				c.require(c.slowest < 3*time.Second, fmt.Sprint("an add took ", c.slowest))
			})
		})
	}
}
