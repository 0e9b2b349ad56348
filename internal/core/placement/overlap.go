package placement

import "math"

// The overlap of a placement is the sum, over all pairs of servers, of the square of
// the number of shards that the pair shares. The sum without the squares is fixed, so
// the overlap is greatest when few pairs share much, that is, when there are few
// replica sets. A pair earns nothing for sharing more than setSize shards. That keeps
// each server in several sets, so that its data has several sources when it dies.

// A width is a number of replica sets for each server to be in.
type width struct {
	ideal     int     // a new cluster starts with this
	tolerated float64 // above this, a cluster is narrowed
}

// widths go by the number of copies. A dead server's data is copied from its sets'
// other members. Five copies have four of those in a single set, and can lose one more
// meanwhile. Three copies need three sets to have enough sources to be quick.
var widths = map[int]width{3: {3, 3.75}, 5: {1, 2}}

// leastToNarrow is the size of cluster below which nearly any two servers must share
// something, so that the overlap is not worth any copying.
const leastToNarrow = 12

// idealSetSize is the most shards that one replica set should hold, in whole groups.
// It is zero if the overlap is to be ignored.
func (p *part) idealSetSize() int {
	if p.width.ideal == 0 || p.live < leastToNarrow {
		return 0
	}
	if p.width.ideal == 1 {
		// No limit is wanted. A server may hold more than p.share, which is low while a replacement overlaps its predecessor.
		return p.up(p.share * 1.5)
	}
	return p.size * max(1, int(math.Round(p.share/float64(p.width.ideal*p.size))))
}

// affinity is the overlap that h adds by being a member of b, in the place of out.
// h may be out itself.
func (f *fleet) affinity(b *bundle, out, h *holder) (sum int) {
	if f.setSize == 0 {
		return 0
	}
	for _, m := range b.members {
		if m == out {
			continue
		}
		without := h.shared.of(m)
		if h == out {
			without -= len(b.shards)
		}
		before, after := min(without, f.setSize), min(without+len(b.shards), f.setSize)
		sum += after*after - before*before
	}
	return sum - f.solePenalty(b, out, h)
}

// step is a change of one member of a bundle, and what it adds to the overlap.
type step struct {
	*bundle
	out, in *holder
	gain    int
}

func (f *fleet) step(b *bundle, out, in *holder) step {
	return step{b, out, in, f.affinity(b, out, in) - f.affinity(b, out, out)}
}

// better orders steps by gain. Ties go by a hash that doesn't depend on the loads,
// so that a step stays in the plan while others complete.
func (s step) better(than step) bool {
	if than.bundle == nil || s.gain != than.gain {
		return than.bundle == nil || s.gain > than.gain
	}
	return s.rank(s.in.ID^s.out.ID) < than.rank(than.in.ID^than.out.ID)
}

// apply changes the model, and undo changes it back.
func (s step) apply() { s.remove(s.out); s.add(s.in) }
func (s step) undo()  { s.remove(s.in); s.add(s.out) }
