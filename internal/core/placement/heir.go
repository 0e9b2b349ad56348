package placement

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// A newcomer gives up a copy when the plan sends that shard elsewhere, so a drain's destinations must stay as they
// are while it goes on. Chosen by the loads alone, they change with every shard that arrives. So they are chosen in turns:
//
//  1. A leaver's seats go to its heir: an empty server that has room for them all. That also keeps the replica sets as they were.
//  2. The rest of a group follows the shards that have moved.
//  3. What is left goes where there is room.
//
// journal/moving-once.md has the measurements.
type claim uint8

const (
	ofHeir claim = iota
	ofBegun
	unclaimed
)

// A succession is a leaver, and a server that could be its heir.
type succession struct {
	out, in *holder
	begun   int // shards that in has taken, of the groups that out is giving up
}

// matchHeirs pairs leavers with heirs, in the part in focus. The order of the pairs doesn't
// depend on the loads, and so the pairs stay the same as others end.
func (f *fleet) matchHeirs() {
	for _, r := range f.regions {
		r.arriving = false
	}
	var all []succession
	for i := range f.holders {
		out := &f.holders[i]
		if out.heir = nil; out.State != Leaving || out.load == 0 || f.older || f.size == 1 { // groups of one don't show who has begun
			continue
		}
		_, most := f.limits(out.region, out, Drain)
		for _, in := range out.region.live {
			if in.zone != out.zone || in.load+out.load > most || !in.takes(Balance) {
				continue
			}
			if begun := out.handedTo(in); begun > 0 || in.load == 0 {
				all = append(all, succession{out, in, begun})
			}
		}
	}
	rank := func(s succession) uint64 { return quorum.Mix(uint64(s.in.ID) ^ quorum.Mix(uint64(s.out.ID))) }
	slices.SortFunc(all, func(a, b succession) int { return cmp.Or(b.begun-a.begun, cmp.Compare(rank(a), rank(b))) })
	var taken quorum.Set
	for _, s := range all {
		if s.out.heir == nil && !taken.Has(s.in.ID) {
			s.out.heir = s.in
			s.in.region.arriving = s.in.region.arriving || s.in.For < timing.Steady
			taken.Add(s.in.ID)
		}
	}
}

func (h *holder) handedTo(in *holder) (shards int) {
	for _, b := range h.bundles {
		if b.begunBy(in, h) {
			shards += b.holders.of(in)
		}
	}
	return shards
}

// begunBy reports whether in seems to have out's seat in some other shards of the group.
func (b *bundle) begunBy(in, out *holder) bool {
	return b.holders.of(in) > 0 && b.holders.of(out) < b.group.shards && in.region == out.region && in.State == Live && !b.has(in)
}

// claim is the strongest that any server has on out's seat in b.
// An older planner knows of none, and a server that planned otherwise could wait for it to take a shard that it leaves.
func (f *fleet) claim(b *bundle, out *holder) claim {
	begun := slices.ContainsFunc(b.holders, func(c count) bool { return b.begunBy(c.server, out) })
	switch {
	case f.older:
	case out.heir != nil && (!begun || b.begunBy(out.heir, out)):
		return ofHeir
	case begun:
		return ofBegun
	}
	return unclaimed
}

// awaitsHeir reports whether out's own replacement is probably about to join. The servers that have just joined are busy meanwhile.
func (f *fleet) awaitsHeir(b *bundle, out *holder) bool {
	return out.region.arriving && out.For < timing.Gossip && !out.evicted && !b.doomed() && f.claim(b, out) == unclaimed
}
