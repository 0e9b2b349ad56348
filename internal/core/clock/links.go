package clock

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// hubCount is how many members gather the wall clocks at a cold start, and pass the time on.
// If every server linked to every other, a large cluster that is short of CPU would drown in pings.
const hubCount = 3

// Wants says whose readings a clock needs.
type Wants struct {
	voters *Voters // nil if it needs none
	all    bool
}

// Wants is for when the usual links haven't been enough.
//
//   - If it is unset: the hubs, which are the first members that can be reached. A hub needs all.
//   - If it is disputed, or may not take its peers' time: all, to find a majority.
//   - If every wall clock that it hears is far ahead: all, to learn whether that goes for every member.
func (c *Clock) Wants() Wants {
	if c.Confirmed && c.walls().earliest() < c.Offset+Tolerance {
		return Wants{}
	}
	peers := c.setClocks()
	return Wants{c.voters, c.Set || len(peers) > 0 && (c.stepped || !c.mayTake(peers, peers.median()))}
}

// Servers may include this one.
func (w Wants) Servers(reachable func(quorum.ServerID) bool) []quorum.ServerID {
	if w.voters == nil {
		return nil
	}
	var hubs []quorum.ServerID
	for _, id := range w.voters.members {
		if len(hubs) < hubCount && (id == w.voters.self || reachable(id)) {
			hubs = append(hubs, id)
		}
	}
	if w.all || slices.Contains(hubs, w.voters.self) {
		return w.voters.everySpace().members
	}
	return hubs
}

// Members lists those of every shard.
func (c *Clock) Members() quorum.Set {
	if c.voters == nil {
		return nil
	}
	return c.voters.everySpace().members
}
