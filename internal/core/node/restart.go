package node

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Restart says that the node is about to stop, and will be back with its disk.
// Once gossip has spread that, the others work around it but leave it its shards.
// It votes for as long as it is asked to.
func (n *Operator) Restart() {
	defer n.finishEvent()
	n.restarting = true
	n.mover.abandonUnplanned(nil)
}

// Needed counts the shards that have a quorum now, and would lack one without this
// node. A stand-in doesn't excuse a complete copy, which its backfill may need.
func (n *Status) Needed() (shards int) {
	voters := n.voters()
	for _, s := range n.shards.all {
		v := seating{s.View(), s.doubts()}
		up := voters.having(v, voteCutOff)
		late := func(id quorum.ServerID) bool { return n.members.peer(id).Suspect }
		answers := func(id quorum.ServerID) bool { return up(id) && !late(id) }
		gone := func(id quorum.ServerID) bool {
			return id == n.id || late(id) || v.Newest().IsStandIn(id) && plant.Bug != "a restart counts a stand-in as a copy"
		}
		if v.Has(n.id) && v.Quorum(answers) && !voters.goesOnWithout(v, gone) {
			shards++
		}
	}
	return shards
}

// Relaying reports whether a write that another server passed on is under way.
func (n *Status) Relaying() bool { return !n.admitter.limiters[fromRelay].writes.Idle() }

// Behind counts the copies that can't vote yet, or are waiting to be brought up to date. It leaves out those that wait for a dark home.
func (n *Status) Behind() (behind int) {
	for _, s := range n.shards.held() {
		if s.space.Home != "" && !n.members.hasQuorum(s) && !slices.ContainsFunc(n.members.running, func(m Member) bool { return m.Region == s.space.Home }) {
			continue
		}
		if s.Muted() && s.Copy() != nil || s.HasAmnesia() && s.View().Has(n.id) || (s.lagging || !s.Complete()) && s.Serves() {
			behind++
		}
	}
	return behind
}
