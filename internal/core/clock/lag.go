package clock

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A start beside a slightly slow wall clock leaves the cluster clock up to a second behind, and it makes that up slowly.
// The next cold start must not do so in one step, which would end every time to live early. So the servers save the lag,
// and any one of them can bring it back. But it counts for nothing in whether the wall clocks agree, or lags would add up.

// lagToSave is how far the clock is behind this server's wall clock. If it isn't, that may be the slow one, and may be set
// right before the next start. So unless some majority bears the clock out, the result is minus the lag behind a peer's.
func (c *Clock) lagToSave() (lag time.Duration) {
	own, walls := c.Offset, c.walls()
	if lag := c.wall() - own; lag > Jump && lag < Tolerance { // neither noise, nor a wall clock that is wrong
		return lag
	}
	for _, w := range walls {
		if theirs := w.from - own; theirs > leastLead && theirs < Tolerance {
			lag = min(lag, -theirs)
		}
	}
	if lag != 0 && c.voters.anyMajority(walls, func(w interval) bool { return w.within(own, leastLead) }) {
		return 0
	}
	return lag
}

// voteWithLags is Voters.vote, but takes the earliest time that a saved lag gives, if a quorum of wall clocks agree with that too.
// If they don't, a lag behind a peer is dropped. A lag behind its own clock says that the server disagrees, and a quorum must do without it.
func (c *Clock) voteWithLags(walls clocks) (passed time.Duration, agree bool) {
	lags := map[quorum.ServerID]time.Duration{c.voters.selfID(): c.lag}
	for id, p := range c.peers {
		lags[id] = p.lag
	}
	for walls = maps.Clone(walls); ; {
		if passed, agree = c.voters.vote(walls); !agree {
			return passed, false
		}
		earliest, by := passed, quorum.ServerID(0)
		for _, id := range slices.Sorted(maps.Keys(lags)) {
			if w, lag := walls[id], lags[id]; lag != 0 && w.within(passed, Tolerance) && w.clamp(passed)-lag.Abs() < earliest {
				earliest, by = w.clamp(passed)-lag.Abs(), id // however wide the interval
			}
		}
		near := func(w interval) bool { return w.within(earliest, Tolerance) }
		if earliest == passed || c.voters.quorum(walls, near) || plant.Bug == "lags add up" {
			if plant.Bug == "a cold start makes up a lag at once" {
				return passed, true
			}
			return earliest, true
		}
		if lags[by] > 0 {
			delete(walls, by)
		}
		delete(lags, by)
	}
}
