package sim

import (
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// This file is the oracle of shards that survive a region: what any call was answered with is on disks
// in two regions, from then on. A disk that a fault has destroyed still counts. For an expiry, the version that expired will do.

// acknowledgement is the newest tag of one object that a call has been answered with.
type acknowledgement struct {
	shard quorum.Shard
	tag   register.Tag
	tagOn func(*disk) register.Tag
}

// noteAcknowledged takes an answer of any kind.
func (w *world) noteAcknowledged(name string, a acknowledgement) {
	if w.survivesRegion(a.shard) && w.acknowledged[name].tag.Less(a.tag) {
		w.acknowledged[name] = a
		w.mark("acknowledged in two regions")
		w.checkTwoRegions(a.shard)
	}
}

// noteRead is noteAcknowledged for an answer that changes nothing.
func (w *world) noteRead(name string, a acknowledgement) {
	if !w.recoveredInOneRegion(a.shard) {
		w.noteAcknowledged(name, a)
	}
}

// recoveredInOneRegion reports whether a shard's heirs may still lack a far copy. They then take no writes, and show what they have (journal/shown.md).
func (w *world) recoveredInOneRegion(s quorum.Shard) bool {
	inOne := func(c quorum.Config) bool {
		return !slices.ContainsFunc(c.Members, func(id quorum.ServerID) bool { return w.disks[id].region != w.disks[c.Members[0]].region })
	}
	return w.disastrous && w.chains[s].recovered != 0 && slices.ContainsFunc(w.chains[s].active(), inOne)
}

func (w *world) noteShown(o *object, tag register.Tag) {
	w.noteRead(o.name, acknowledgement{o.shard, tag, o.tagOn})
}

func (w *world) noteCounterShown(o *counter, v register.Version) {
	before := v.Tag
	before.RMW--
	if base := o.versions[before]; v.Value.Deleted && base != nil && base.expires != 0 && base.expires <= w.latestTime {
		v.Tag = before
	}
	w.noteRead(o.name, acknowledgement{o.shard, v.Tag, o.tagOn})
}

// notePlaceShown is for an answer that shows an object as it was after so many commits.
func (w *world) notePlaceShown(o *place, name string, commits int) {
	v := o.stateAfter(commits).of(name)
	if v = w.beforeExpiry(o, name, v); o.upTo(v.Tag.Time) == 0 {
		return // it is absent, or inherited
	}
	for _, part := range o.commits[o.upTo(v.Tag.Time)-1].Commit {
		w.noteRead(part.Name, acknowledgement{o.shard, part.Tag, func(d *disk) register.Tag { return o.tagOn(d, part.Name) }})
	}
}

// beforeExpiry is the version that a second region needs in place of v, which a commit has made. It makes its own expiries.
func (w *world) beforeExpiry(o *place, name string, v register.Version) register.Version {
	state := o.stateAfter(max(o.upTo(v.Tag.Time)-1, 0))
	switch before := state.of(name); {
	case v.Value.Deleted && before.Value.Overdue(w.latestTime):
		return before
	case logs.IsHead(name) && w.onlyAges(state, name, v):
		return w.beforeExpiry(o, name, before)
	}
	return v
}

// onlyAges reports whether all that a version does is to move a log's head past entries that had gone, or were overdue.
func (w *world) onlyAges(state placeState, head string, v register.Version) bool {
	was, existed := logs.Decode(state.of(head).Value.Data)
	is, exists := logs.Decode(v.Value.Data)
	if !existed || !exists || is.Trimmed <= was.Trimmed {
		return false
	}
	// A log that is made again begins far above its last index, so the indexes between can't be counted through.
	after, last := logs.EntryName(logs.Owner(head), was.Trimmed), logs.EntryName(logs.Owner(head), is.Trimmed)
	for name, entry := range state {
		if after < name && name <= last && !entry.Value.Deleted && !entry.Value.Overdue(w.latestTime) {
			return false
		}
	}
	was.Trimmed, was.Swept = is.Trimmed, is.Swept
	return was == is
}

// outlastsAnyRegion holds of every version, unless its shard survives a region.
func (w *world) outlastsAnyRegion(o *object, tag register.Tag) bool {
	return !w.survivesRegion(o.shard) || w.recoveredInOneRegion(o.shard) || len(w.regionsWith(acknowledgement{o.shard, tag, o.tagOn})) > 1
}

func (w *world) survivesRegion(s quorum.Shard) bool {
	return slices.ContainsFunc(w.machines, func(m *machine) bool {
		if m.proc == nil {
			return false
		}
		sp := m.proc.node.Status().Spaces().OfShard(int(s))
		return sp != nil && sp.Survive == space.Region
	})
}

// falseRegion is the region in which false gossip has a server. Real gossip never has one in
// the wrong region, and a shard that survives a region relies on that.
func (w *world) falseRegion(id quorum.ServerID, region string) string {
	if w.mix.needsTwoRegions() {
		return w.disks[id].region
	}
	return region
}

// checkTwoRegions also runs whenever a disk drops the shard's objects.
func (w *world) checkTwoRegions(s quorum.Shard) {
	for _, name := range slices.Sorted(maps.Keys(w.acknowledged)) {
		if a := w.acknowledged[name]; a.shard == s && len(w.regionsWith(a)) < 2 {
			w.failf("a client was told of %s at %v, which only disks in %v have", name, a.tag, w.regionsWith(a))
		}
	}
}

func (w *world) regionsWith(a acknowledgement) (regions []string) {
	for _, d := range w.disksWith(a) {
		if !slices.Contains(regions, d.region) {
			regions = append(regions, d.region)
		}
	}
	return regions
}

// disksWith leaves out the disks of servers that have drained. One that a fault has turned back counts as it was.
func (w *world) disksWith(a acknowledgement) (disks []*disk) {
	for id, d := range w.disks {
		if d != nil && !w.spaces.drained.Has(quorum.ServerID(id)) && (!a.tagOn(d).Less(a.tag) || d.unwound != nil && !a.tagOn(d.unwound).Less(a.tag)) {
			disks = append(disks, d)
		}
	}
	return disks
}
