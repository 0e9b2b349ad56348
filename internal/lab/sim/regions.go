package sim

import (
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// This file is the oracle of shards that survive a region: what a write or an update was answered
// with is on disks in two regions, from then on. A disk that a fault has destroyed still counts.

// acknowledgement is the newest tag of one object that a write or an update has been answered with.
type acknowledgement struct {
	shard quorum.Shard
	tag   register.Tag
	tagOn func(*disk) register.Tag
}

// noteAcknowledged takes the answer to a write or an update.
func (w *world) noteAcknowledged(name string, a acknowledgement) {
	if w.survivesRegion(a.shard) && w.acknowledged[name].tag.Less(a.tag) {
		w.acknowledged[name] = a
		w.mark("acknowledged in two regions")
		w.checkTwoRegions(a.shard)
	}
}

func (w *world) survivesRegion(s quorum.Shard) bool {
	return slices.ContainsFunc(w.machines, func(m *machine) bool {
		if m.proc == nil {
			return false
		}
		sp := m.proc.node.Spaces().OfShard(int(s))
		return sp != nil && sp.Survive == space.Region
	})
}

// falseRegion is the region in which false gossip has a server. Real gossip never has one in
// the wrong region, and a shard that survives a region relies on that.
func (w *world) falseRegion(id quorum.ServerID, region string) string {
	if slices.ContainsFunc(w.mix.Spaces, func(sp space.Space) bool { return sp.Survive == space.Region }) {
		return w.disks[id].region
	}
	return region
}

// checkTwoRegions also runs whenever a disk drops the shard's objects.
func (w *world) checkTwoRegions(s quorum.Shard) {
	for _, name := range slices.Sorted(maps.Keys(w.acknowledged)) {
		a, regions := w.acknowledged[name], map[string]bool{}
		if a.shard != s {
			continue
		}
		for _, d := range w.disksWith(a) {
			regions[d.region] = true
		}
		if len(regions) < 2 {
			w.failf("%s was acknowledged at %v, which only disks in %v have", name, a.tag, slices.Collect(maps.Keys(regions)))
		}
	}
}

// disksWith leaves out the disks of servers that have drained.
func (w *world) disksWith(a acknowledgement) (disks []*disk) {
	for id, d := range w.disks {
		if d != nil && !w.spaces.drained.Has(quorum.ServerID(id)) && !a.tagOn(d).Less(a.tag) {
			disks = append(disks, d)
		}
	}
	return disks
}
