package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/admission"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// This file has the router's rules for a shard with a home. None bears on safety.

// farRank puts a far copy behind every member at home but the suspects. As a coordinator it would
// need the home for each of its rounds, and as a sequencer it would make the home's updates travel too.
const farRank = 2 * time.Minute

// homeOf is the region that has a majority of a shard with a home. That need not be its space's Home,
// which may have just been moved. It is empty if there is none, as halfway through such a move.
func (m *membership) homeOf(s *shard) string {
	if s.space.Survive == space.Spread {
		return ""
	}
	return s.View().Newest().MajorityRegion(m.Region)
}

// coordinators is a shard's view without its far copies, which take calls only as a last resort.
func coordinators(view quorum.View, sp *space.Space, regionOf func(quorum.ServerID) string) quorum.View {
	if sp.Survive == space.Spread {
		return view
	}
	if home := view.Newest().MajorityRegion(regionOf); home != "" {
		for _, c := range []*quorum.Config{&view.Current, &view.Next} {
			c.Members = slices.DeleteFunc(slices.Clone(c.Members), func(id quorum.ServerID) bool { return regionOf(id) != home })
		}
	}
	return view
}

// Coordinators returns a function that lists the coordinators of every shard, as they are now. Any goroutine may call it, once.
func (n *Status) Coordinators() func() []quorum.View {
	frozen, spaces, regions := n.shards.freeze(), n.shards.spaces, map[quorum.ServerID]string{}
	for id := range n.shards.seats {
		regions[id] = n.members.Region(id)
	}
	return func() []quorum.View {
		views := frozen.thaw()
		for i, view := range views {
			views[i] = coordinators(view, spaces.OfShard(i), func(id quorum.ServerID) string { return regions[id] })
		}
		return views
	}
}

// needsFarCopy reports whether a call's answer waits for a second region.
func needsFarCopy(s *shard, op Op) bool { return s.space.Survive == space.Region && op.mutates() }

// farWait is the most that a second region should add to a call.
func (r *router) farWait(c *call) (wait time.Duration) {
	if needsFarCopy(c.shard, c.req.Op) || c.shard.space.Survive == space.Region && c.req.Op.showsValues() {
		for _, id := range c.shard.View().Members() {
			wait = max(wait, r.members.peer(id).Timeout)
		}
	}
	return wait
}

// lateAfter is when an attempt counts against its coordinator. At home a hedge is cheap, and so comes far sooner than that.
func (c *call) lateAfter() time.Duration {
	if c.retry != nil && c.retry.inDoubt() {
		return max(2*c.expected, timing.Hiccup) // it has an inquiry to make first
	}
	if c.shard.space.Survive != space.Spread {
		return max(c.expected, timing.Hiccup)
	}
	return c.expected
}

// sourceOf keeps calls that a cut between regions stops from using up the room of those that it doesn't. So calls
// to shards whose home is this region have limits of their own, as do those that are known to be waiting in vain.
func (a *admitter) sourceOf(from source, s *shard, op Op) source {
	if a.arrears.throttles(s) {
		return besideLateCopy
	}
	if len(a.shards.spaces.All()) == 1 {
		return from
	}
	view, home := s.View(), a.members.homeOf(s)
	answers := func(id quorum.ServerID) bool { return !a.members.peer(id).Suspect }
	switch {
	case !view.Quorum(answers), needsFarCopy(s, op) && !a.members.answersAfar(s):
		return forStoppedShard
	case home == "" || home != a.region:
		return from
	case from == fromClient:
		return fromClientAtHome
	}
	return fromRelayAtHome
}

func (m *membership) answersAfar(s *shard) bool {
	home := m.homeOf(s)
	return slices.ContainsFunc(s.View().Members(), func(id quorum.ServerID) bool { return m.Region(id) != home && !m.peer(id).Suspect })
}

// mayWaitAside is for a read that the members at home have turned away, perhaps for want of a far copy (shown.go). If none answers,
// the read gives its room back to those that need none. It reports false if there are too many like it.
func (r *router) mayWaitAside(c *call) bool {
	if c.aside || c.permit.Weight() == 0 || c.shard.space.Survive != space.Region || r.members.answersAfar(c.shard) {
		return true
	}
	if slices.ContainsFunc(c.shard.View().Members(), func(id quorum.ServerID) bool { return !c.tried.Has(id) && !r.members.peer(id).Suspect }) {
		return true
	}
	aside := admission.NewPermit(r.admitter.limiter(forStoppedShard, c.req.Op), len(c.req.Value.Data), r.Now())
	if c.aside = aside.TryAcquire(); c.aside {
		c.permit.Release(r.Now(), false)
		c.permit = aside
	}
	return c.aside
}

// visits keeps links open to the servers of the homes that this server's clients visit. A call
// that had to open one would take several round trips. So would each call to a shard's new member.
type visits struct {
	*env
	latest   map[string]time.Duration // by region
	linkedAt time.Duration
}

func (v *visits) note(home string) {
	if home != "" && home != v.region {
		if v.latest[home] == 0 {
			v.linkSoon()
		}
		v.latest[home] = v.Now()
	}
}

func (v *visits) linkSoon() {
	v.linkedAt = 0
	v.After(0, v.review)
}

// review runs at each tick.
func (v *visits) review() {
	now := v.Now()
	if len(v.latest) == 0 || v.linkedAt != 0 && now-v.linkedAt < timing.Join {
		return
	}
	v.linkedAt = now
	for home, at := range v.latest {
		if now-at > timing.Visit {
			delete(v.latest, home)
		}
	}
	for _, m := range v.members.running {
		if v.latest[m.Region] != 0 && m.ID != v.id {
			v.host.Connect(m.ID)
		}
	}
}
