package placement

import (
	"math"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// dim reports whether most of the region is absent. An empty server counts as
// present, because a replacement that has joined shows that the region is reachable.
func (r *region) dim() bool { return r.name != "" && r.absent > max(r.present, 1) }

// holds is how long a server keeps its shards in each state.
var holds = [...]time.Duration{Live: math.MaxInt64, Leaving: timing.Join, Absent: timing.Join, Waiting: timing.Start, Restarting: timing.Restart}

// due reports whether it is time to move b off its member h.
func (b *bundle) due(h *holder) bool {
	hold := holds[h.State]
	if plant.Bug == "a restart is waited for without end" && h.State == Restarting {
		hold *= 1000
	}
	if h.State == Absent && slices.ContainsFunc(h.region.live, justReturned) {
		return false // h is probably next
	}
	if h.State == Absent && h.For < timing.Gossip && slices.ContainsFunc(b.members, justReturned) {
		return false // the far side of a healed cut may have brought its stale news of h
	}
	if !h.State.Up() && h.region.dim() {
		if b.healing(h.region) {
			return false
		}
		if b.spare() > 0 && (!b.part.homed() || b.abroad(h) > 0) { // a far copy is the only one of its kind
			hold = max(hold, timing.Partition)
		}
	}
	return h.For >= hold
}

func justReturned(h *holder) bool { return h.Returned && h.For < timing.Gossip }

// healing reports whether the absent servers of r may be about to return from a
// partition. They may be if r has only just come back, or if b's other members
// have, which is how the end of a partition looks from inside r.
func (b *bundle) healing(r *region) bool {
	settled := func(h *holder) bool { return h.For >= timing.Gossip }
	justBack := func(h *holder) bool { return h.State == Live && !settled(h) }
	return len(r.live) > 0 && !slices.ContainsFunc(r.live, settled) || slices.ContainsFunc(b.members, justBack)
}
