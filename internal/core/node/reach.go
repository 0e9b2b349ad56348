package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// reach finds out that this server can't join a shard, because it has no links to a majority that
// gossip takes to be up. A wrong route or firewall rule does that. Every plan would go on sending
// the shard here, and nobody else would take it, so the server says so in gossip (Member.Stranded).
//
// The fault may be the members', and then strands each server in turn. So a stranded server
// also says whom it can't reach, and is still given the drains and repairs of other shards.
type reach struct {
	*env
	arriving  []*shard // begun, and neither joined nor given up
	beyond    *shard   // one of those that is out of reach. It is watched until it no longer is, wherever the plan sends it
	since     time.Duration
	stranded  bool
	unreached placement.Unreached
}

func (r *reach) begun(s *shard) {
	if !slices.Contains(r.arriving, s) {
		r.arriving = append(r.arriving, s)
	}
}

// proves reports whether values are known to get to the shard's home and back, if this server would be its far copy.
func (r *reach) proves(s *shard) bool {
	proven := len(s.unprovenWays()) == 0
	if !proven && r.beyond == nil {
		r.beyond, r.since = s, r.Now()
	}
	return proven
}

// review runs at each tick.
func (r *reach) review(stalled bool) {
	r.arriving = slices.DeleteFunc(r.arriving, func(s *shard) bool { return s.Copy() == nil || s.View().Has(r.id) })
	if r.beyond == nil && len(r.arriving) == 0 {
		return
	}
	linked := quorum.Set(r.host.Linked())
	answers := func(id quorum.ServerID) bool { return linked.Has(id) && !r.host.Peer(id).Suspect }
	outOfReach := func(s *shard) bool {
		return !s.View().Has(r.id) && (!s.View().Current.Majority(answers) || s.Copy() == nil && len(s.unprovenWays()) > 0) && r.members.hasQuorum(s)
	}
	if r.beyond != nil && outOfReach(r.beyond) && (!stalled || r.stranded) {
		r.stranded = r.Now()-r.since >= timing.Gossip // by when gossip would have given up members that are dead
		for _, id := range r.beyond.View().Current.Members {
			r.host.Connect(id)
		}
		if r.stranded {
			unproven := r.beyond.unprovenWays()
			r.survey(func(id quorum.ServerID) bool { return answers(id) && !unproven.Has(id) })
		}
		return
	}
	r.beyond, r.stranded, r.unreached = nil, false, 0
	if i := slices.IndexFunc(r.arriving, outOfReach); i >= 0 {
		r.beyond, r.since = r.arriving[i], r.Now()
	}
}

// survey dials every server, and notes those that have yet to answer.
func (r *reach) survey(answers func(quorum.ServerID) bool) {
	r.unreached = 0
	for _, m := range r.members.running {
		if m.ID == r.id {
			continue
		}
		if r.host.Connect(m.ID); !answers(m.ID) {
			r.unreached = r.unreached.With(r.id, m.ID)
		}
	}
}

// Unreached is what the node wants gossip to say of it in Member.Unreached.
func (n *Status) Unreached() placement.Unreached { return n.mover.reach.unreached }

// Stranded is what the node wants gossip to say of it in Member.Stranded.
func (n *Status) Stranded() bool { return n.mover.reach.stranded }
