package placement

import (
	"math"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// part is the shards of one space. Each part is planned by itself, since one space may be far busier
// than another. The holders' and regions' loads are those of the part that the fleet has in focus.
type part struct {
	shape
	named     bool // it is not the default space
	bundles   []*bundle
	live      int     // servers that it is meant to be on
	lit       int     // regions that it is meant to be in, and that have a live server
	size      int     // of a group, in shards
	share     float64 // of a server in the largest region, when no copy is missing
	width     width
	setSize   int  // see overlap.go
	mingles   bool // see sole.go
	suspended bool // its list is set aside; see Cluster.HasOlderPlanner
	busy      bool // its loads mean little until the moves that are planned have been made
}

// spaces lists c's spaces, of which the first is the default one.
func (c Cluster) spaces() []space.Space {
	if len(c.Spaces) == 0 {
		return []space.Space{{Shards: len(c.Views)}}
	}
	return c.Spaces
}

func (c Cluster) spaceOf(shard quorum.Shard) (found space.Space) {
	for _, found = range c.spaces() {
		if int(shard) < found.End() {
			break
		}
	}
	return found
}

func (c Cluster) viewsOf(s space.Space) []quorum.View { return c.Views[s.First:][:s.Shards] }

// addPart adds a space with no bundles yet, and sets the sizes that depend on the number of servers.
// It counts each of its regions, dark ones too, as large as the largest or as the home, so an outage changes none of them.
func (f *fleet) addPart(s space.Space, replicas, regions int) *part {
	p := &part{shape: shapeOf(s, replicas), named: s.Number != 0, width: widths[replicas]}
	largest := 1
	for _, r := range f.regions {
		if p.wants(r.name) {
			largest, p.live = max(largest, len(r.live)), p.live+len(r.live)
		}
		p.lit += bit(len(r.live) > 0 && (p.homed() || p.wants(r.name)))
	}
	if regions = max(regions, p.lit, 1); p.homed() {
		regions = p.regions()
		p.live *= regions
	} else if p.listed() {
		regions = len(p.list)
	}
	servers := largest * regions
	p.size, p.share = groupSize(s.Shards, replicas, servers), float64(s.Shards*replicas)/float64(servers)
	p.setSize = p.idealSetSize()
	p.mingles = p.setSize > 0 && replicas == 5 && regions == 3 && p.live >= leastToMingle
	f.parts = append(f.parts, p)
	return p
}

// blur leaves no part in focus, and every load at zero.
func (f *fleet) blur() {
	f.part = nil
	for i := range f.holders {
		h := &f.holders[i]
		h.load, h.sole, h.filled, h.bundles, h.shared = 0, 0, 0, h.bundles[:0], h.shared[:0]
		h.region.load = 0
	}
}

// focus turns the model to one part.
func (f *fleet) focus(p *part) {
	if f.part == p {
		return
	}
	f.blur()
	f.part = p
	for _, b := range p.bundles {
		members := b.members
		b.members = members[:0]
		for _, h := range members {
			b.accountTotal(h, -len(b.shards))
			b.add(h)
		}
	}
	for _, b := range p.bundles {
		for _, h := range b.members {
			h.filled = min(int(math.Ceil(4*float64(h.load)/max(p.share, 1))), 4)
		}
	}
	f.limitSoleSeats()
}

// down and up round a load to whole groups.
func (p *part) down(load float64) int { return int(load) / p.size * p.size }
func (p *part) up(load float64) int   { return int(math.Ceil(load/float64(p.size))) * p.size }
