package clock

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A process can't tell that both of its clocks have stopped for a while. But no call ends before a quorum has answered it,
// so its peers stamp their messages with their confirmed time. A delay only makes a stamp older. So one that is ahead
// shows that one of the two clocks is wrong, and rule 7 finds out which.

// StampEvery is how much older than a message the last stamp before it may be.
const StampEvery = timing.ShortPoll

// Trails reports whether a stamp that has just arrived must be given to HearStamp.
func (s *State) Trails(stamp, now time.Duration) bool { return stamp > s.At(now)+Tolerance }

// HearStamp must come before the messages that follow the stamp.
func (c *Clock) HearStamp(from quorum.ServerID, stamp, now time.Duration) {
	c.CheckGap(now)
	p, linked := c.peers[from]
	if stamp-now <= max(c.Offset, c.kept)+Tolerance || plant.Bug == "a stamp that is ahead is ignored" ||
		p.checked && plant.Bug != "a fast peer's every stamp is checked" {
		return
	}
	if c.Overtaken = stamp; c.Confirmed {
		c.lateAt, c.Confirmed = now, false
		if p.checked = true; linked {
			c.peers[from] = p
		}
	}
}

// noteOvertaken is for readings that have moved the clock from was, or put it in doubt. They may come before any stamp.
func (c *Clock) noteOvertaken(was, now time.Duration) {
	latest := c.Offset
	for _, p := range c.peers {
		if p.isSet && !c.Confirmed {
			latest = max(latest, p.cluster.from)
		}
	}
	if latest > was+Tolerance && plant.Bug != "a pong that comes first hides a stop" {
		c.Overtaken = now + latest
	}
}

// forgetChecked keeps the mark only on peers that are still known to be ahead. Their stamps tell nothing new, and would keep a right clock in doubt.
func (c *Clock) forgetChecked() {
	for id, p := range c.peers {
		if p.checked && (!p.isSet || p.cluster.to <= c.Offset+Tolerance) {
			p.checked = false
			c.peers[id] = p
		}
	}
}
