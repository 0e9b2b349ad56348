package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// refusals are the shards that the plan sends to this server, and that it can't take, as when it must keep an old copy.
// Only this server knows that, so every plan would go on choosing it. If that lasts, it says so in gossip (Member.Refused).
//
// Invariant: a shard is listed only while it is obstructed, so a server that is the only candidate is chosen again.
type refusals struct {
	*env
	all    []refusal // oldest first
	listed placement.Refused
}

type refusal struct {
	shard *shard
	since time.Duration
}

func (r *refusals) lasting(f refusal) bool { return r.Now()-f.since >= timing.Start }

// offer takes the shards that a plan has for this server. A lasting refusal is kept, as it is why the plan has no such move.
func (r *refusals) offer(shards []*shard) {
	fresh := map[*shard]bool{}
	for _, s := range shards {
		if s.Obstructed() {
			fresh[s] = true
		}
	}
	r.all = slices.DeleteFunc(r.all, func(f refusal) bool {
		offered := fresh[f.shard]
		delete(fresh, f.shard)
		return !offered && !r.lasting(f)
	})
	for _, s := range shards {
		if fresh[s] {
			r.all = append(r.all, refusal{s, r.Now()})
		}
	}
}

// review runs at each tick.
func (r *refusals) review() {
	r.all, r.listed = slices.DeleteFunc(r.all, func(f refusal) bool { return !f.shard.Obstructed() }), ""
	for _, f := range r.all[:min(len(r.all), placement.MaxRefused)] {
		if r.lasting(f) {
			r.listed = r.listed.With(f.shard.id)
			f.shard.MakeWay() // which no move asks for any longer
		}
	}
}

// RefusedShards is what the node wants gossip to say of it in Member.Refused.
func (n *Status) RefusedShards() placement.Refused { return n.mover.refusals.listed }
