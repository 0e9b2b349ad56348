package placement

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/plant"
)

// A Machine is a hash of the name of the machine on which a server runs, or zero if that is unknown.
//
// A large machine runs several servers, which stop together. So a shard's copies are on different ones wherever that costs
// nothing of its regions and zones. A machine that has all the live servers of a region leaves no choice, and is ignored.
type Machine uint32

// SameMachine reports whether two servers are known to stop together.
func (s Server) SameMachine(other Server) bool {
	return s.Machine != 0 && s.Machine == other.Machine && s.Region == other.Region && plant.Bug != "machines count for nothing"
}

// A site is the live servers of a region that are alike in what they would crowd: their zone, and their machine if they share it.
type site []*holder

// listSites finds the holders that share their machines. Only running servers count, since not everyone knows the others' machines.
func (f *fleet) listSites() {
	type key struct {
		*region
		Machine
	}
	running := map[key]int{}
	for i := range f.holders {
		if h := &f.holders[i]; h.in(h.region) && h.Machine != 0 {
			running[key{h.region, h.Machine}]++
		}
	}
	several := map[*region]bool{}
	for _, r := range f.regions {
		several[r] = slices.ContainsFunc(r.live, func(h *holder) bool { return h.Machine != r.live[0].Machine })
	}
	for i := range f.holders {
		h := &f.holders[i]
		h.shares = several[h.region] && running[key{h.region, h.Machine}] > 1
	}
	for _, r := range f.regions {
		r.sites = nil
		for _, h := range r.live {
			at := slices.IndexFunc(r.sites, func(s site) bool {
				return s[0].zone == h.zone && s[0].shares == h.shares && (!h.shares || s[0].Machine == h.Machine)
			})
			if at < 0 {
				at, r.sites = len(r.sites), append(r.sites, nil)
			}
			r.sites[at] = append(r.sites[at], h)
		}
	}
}

// onMachine counts the other members that are running on h's machine, leaving out one.
func (b *bundle) onMachine(h, without *holder) int {
	if !h.shares {
		return 0
	}
	return b.count(func(m *holder) bool { return m != without && m != h && m.in(h.region) && m.SameMachine(h.Server) })
}

// balanceMachines is balanceZones for machines that run different numbers of servers.
func (f *fleet) balanceMachines(r *region) step {
	for _, s := range r.sites {
		if !s[0].shares {
			continue
		}
		calm := slices.DeleteFunc(slices.Clone(s), func(h *holder) bool { return h.astir && r.astir > 0 })
		if s := f.evenOut(r, calm, meanLoad(calm)); s.bundle != nil {
			return s
		}
	}
	return step{}
}
