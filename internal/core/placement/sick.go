package placement

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// evictedShare bounds the servers of a region that are evicted at a time to one in so many, or else one.
const evictedShare = 4

// Evicted lists the sick servers that are to lose their seats. Each has asked for that (health.Judge), but each
// has seen only a few others, so this is where too many verdicts are kept from making things worse.
//
// Nobody is evicted from a region in which most are sick, or if the healthy servers are too few for a shard.
// Those that hold least go first, so an eviction that has begun is finished before another begins.
func Evicted(c Cluster) (evicted quorum.Set) {
	asking := slices.DeleteFunc(slices.Clone(c.Servers), func(s Server) bool { return s.State != Live || !s.Sickness.Lasting })
	if len(asking) == 0 {
		return nil
	}
	type census struct{ well, sick, evicted int }
	regions, well := map[string]census{}, 0
	for _, s := range c.Servers {
		if r := regions[s.Region]; s.State == Live && s.Sickness.Sick() {
			r.sick++
			regions[s.Region] = r
		} else if s.damped().State == Live {
			r.well, well = r.well+1, well+1
			regions[s.Region] = r
		}
	}
	load := map[quorum.ServerID]int{}
	for _, v := range c.Views {
		for _, id := range v.Newest().Members {
			load[id]++
		}
	}
	slices.SortStableFunc(asking, func(a, b Server) int { return cmp.Compare(load[a.ID], load[b.ID]) })
	for _, s := range asking {
		if r := regions[s.Region]; well >= c.Replicas && (r.well >= r.sick || plant.Bug == "a sick majority is evicted") && (r.evicted < max((r.well+r.sick)/evictedShare, 1) || plant.Bug == "any number of servers are evicted") {
			r.evicted++
			regions[s.Region] = r
			evicted.Add(s.ID)
		}
	}
	return evicted
}

// evict plans a successor for a sick member. Its seat is worth more than a copy in
// the wrong region or zone, or on a server that is nearly full, so without a good one it stays.
func (p *planner) evict(b *bundle, out *holder) bool {
	in := p.pick(out.region, b, out, Drain)
	if in == nil || !in.takes(Balance) && plant.Bug != "seats go to a server that is nearly full" || !b.accepts(in, out) {
		return false
	}
	p.move(b, out, in, Move{Reason: Drain, Eviction: true})
	return true
}
