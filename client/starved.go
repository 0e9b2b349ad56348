package client

import (
	"runtime"
	"sync"
	"time"
)

// A process that is short of CPU finds every server slow. Handshakes would deepen that, and time out before it had finished them.
// With many clients in the process, they would keep it starved for good. See journal/starved-clients.md.

// maxRunWait is the longest that a goroutine waits for a processor in a process that keeps up.
const maxRunWait = minPingWait / 4

// shortOfCPU finds out by going to the back of the scheduler's queue, where a goroutine also waits once its answer has arrived.
func shortOfCPU() bool {
	began := time.Now()
	runtime.Gosched()
	return time.Since(began) > maxRunWait
}

// starvedSearchGap is the least time between two searches of a starved process, by those of its clients that get no call served.
const starvedSearchGap = 50 * time.Millisecond

var starvedSearches searchGate

type searchGate struct {
	mu     sync.Mutex
	lastAt time.Time
}

// allow reports whether a search may begin, and if so counts it.
func (g *searchGate) allow(now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if now.Sub(g.lastAt) < starvedSearchGap {
		return false
	}
	g.lastAt = now
	return true
}

// staysPut reports whether to skip a search that the server has not asked for, as there is no CPU to spare.
// If the client has blamed that server for its slow answers, it takes that back.
func (c *Client) staysPut(u moveReason) bool {
	if u == reconnect || u == standBy || u == flee || !c.opts.shortOfCPU() {
		return false
	}
	if c.pace.keepsFailing() && starvedSearches.allow(time.Now()) { // a cut-off region's servers never tell it to move
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	cn := c.current
	if cn != nil && cn.overruled != nil {
		cn.advice, cn.overruled = cn.overruled, nil
	}
	return cn != nil && !cn.advice.Move
}
