package placement

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// A server is in a crash loop once it has started loopStarts times without
// staying up for timing.Start.
const loopStarts = 3

// History follows one server's changes of state, for flap damping. A server in a
// crash loop changes state every second or two, so it is never in one state for
// long enough to be replaced on that ground.
type History struct {
	state State
	since time.Duration

	wasUp, returned bool

	starts                    int           // since the server was last up for timing.Start
	firstStartAt, lastStartAt time.Duration // of those
}

// NewHistory begins with a server that is absent from now on.
func NewHistory(now time.Duration) History { return History{state: Absent, since: now} }

// Restart forgets all but the server's state, which begins now.
func (h *History) Restart(now time.Duration) {
	*h = History{state: h.state, since: now, wasUp: h.state.Up()}
}

// State is what gossip last said.
func (h *History) State() State { return h.state }

// Since is when gossip first said so.
func (h *History) Since() time.Duration { return h.since }

// Observe takes in what gossip says, and reports whether that is a change.
func (h *History) Observe(state State, now time.Duration) bool {
	if state == h.state {
		return false
	}
	if h.steady(now) {
		h.starts = 0
	}
	if state == Waiting {
		if h.starts++; h.starts == 1 {
			h.firstStartAt = now
		}
		h.lastStartAt = now
	}
	h.returned, h.wasUp = h.wasUp && h.state == Absent && state == Live, h.wasUp || state.Up()
	h.state, h.since = state, now
	return true
}

// Returned reports whether the server was given up, and then proved to have been running
// all along. That is how the end of a partition looks.
func (h *History) Returned() bool { return h.returned }

func (h *History) steady(now time.Duration) bool { return h.state.Up() && now-h.since >= timing.Start }

// CrashLoop is how long the server has kept starting without staying up, or zero
// if it is not in a crash loop.
func (h *History) CrashLoop(now time.Duration) time.Duration {
	if h.starts < loopStarts || h.steady(now) {
		return 0
	}
	return h.lastStartAt - h.firstStartAt
}

// damped is the server as the plan treats it. After timing.Start in a crash loop, a
// server gives up its shards, and takes no new ones even in the moments when it is up.
func (s Server) damped() Server {
	if s.CrashLoop < timing.Start || s.State == Restarting {
		return s
	}
	if s.For = max(s.For, s.CrashLoop); s.State == Live {
		s.State = Leaving
	}
	return s
}
