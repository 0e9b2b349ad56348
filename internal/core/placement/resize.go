package placement

import (
	"cmp"
	"slices"
)

// leastSafe is the fewest members with which a shard can lose one.
const leastSafe = 3

// grow adds a member to a bundle that has too few, as after a recovery or when the
// number of copies has been raised.
//
// Growing from three to five copies most of the cluster's data, so the fourth member
// is added at the gentle pace of balance. The fifth then follows urgently, because
// four members can lose no more than three can, and have more ways to lose them.
func (p *planner) grow(b *bundle) {
	why := Rereplicate
	if len(b.members) == leastSafe && b.allLive() {
		why = Balance
	}
	if in, _ := p.destination(b, nil, Rereplicate); in != nil {
		p.busy = true
		p.move(b, nil, in, Move{Reason: why})
	}
}

// shrink removes a member from a bundle that has too many. It removes one that is
// down or leaving, if that has found no successor. Otherwise it removes one from the
// region that needs it least, and of those from the zone with the most and the fullest server.
func (p *planner) shrink(b *bundle) {
	if len(b.members) <= p.Replicas || b.count(isLive) == 0 {
		return
	}
	rank := func(h *holder) []int {
		if p.homed() && !h.in(h.region) {
			return []int{2, int(b.rank(h.ID) >> 33)} // not everyone knows its region
		}
		begun := b.holders.of(h) < b.group.shards // so that a group stays together
		return []int{bit(!isLive(h)), b.cost(h.region, h) + bit(h.in(h.region)), b.inZone(h.zone, h) * bit(isLive(h)), bit(begun), h.load, int(b.rank(h.ID) >> 33)}
	}
	out := slices.MaxFunc(b.members, func(x, y *holder) int { return slices.Compare(rank(x), rank(y)) })
	if (isLive(out) || b.due(out)) && !b.lastAbroad(out) {
		p.busy = true
		out, in := p.beforeRemoval(b, out)
		p.move(b, out, in, Move{Reason: Balance})
	}
}

// beforeRemoval returns the move that must come first, if out's removal would leave b depending on a zone:
// five members can have two in one, and four can't. Otherwise it returns out, with no successor.
func (p *planner) beforeRemoval(b *bundle, out *holder) (first, in *holder) {
	if !b.allLive() || len(b.members) == p.Replicas+1 {
		return out, nil
	}
	b.remove(out)
	defer b.add(out)
	for _, first := range b.members {
		if crowding := b.crowding(first.zone, first); b.uncrowds(first.region, first, crowding) {
			if in := p.pick(first.region, b, first, Balance); in != nil && in != out && b.crowding(in.zone, first) < crowding && (in.zone == nil || in.zone != out.zone) {
				return first, in
			}
		}
	}
	return out, nil
}

// proposer is the member that carries out a move with no newcomer.
func (b *bundle) proposer() *holder {
	return slices.MaxFunc(b.members, func(x, y *holder) int {
		return cmp.Or(bit(isLive(x))-bit(isLive(y)), cmp.Compare(b.rank(x.ID), b.rank(y.ID)))
	})
}
