package placement

import (
	"math"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// dim reports whether most of the region is absent. An empty server counts as
// present, because a replacement that has joined shows that the region is reachable.
func (r *region) dim() bool { return r.name != "" && r.absent > max(r.present, 1) }

// due reports whether it is time to move b off its member h.
func (b *bundle) due(h *holder) bool {
	var hold time.Duration = math.MaxInt64
	switch {
	case h.State == Leaving:
		hold = timing.Join
	case h.State == Restarting:
		hold = timing.Restart
	case h.State == Waiting:
		hold = timing.Start
	case h.State == Absent:
		hold = timing.Join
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
		if b.spare() > 0 {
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
