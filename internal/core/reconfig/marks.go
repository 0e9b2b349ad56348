package reconfig

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A configuration marks the members that may lack old writes (quorum.StandIn). The status, the far
// copies' lag, the verdict on a stopped server's disk and a recovery all go by those marks.
//
// Invariant: if the members outside a home may lack a write that a former member kept there, one
// of them is marked, and its mark names that server. It stays so until it has pulled from a majority.

// nextConfig is the next configuration with these members. Those that stay keep
// their marks, except that this server speaks for itself.
func (l *local) nextConfig(members []quorum.ServerID) quorum.Config {
	current := l.record.View.Current
	next := quorum.Config{Number: current.Number + 1, Members: members}
	for _, mark := range current.StandIns {
		if next.Has(mark.ID) && (mark.ID != l.self || !l.hasCaughtUp()) {
			next.StandIns = append(next.StandIns, mark)
		}
	}
	var heirs []quorum.ServerID // to whatever a leaver has kept outside the home
	if !l.Complete() && !current.Has(l.self) && next.Has(l.self) && plant.Bug != "a configuration doesn't mark its stand-in" {
		next.StandIns = append(next.StandIns, quorum.StandIn{ID: l.self, For: current.SeatOwner(l.record.StandsInFor)})
		heirs = append(heirs, l.self)
	}
	if !l.copy.HasHome() {
		return next
	}
	for _, id := range members {
		if id != l.self && !current.Has(id) { // the first of a pair, which may be a far copy
			next = withMark(next, next.MarkOf(id))
		}
	}
	outs := slices.DeleteFunc(slices.Clone(current.Members), next.Has)
	if len(outs) == 0 {
		return next
	}
	if far := l.farMembers(next); len(far) < len(members) && (heirs == nil || !far.Has(l.self)) &&
		slices.ContainsFunc(l.farMembers(current), func(id quorum.ServerID) bool { return !far.Has(id) }) {
		if plant.Bug != "a far copy is removed without a trace" {
			heirs = append(heirs, far...) // a far copy goes without a successor, or the home has moved
		}
	}
	for _, id := range heirs {
		for _, out := range outs {
			next = withMark(next, next.MarkOf(id).Succeeding(current, out))
		}
	}
	return next
}

// farMembers lists those outside the region that has a majority, or all if none has.
func (l *local) farMembers(c quorum.Config) quorum.Set {
	regionOf := func(id quorum.ServerID) string { return l.host.Peer(id).Region }
	home := c.MajorityRegion(regionOf)
	return slices.DeleteFunc(slices.Clone(c.Members), func(id quorum.ServerID) bool { return home != "" && regionOf(id) == home })
}

func withMark(c quorum.Config, mark quorum.StandIn) quorum.Config {
	c.StandIns = append(slices.DeleteFunc(c.StandIns, func(old quorum.StandIn) bool { return old.ID == mark.ID }), mark)
	return c
}

// hasCaughtUp reports whether this member may take its mark off. With a home, even a complete copy may have been marked.
func (l *local) hasCaughtUp() bool {
	return l.Complete() && (!l.copy.HasHome() || l.caughtUpIn == l.record.View.Epoch() || plant.Bug == "a complete far copy takes its mark off without a pull")
}

// noteCaughtUp follows a pull from a majority that began in this view.
func (l *local) noteCaughtUp() { l.caughtUpIn = l.record.View.Epoch() }
