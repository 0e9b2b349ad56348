package register

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// In a shard with a home, the nearest quorum is a hundred times nearer than the next. A hiccup that is lost in a round
// trip between regions would then pass for a fault, and the detour would cost more than the hiccup. These rules keep
// such a shard's operations at home. None bears on safety.

// HasHome reports whether the shard is meant to have a majority in one region.
func (r *Replica) HasHome() bool { return r.host.Space().Survive != space.Spread }

// IsFar reports whether a member of a shard with a home is outside the region that has the majority.
func (r *Replica) IsFar(id quorum.ServerID) bool {
	if !r.HasHome() {
		return false
	}
	regionOf := func(id quorum.ServerID) string { return r.host.Peer(id).Region }
	home := r.view.Newest().MajorityRegion(regionOf)
	return home != "" && regionOf(id) != home
}

// beside reports whether a peer is in this copy's region.
func (r *Replica) beside(id quorum.ServerID) bool {
	return r.host.Peer(id).Region == r.host.Peer(r.self).Region
}

// delayOf ranks a member for a quorum. At home, a neighbour that is only busy or late still beats the far copy,
// since a hedge soon gets round it. One that is sick or suspect doesn't, nor does one with a very slow disk.
func (r *Replica) delayOf(id quorum.ServerID, write bool) time.Duration {
	p := r.host.Peer(id)
	if p.Lag > timing.Slack && r.HasHome() && r.beside(id) && !p.HardlyHears() {
		p.Lag = timing.Slack
	}
	return p.Delay(write)
}

// timeoutOf is when a member's part in op is overdue. At home no round trip hides a write's syncs.
func (r *Replica) timeoutOf(op *operation, id quorum.ServerID) time.Duration {
	timeout := r.host.Peer(id).Timeout
	if op.write != nil && r.HasHome() {
		return max(timeout, min(timing.FastPoll+2*r.host.Peer(r.self).Sync, timing.Hiccup))
	}
	return timeout
}

// hedgesAtHome reports whether an overdue operation has a neighbour left to try, before it turns to the far copy.
func (r *Replica) hedgesAtHome(op *operation) bool {
	if r.HasHome() {
		for id := range r.view.Others(r.self) {
			if !op.asked.Has(id) && r.beside(id) && !r.suspect(id) {
				return true
			}
		}
	}
	return false
}
