package placement

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// StandIns ranks the live servers that could take out's seat in a shard.
//
// Sick servers come last. Of the others, regions with the fewest of the other members come first, and out's own region wins
// a tie, so the shard stays as spread as it was. Within a region, servers with room come
// first, and of those the emptier. out's groups are dealt to these in turn, so they copy in
// parallel and none becomes a hot spot. The order ignores out's other stand-ins, so that
// members who act at different moments still choose the same server.
func StandIns(c Cluster, shard quorum.Shard, out quorum.ServerID) []quorum.ServerID {
	config := c.Views[shard].Current
	copies := map[string]int{} // doubled, which leaves room for the tie-break
	for _, s := range c.Servers {
		if s.ID == out {
			copies[s.Region]--
		} else if config.Has(s.ID) {
			copies[s.Region] += 2
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(c.Servers), func(s Server) bool { return s.State != Live || s.Room == Full || config.Has(s.ID) })
	bySpread := func(a, b Server) int {
		return cmp.Or(bit(a.Sickness.Sick())-bit(b.Sickness.Sick()), cmp.Compare(copies[a.Region], copies[b.Region]), cmp.Compare(a.Room, b.Room))
	}
	if len(candidates) == 0 {
		return nil
	}
	first := slices.MinFunc(candidates, bySpread)
	loads := groupsHeld(c, out)
	least, most := usualLoads(candidates, loads, loads[out], func(s Server) bool { return bySpread(s, first) == 0 })
	unusual := func(s Server) int { return bit(loads[s.ID] < least || loads[s.ID] > most) }
	suitability := func(a, b Server) int {
		if order := bySpread(a, b); order != 0 {
			return order
		}
		return unusual(a) - unusual(b)
	}
	slices.SortFunc(candidates, func(a, b Server) int {
		return cmp.Or(suitability(a, b), cmp.Compare(quorum.Mix(uint64(a.ID^out)), quorum.Mix(uint64(b.ID^out))))
	})
	best := 0
	for best < len(candidates) && suitability(candidates[0], candidates[best]) == 0 {
		best++
	}
	turn := groupsBefore(c, shard, out) % max(best, 1)
	candidates = slices.Concat(candidates[turn:best], candidates[:turn], candidates[best:])
	ids := make([]quorum.ServerID, len(candidates))
	for i, s := range candidates {
		ids[i] = s.ID
	}
	return ids
}

// A StandInRanker caches the answers of StandIns for one cluster, whose shards must be asked about in
// order. The shards of a group mostly have the same answer, and a busy server asks about all of its
// own at every tick.
type StandInRanker struct {
	Cluster
	shard  quorum.Shard // of the latest answers
	ranked map[quorum.ServerID][]quorum.ServerID
}

// StandIns returns a list that the caller may change.
func (r *StandInRanker) StandIns(shard quorum.Shard, out quorum.ServerID) []quorum.ServerID {
	size := quorum.Shard(groupSize(len(r.Views), r.Replicas, len(r.Servers)))
	if r.ranked == nil || shard/size != r.shard/size || !slices.Equal(r.Views[shard].Current.Members, r.Views[r.shard].Current.Members) {
		r.shard, r.ranked = shard, map[quorum.ServerID][]quorum.ServerID{}
	}
	if r.ranked[out] == nil {
		r.ranked[out] = StandIns(r.Cluster, shard, out)
	}
	return slices.Clone(r.ranked[out])
}

// groupsHeld counts each server's groups as they were before out had any stand-in.
func groupsHeld(c Cluster, out quorum.ServerID) map[quorum.ServerID]int {
	held, size := make(map[quorum.ServerID]int, len(c.Servers)), groupSize(len(c.Views), c.Replicas, len(c.Servers))
	for first := 0; first < len(c.Views); first += size {
		config := c.Views[first].Current
		for _, id := range config.Members {
			if config.SeatOwner(id) == out {
				id = out
			}
			held[id]++
		}
	}
	return held
}

// usualLoads is the range of loads of the emptiest suitable servers, enough of them to
// take one group each. A server that is still taking in its share is left out, since it would refuse.
func usualLoads(servers []Server, held map[quorum.ServerID]int, groups int, suitable func(Server) bool) (least, most int) {
	var loads []int
	for _, s := range servers {
		if suitable(s) {
			loads = append(loads, held[s.ID])
		}
	}
	slices.Sort(loads)
	least = loads[len(loads)/2] * 3 / 4
	from, _ := slices.BinarySearch(loads, least)
	return least, loads[min(from+max(groups, 1), len(loads))-1]
}

// groupsBefore counts out's groups that come before the shard's. A group still counts
// once it has a stand-in, so the number doesn't change while out is being replaced.
func groupsBefore(c Cluster, shard quorum.Shard, out quorum.ServerID) (n int) {
	size := groupSize(len(c.Views), c.Replicas, len(c.Servers))
	for first := 0; first+size <= int(shard); first += size {
		config := c.Views[first].Current
		n += bit(config.Has(out) || config.StandInFor(out) != 0)
	}
	return n
}

// relieveStandIn gives a stand-in's seat to a server that has room for it, which is
// usually the dead server's replacement. The stand-in then copies nothing, so a death
// moves the data once instead of twice, and none of it to a server that is already busy.
//
// One receiver is slower than many, so this is only for a shard that has four complete
// copies meanwhile. A stand-in for a server that is still draining copies from that server.
func (p *planner) relieveStandIn(b *bundle) {
	if len(b.standIns) != 1 || len(b.members) < 5 || b.resigned || !b.idle() || !p.narrows() {
		return
	}
	out := b.members[slices.IndexFunc(b.members, func(h *holder) bool { return h.ID == b.standIns[0].ID })]
	in, mean := p.pick(out.region, b, out, Drain), out.region.mean()
	if in == nil || !in.takes(Balance) {
		return
	}
	after := in.load + len(b.shards)
	if after <= p.down(mean*(1-imbalance)) || after <= p.up(mean) && p.step(b, out, in).gain > 0 {
		p.move(b, out, in, Move{Reason: Rereplicate, Relief: true})
	}
}
