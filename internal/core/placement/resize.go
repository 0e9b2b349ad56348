package placement

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/plant"
)

// leastSafe is the fewest members with which a shard can lose one.
const leastSafe = 3

// grow adds a member to a bundle that has too few, as after a recovery or when the
// number of copies has been raised.
//
// Four members can lose no more than three can, and two of them would share a zone or a region. So three
// become five in one move. That copies most of the cluster's data, and goes at the gentle pace of balance.
func (p *planner) grow(b *bundle) {
	in, _ := p.destination(b, nil, Rereplicate)
	if in == nil {
		return
	}
	m := Move{Reason: Rereplicate}
	if len(b.members) == leastSafe && p.Replicas > leastSafe+1 && plant.Bug != "three copies become four" {
		if b.allLive() {
			m.Reason = Balance
		}
		b.add(in)
		second, _ := p.destination(b, nil, Rereplicate)
		if b.remove(in); second == nil {
			return
		}
		b.add(second)
		m.With, second.region.copying = second.ID, true
	}
	p.busy = true
	p.move(b, nil, in, m)
}

// shrink removes a member from a bundle that has too many, or two at once of five.
func (p *planner) shrink(b *bundle) {
	if len(b.members) <= p.Replicas || b.count(isLive) == 0 {
		return
	}
	out, m := p.leastNeeded(b), Move{Reason: Balance}
	if out != nil && len(b.members) == leastSafe+2 && p.Replicas == leastSafe && plant.Bug != "five copies become four" {
		first := out
		b.remove(first)
		if m.With, out = first.ID, p.leastNeeded(b); out == nil {
			b.add(first)
		}
	}
	if out != nil {
		p.busy = true
		p.move(b, out, nil, m)
	}
}

// leastNeeded is a member that is down or leaving, if that has found no successor. Otherwise it is from the
// region that needs it least, and of those from the zone and the machine with the most, and the fullest server. It is nil if that one can't go yet.
func (p *planner) leastNeeded(b *bundle) *holder {
	rank := func(h *holder) []int {
		if p.confined() && !h.in(h.region) {
			return []int{2, int(b.rank(h.ID) >> 33)} // not everyone knows its region
		}
		begun := b.holders.of(h) < b.group.shards // so that a group stays together
		return []int{bit(!isLive(h)), b.cost(h.region, h) + bit(h.in(h.region)), b.inZone(h.zone, h) * bit(isLive(h)), b.onMachine(h, h) * bit(isLive(h)), bit(begun), h.load, int(b.rank(h.ID) >> 33)}
	}
	out := slices.MaxFunc(b.members, func(x, y *holder) int { return slices.Compare(rank(x), rank(y)) })
	if (isLive(out) || b.due(out)) && !b.lastAbroad(out) {
		return out
	}
	return nil
}

// proposer is the member that carries out a move with no newcomer.
func (b *bundle) proposer() *holder {
	return slices.MaxFunc(b.members, func(x, y *holder) int {
		return cmp.Or(bit(isLive(x))-bit(isLive(y)), cmp.Compare(b.rank(x.ID), b.rank(y.ID)))
	})
}
