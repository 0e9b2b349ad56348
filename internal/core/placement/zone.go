package placement

import (
	"cmp"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/plant"
)

// A zone is servers of one region that may fail together. A shard should keep a majority without any one
// zone. No move that can wait makes that worse, so it holds in joint views too.
//
// No more than that is asked. To spread the copies as widely as possible would send a
// copy of every shard to a zone that has a single server, where two larger zones are enough.
type zone struct {
	key  string
	live []*holder
}

// SameZone reports whether two servers may fail together.
func (s Server) SameZone(other Server) bool {
	return s.ID == other.ID || s.Zone != "" && s.Region == other.Region && zoneKey(s.Zone) == zoneKey(other.Zone)
}

// zoneKey makes one zone of names that differ only in case.
func zoneKey(name string) string { return strings.ToLower(name) }

// zoneNamed returns nil for a server that is a zone of its own.
func (r *region) zoneNamed(name string) *zone {
	if name == "" {
		return nil
	}
	if r.zonesByName[name] == nil {
		key := zoneKey(name)
		at := slices.IndexFunc(r.zones, func(z *zone) bool { return z.key == key })
		if at < 0 {
			at, r.zones = len(r.zones), append(r.zones, &zone{key: key})
		}
		r.zonesByName[name] = r.zones[at]
	}
	return r.zonesByName[name]
}

// crowding is how many members too many a zone has, of so many in all, if one joins the others that are there.
func crowding(others, members int) int {
	if plant.Bug == "zones count for nothing" {
		return 0
	}
	return max(others+1-max((members-1)/2, 1), 0)
}

// zoneWeight makes a member too many in a zone worse than any number on a machine.
const zoneWeight = 8

// crowding is that of h's zone and machine, if h had out's seat. For a new seat, out is nil.
func (b *bundle) crowding(h, out *holder) int {
	return zoneWeight*b.zoneCrowding(h, out) + b.onMachine(h, out)
}

func (b *bundle) zoneCrowding(h, out *holder) int {
	if h.zone == nil {
		return 0
	}
	return crowding(b.inZone(h.zone, out), len(b.members)+bit(out == nil))
}

// inZone counts the members that are running in z, leaving out one.
func (b *bundle) inZone(z *zone, without *holder) int {
	return b.count(func(h *holder) bool { return z != nil && h != without && h.zone == z && h.in(h.region) })
}

// accepts reports whether in could take out's seat, and leave the zones and machines no more crowded.
func (b *bundle) accepts(in, out *holder) bool {
	return b.openTo(in) && (in.zone == out.zone && !in.shares || b.crowding(in, out) <= b.crowding(out, out))
}

// uncrowds reports whether some live server of r would crowd its zone and machine by less than so much, in out's seat.
func (b *bundle) uncrowds(r *region, out *holder, than int) bool {
	return than > 0 && slices.ContainsFunc(r.sites, func(s site) bool {
		free := slices.IndexFunc(s, func(h *holder) bool { return !b.has(h) })
		return free >= 0 && b.crowding(s[free], out) < than
	})
}

// balanceZones finds a step for a region that can't be even, since its zones differ in size and each
// must have its share of the copies. Each zone can be even, and so can all but the largest together.
func (f *fleet) balanceZones(r *region) step {
	if len(r.zones) == 0 {
		return step{}
	}
	for _, z := range r.zones {
		calm := slices.DeleteFunc(slices.Clone(r.calm()), func(h *holder) bool { return h.zone != z })
		if s := f.evenOut(r, calm, meanLoad(calm)); s.bundle != nil {
			return s
		}
	}
	largest := slices.MaxFunc(r.zones, func(x, y *zone) int { return cmp.Or(len(x.live)-len(y.live), cmp.Compare(x.key, y.key)) })
	rest := slices.DeleteFunc(slices.Clone(r.calm()), func(h *holder) bool { return h.zone == largest })
	return f.evenOut(r, rest, meanLoad(rest))
}

func meanLoad(servers []*holder) float64 {
	sum := 0
	for _, h := range servers {
		sum += h.load
	}
	return float64(sum) / float64(max(len(servers), 1))
}

// listZones gives each zone its live servers. The zones' order must not depend on absent servers, which some never saw.
func (r *region) listZones() {
	for _, h := range r.live {
		if h.zone != nil {
			h.zone.live = append(h.zone.live, h)
		}
	}
	slices.SortFunc(r.zones, func(x, y *zone) int { return cmp.Compare(x.key, y.key) })
}
