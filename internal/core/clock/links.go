package clock

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// hubCount is how many members gather the wall clocks at a cold start, and pass the time on.
// If every server linked to every other, a large cluster that is short of CPU would drown in pings.
const hubCount = 3

// firstBatch is how many members a clock that needs all dials at first. Many clocks are in doubt at once when a cluster
// is short of CPU, and most need only a few more readings. If each dialled every member, the handshakes would take the rest.
const firstBatch = 8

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

// A Dialer turns what a clock wants into the servers to link to. Its zero value has dialled nobody.
type Dialer struct{ batch int }

// Next may include this server. While all are wanted, it lists twice as many each time. It begins
// with those that follow this server, so that every member is dialled by about as many.
func (d *Dialer) Next(w Wants, reachable func(quorum.ServerID) bool) []quorum.ServerID {
	if w.voters == nil {
		d.batch = 0
		return nil
	}
	var hubs []quorum.ServerID
	for _, id := range w.voters.members {
		if len(hubs) < hubCount && (id == w.voters.self || reachable(id)) {
			hubs = append(hubs, id)
		}
	}
	if !w.all && !slices.Contains(hubs, w.voters.self) {
		return hubs
	}
	members := w.voters.everyone()
	self, _ := slices.BinarySearch(members, w.voters.self)
	d.batch = min(max(2*d.batch, firstBatch), len(members))
	return slices.Concat(members[self:], members[:self])[:d.batch]
}

// Members lists those of every shard.
func (c *Clock) Members() quorum.Set {
	if c.voters == nil {
		return nil
	}
	return c.voters.everySpace().members
}
