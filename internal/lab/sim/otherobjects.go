package sim

import (
	"maps"
	"slices"
	"strconv"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// A disk keeps the plain objects in an array, because the oracle reads them at every
// step. The counters, and the internal objects that updates need, are kept by name.
type otherObject struct {
	register.Version
	shard   quorum.Shard
	damaged bool // its value can't be read
	refused refusal
}

// mostValueBytes is the limit of package wire.
const mostValueBytes = api.MaxValue + update.ValueOverhead

func isPlain(name string) bool { return name[0] == 'k' }

// nameOnDisk keeps the shards' markers apart. Every other name is in only one shard.
func nameOnDisk(s quorum.Shard, name string) string {
	if name == piecedMarker {
		return name + strconv.Itoa(int(s))
	}
	return name
}

const piecedMarker = register.InternalPrefix + "-pieced"

func (w *world) counter(name string) *counter {
	switch name[0] {
	case 'u':
		return w.counters[name[1]-'0']
	case 'f':
		return w.forged
	}
	return nil
}

func (p *process) putOther(s quorum.Shard, name string, v register.Version) uint64 {
	name = nameOnDisk(s, name)
	if len(v.Value.Data) > mostValueBytes {
		p.w.failf("%v stores %d bytes under %q, which no peer would take", p, len(v.Value.Data), name)
	}
	p.w.notePlacePut(p, name, v)
	if o := p.w.counter(name); o != nil && !p.dead {
		seen := p.w.sight(o, v)
		if seen.stored && seen.expires != v.Value.Expires && !v.Value.Damaged {
			p.w.failf("%s has two expiries under %v", name, v.Tag)
		}
		p.w.checkDating(o, v, seen)
		p.w.checkLease(o, v, seen)
		seen.stored, seen.expires = true, v.Value.Expires
		if tombstone := p.droppedOthers[name]; !v.Value.Deleted && v.Tag.Less(tombstone) && !p.orphan[s] && !p.salvages(s) {
			p.w.failf("%v stores %s at %v after dropping its tombstone at %v", p, name, v.Tag, tombstone)
		}
	}
	return p.write(change{what: name, name: name, version: v, apply: func() {
		p.disk.others[name] = otherObject{Version: v, shard: s, damaged: v.Value.Damaged}
		p.w.noteSoleVote(p, name, v.Tag)
	}})
}

func (p *process) removeOther(s quorum.Shard, name string) uint64 {
	name = nameOnDisk(s, name)
	if o := p.w.placeOf(name); o != nil && !p.orphan[s] && !p.leftOut(s) {
		if v := p.readOther(name, p.unsynced); v.Value.Deleted {
			p.droppedOthers[name], o.collected[name] = v.Tag, o.collected[name].Max(v.Tag)
		}
	}
	if o, v := p.w.counter(name), p.readOther(name, p.unsynced); o != nil && !p.dead && !p.leftOut(s) && (v.Value.Deleted || !p.salvages(s)) {
		if o.collected.Less(v.Tag) && !(p.orphan[s] && p.w.neverLands(s, name, v.Tag, o.told)) {
			if p.orphan[s] && !v.Value.Deleted {
				p.w.failf("%v drops %s at %v from an orphan, though no later tombstone was collected", p, name, v.Tag)
			}
			o.collected = v.Tag
		}
		o.quietUntil, p.droppedOthers[name] = 0, v.Tag
	}
	return p.write(change{name: name, apply: func() { delete(p.disk.others, name) }})
}

func (p *process) readOther(name string, visible []change) register.Version {
	v := p.disk.others[name].Version
	if p.disk.others[name].damaged {
		v.Value = register.Value{Damaged: true}
	}
	for _, c := range visible {
		if c.name == name {
			v = c.version
		}
	}
	return v
}

func (p *process) restoreOthers() {
	for _, name := range slices.Sorted(maps.Keys(p.disk.others)) {
		o := p.disk.others[name]
		if name == nameOnDisk(o.shard, piecedMarker) {
			name = piecedMarker
		}
		p.node.Restore(o.shard, register.Entry{Name: name, Tag: o.Tag, Size: len(o.Value.Data), Deleted: o.Value.Deleted, Damaged: o.Value.Damaged, Expires: o.Value.Expires})
	}
}

// tagOn is the version that a disk answers for, as for a plain object.
func (o *counter) tagOn(d *disk) register.Tag {
	tag := d.promised(o.shard).others[o.name].Tag
	if tag.IsZero() {
		tag = o.collected
	}
	if d.unwound != nil {
		return tag.Max(o.tagOn(d.unwound))
	}
	return tag
}

// syncedTag is the tag of any object on a disk.
func (w *world) syncedTag(d *disk, name string) register.Tag {
	if isPlain(name) {
		return d.objects[w.object(name).index].Tag
	}
	return d.others[name].Tag
}
