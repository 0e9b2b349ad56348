package placement

import (
	"math"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// fleet is the planner's working model of the cluster. Planning a move applies it
// to the model, so later choices see the placement as it will be.
type fleet struct {
	regions []*region
	bundles []*bundle
	live    int     // servers
	lit     int     // regions with a live server
	size    int     // of a group, in shards
	share   float64 // of a server in the largest region, when no copy is missing
	width   width
	setSize int  // see overlap.go
	mingles bool // see sole.go
}

// holder is a server with what it holds.
type holder struct {
	Server
	region  *region
	load    int  // in shards
	sole    int  // those of them that have no other member in its region
	filled  int  // quarters of a share that it held before this plan, rounded up
	ousted  bool // a stand-in has one of its seats
	evicted bool // it is live, but sick, and so counts as leaving
	bundles []*bundle
	shared  tally // how many shards it has in common with each other server
}

type region struct {
	name      string
	live      []*holder
	present   int // servers that are live, with or without shards, or are leaving
	leavers   int
	absent    int  // servers that are absent, and have shards
	load      int  // on the servers that are present
	soleLimit int  // see sole.go
	changing  bool // some server is not live, has only just become so, or has urgent copying to do
	copying   bool // one of its servers is taking a shard in, or is planned to
}

func survey(c Cluster) *fleet {
	f, byID := &fleet{}, make(map[quorum.ServerID]*holder, len(c.Servers))
	byName, holders := map[string]*region{}, make([]holder, len(c.Servers))
	evicted := Evicted(c)
	for i, s := range c.Servers {
		if s = s.damped(); evicted.Has(s.ID) {
			s.State, s.For = Leaving, max(s.For, timing.Join)
		}
		r := byName[s.Region]
		if r == nil {
			r = &region{name: s.Region}
			byName[s.Region] = r
			f.regions = append(f.regions, r)
		}
		holders[i] = holder{Server: s, region: r, evicted: evicted.Has(s.ID)}
		byID[s.ID] = &holders[i]
		if s.State == Live {
			f.live++
			if r.live = append(r.live, &holders[i]); len(r.live) == 1 {
				f.lit++
			}
		}
	}
	f.scale(len(c.Views), c.Replicas, c.Regions)
	for first := 0; first < len(c.Views); first += f.size {
		f.addGroup(first, c.Views[first:min(first+f.size, len(c.Views))], byID)
	}
	for i := range holders {
		holders[i].region.count(&holders[i])
		holders[i].filled = min(int(math.Ceil(4*float64(holders[i].load)/max(f.share, 1))), 4)
	}
	f.limitSoleSeats()
	return f
}

// scale sets the sizes that depend on the number of servers. It counts every
// region, dark ones too, as large as the largest, so an outage changes none of them.
func (f *fleet) scale(shards, replicas, regions int) {
	largest := 1
	for _, r := range f.regions {
		largest = max(largest, len(r.live))
	}
	servers := largest * max(regions, f.lit, 1)
	f.size, f.share = groupSize(shards, replicas, servers), float64(shards*replicas)/float64(servers)
	f.width = widths[replicas]
	f.setSize = f.idealSetSize()
	f.mingles = f.setSize > 0 && replicas == 5 && max(regions, f.lit) == 3 && f.live >= leastToMingle
}

// addGroup divides a group's shards into bundles. A shard in a handover counts
// as being with its next members already.
func (f *fleet) addGroup(first int, views []quorum.View, byID map[quorum.ServerID]*holder) {
	g := &group{id: first / f.size, shards: len(views)}
	for i, v := range views {
		at := slices.IndexFunc(g.bundles, func(b *bundle) bool { return b.moving == v.Joint() && b.matches(v.Newest()) })
		if at < 0 {
			at, g.bundles = len(g.bundles), append(g.bundles, &bundle{group: g, moving: v.Joint()})
		}
		b := g.bundles[at]
		if len(b.shards) == 0 {
			b.standIns = v.Newest().StandIns
		}
		for _, standIn := range v.Newest().StandIns {
			byID[standIn.ID].region.copying = true
			if owner := byID[standIn.For]; owner != nil {
				owner.ousted = true
				b.resigned = b.resigned || owner.State == Leaving
			}
		}
		b.shards = append(b.shards, quorum.Shard(first+i))
		for _, id := range v.Newest().Members[len(b.members):] {
			b.members = append(b.members, byID[id])
			byID[id].region.copying = byID[id].region.copying || !v.Current.Has(id)
		}
	}
	for _, b := range g.bundles {
		members := b.members
		b.members = members[:0]
		for _, h := range members {
			b.add(h)
		}
	}
	f.bundles = append(f.bundles, g.bundles...)
}

func (r *region) count(h *holder) {
	// Gossip takes seconds longer than a replica set to give up a dead server. Meanwhile
	// that server looks live and empty, and would be the first choice for any move.
	if h.ousted && h.load == 0 && len(r.live) > 1 {
		r.live = slices.DeleteFunc(r.live, func(other *holder) bool { return other == h })
	}
	if h.State != Live && h.load == 0 {
		return
	}
	r.changing = r.changing || h.State != Live || h.For < timing.Steady
	if h.State.Up() {
		r.present++
		r.leavers += bit(h.State == Leaving)
	} else if h.State == Absent {
		r.absent++
	}
}

// mean is what each live server will hold once the others are empty.
func (r *region) mean() float64 { return float64(r.load) / float64(len(r.live)) }

// in reports whether the server is running in r.
//
// Only those who saw a server know its region once it has gone. That knowledge may
// decide when a shard moves, but never where to.
func (h *holder) in(r *region) bool {
	return h.region == r && h.State != Absent && h.State != Restarting
}

// down and up round a load to whole groups.
func (f *fleet) down(load float64) int { return int(load) / f.size * f.size }
func (f *fleet) up(load float64) int   { return int(math.Ceil(load/float64(f.size))) * f.size }

// tally counts shards by server. It is a list, since it has only a handful of entries.
type tally []count

type count struct {
	server *holder
	shards int
}

func (t tally) of(h *holder) int {
	for _, c := range t {
		if c.server == h {
			return c.shards
		}
	}
	return 0
}

func (t *tally) add(h *holder, shards int) {
	i := slices.IndexFunc(*t, func(c count) bool { return c.server == h })
	if i < 0 {
		*t = append(*t, count{h, shards})
	} else if (*t)[i].shards += shards; (*t)[i].shards == 0 {
		*t = slices.Delete(*t, i, i+1)
	}
}
