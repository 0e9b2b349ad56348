package node

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// From outside, a server that died behind a cut looks like one whose links have yet to heal. Its neighbours can tell
// the two apart. So a server that is probed on a neighbour's account probes that one itself, and reports a long silence.

// seekNeighbours takes the servers that the sender of a probe finds silent.
func (h *heartbeats) seekNeighbours(silent []quorum.ServerID) {
	for _, id := range silent {
		if h.members.LastRegion(id) == h.region && id != h.id {
			h.probe(id)
			h.sought.Add(id)
			h.soughtUntil = h.Now() + timing.Gossip
			if plant.Bug == "a neighbour forgets the dead in each stall" {
				h.soughtUntil = h.Now()
			}
			h.ticker.wake()
		}
	}
}

// keepSeeking goes on while those who asked are stalled, or the count would begin again with each stall.
func (h *heartbeats) keepSeeking() {
	h.sought = slices.DeleteFunc(h.sought, func(id quorum.ServerID) bool {
		return !h.Awaits(id) || h.Now() >= h.soughtUntil || h.Unanswered(id, h.Now()) > timing.Partition
	})
	for _, id := range h.sought {
		h.probe(id)
	}
}

// missingNeighbours is empty if this server may just be the first of its region to come back.
func (h *heartbeats) missingNeighbours() []quorum.ServerID {
	now := h.Now()
	if len(h.sought) == 0 || !h.backfill.established {
		return nil
	}
	present := 0
	for _, m := range h.members.running {
		if m.Region == h.region && !h.sought.Has(m.ID) {
			present++
		}
	}
	if len(h.sought) > present && plant.Bug != "the first server to return convicts the rest" {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(h.sought), func(id quorum.ServerID) bool { return !h.LongUnanswered(id, now) })
}

// behindCut reports whether a server's silence may be the end of a cut, since no neighbour misses it too.
func (h *heartbeats) behindCut(id quorum.ServerID) bool {
	now := h.Now()
	return h.BehindCut(id, h.members.LastRegion(id), now) && !slices.ContainsFunc(h.members.running, func(m Member) bool {
		return h.Misses(m.ID, id, now) && plant.Bug != "no neighbour's word ends the hold after a cut"
	})
}
