package placement

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A shape says in which regions a space's copies belong. Without a home they are in as many as possible, of its list if it has one (listed.go).
// With one, they are all there but for the far copy, which is in the region Far, or else in any other.
// The copies for which the home has no server are spread over the other regions until it has.
type shape struct {
	space    space.Space
	replicas int
	list     []string
}

func shapeOf(s space.Space, replicas int) shape { return shape{s, replicas, s.Regions.Names()} }

// confined reports whether the space's copies belong in some regions and not in others.
func (s *shape) confined() bool { return s.homed() || s.listed() }

func (s *shape) homed() bool { return s.space.Home != "" }

// regions is how many a space with a home is meant to be in.
func (s *shape) regions() int { return 1 + bit(s.space.Far != "") }

// A seat is one that a region might fill, beside a shard's other members.
type seat struct {
	region string
	beside int  // other members in that region
	abroad int  // other members outside the home
	stays  bool // it is in that region now, and some other member may not be
}

// The costs of a seat in a shard that has a home.
const (
	keptAtHome  = iota // from one server at home to another, which can't spoil the shape
	farCopy            // in the region Far
	fartherCopy        // in another
	atHome             // beside a far copy
	displaced          // outside the home, beside a far copy; and upwards
	noFarCopy   = 100  // at home, like all the others
)

// cost is lower for a seat that is nearer to the shape. Among live members, it is what the seat adds
// to a sum over the whole configuration, so moves to cheaper seats come to an end.
func (s *shape) cost(at seat) int {
	farther := bit(at.region != s.space.Far && plant.Bug != "any region will do for the far copy")
	switch home := at.region == s.space.Home; {
	case s.listed():
		return s.listedCost(at)
	case !s.homed():
		return at.beside
	case home && at.abroad > 0:
		return atHome
	case home && at.stays:
		return keptAtHome
	case home:
		return noFarCopy
	case at.abroad == 0:
		return farCopy + farther
	}
	return displaced + 2*at.beside + farther
}

// cost is that of out's seat in b, if it were in r. For a new seat, out is nil.
func (b *bundle) cost(r *region, out *holder) int {
	at := seat{region: r.name, beside: b.copies(r, out)}
	if b.part.homed() {
		at.abroad, at.stays = b.abroad(out), out != nil && out.in(r) && at.beside < len(b.members)-1
	}
	return b.part.cost(at)
}

// inShape reports whether no region or zone could be better for any of b's members, which are all live.
func (b *bundle) inShape() bool {
	s, far := &b.part.space, 0
	for _, h := range b.members {
		switch {
		case b.crowding(h, h) > 0, s.Home == "" && b.cost(h.region, h) > 0:
			return false
		case s.Home == "" || h.Region == s.Home:
		case h.Region == s.Far:
			far++
		default:
			return false
		}
	}
	return s.Home == "" || far == 1
}

// abroad counts the members that are running outside the home, leaving out one.
func (b *bundle) abroad(without *holder) int {
	return b.count(func(h *holder) bool { return h != without && h.in(h.region) && h.Region != b.part.space.Home })
}

// lastAbroad reports whether out's seat must not go to the home, since it may be the only one outside. A
// home that is cut off thus keeps its far copies, and a space that survives its region always has two regions.
// A region that is unknown is never taken for the home.
func (b *bundle) lastAbroad(out *holder) bool {
	s := &b.part.space
	if out.LastRegion() == s.Home || b.abroad(out) > 0 {
		return false
	}
	if s.Far == "" { // the home was the only region when it was set, and may be so again
		return !out.State.Up() && out.For < timing.DarkRegion
	}
	return s.Survive == space.Region || !out.State.Up() // a drain must end
}

// confines reports whether the move would take a shard that survives a region from two regions into one. The newcomer would refuse it.
func (b *bundle) confines(in, out *holder) bool {
	others := len(b.members) - 1
	return b.part.space.Survive == space.Region && others > 0 && b.copies(in.region, out) == others && out.LastRegion() != in.Region
}

// keepsShape reports whether a shard with a home should move from out to in at once, rather than hope for a better server.
func (f *fleet) keepsShape(in *holder, cost int, why Reason) bool {
	if why != Rereplicate {
		return cost < displaced && cost != fartherCopy
	}
	return cost < displaced || in.Region == f.space.Home ||
		slices.ContainsFunc(f.regions, func(r *region) bool { return r.name == f.space.Home && len(r.live) > 0 })
}

// expected is the mean load of r's live servers, once the shards that are bound for r have arrived.
func (f *fleet) expected(r *region) float64 {
	copies := 0
	switch {
	case f.homed() && f.wants(r.name):
		copies = f.replicas + 1 - f.shape.regions()
	case f.homed():
		copies = 1
	case f.listed() && f.wants(r.name):
		copies = f.replicas / len(f.list)
	}
	return max(r.mean(), float64(copies*f.space.Shards)/float64(len(r.live)))
}
