package placement

// Five copies in three regions leave one member alone in its region. That sole member
// coordinates all of the region's operations on the shard, where the others have half each.
// In the narrowest placement a server has the same seat in all its shards, so one server
// in five would coordinate twice as much as the rest, and would be the first to overload.
//
// So the overlap has a penalty for sole seats beyond a server's part of them. The narrowest
// placement is then made of cells of six servers, two in each region. Each shard of a cell
// leaves out one of the six, in turn. That has 5/3 as many ways to lose a majority.

const (
	// leastToMingle is the size of cluster from which sole seats are shared out ("mingled"). In a
	// smaller one, cells would let about a fifth of all triples take a majority.
	leastToMingle = 18
	// soleSlack is how far above its region's mean a server's sole seats may be.
	soleSlack = 0.25
)

// accountSole counts the sole seats as h joins or leaves b, whose members don't include h.
func (b *bundle) accountSole(h *holder, shards int) {
	if !h.in(h.region) {
		return
	}
	switch b.copies(h.region, nil) {
	case 0:
		h.sole += shards
	case 1:
		for _, m := range b.members {
			m.sole -= shards * bit(m.in(h.region))
		}
	}
}

// limitSoleSeats sets each region's limit. No move within a region changes that.
func (f *fleet) limitSoleSeats() {
	for _, r := range f.regions {
		sole := 0
		for _, b := range f.bundles {
			sole += len(b.shards) * bit(f.mingles && b.copies(r, nil) == 1)
		}
		r.soleLimit = f.up(float64(sole) * (1 + soleSlack) / float64(max(len(r.live), 1)))
	}
}

// solePenalty is what h loses of its affinity for out's seat in b. h may be out itself.
// A shard beyond the limit outweighs all the overlap that an exchange of it could gain.
func (f *fleet) solePenalty(b *bundle, out, h *holder) int {
	if !f.mingles || b.copies(h.region, out) > 0 {
		return 0
	}
	before := h.sole - len(b.shards)*bit(h == out)
	excess := max(before+len(b.shards), h.region.soleLimit) - max(before, h.region.soleLimit)
	return excess * 4 * len(b.members) * f.setSize
}
