package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// scrubEvery is how often a running server's scrub comes to a damaged value.
const scrubEvery = 30 * time.Second

// damageValues makes values on p's disk unreadable, and leaves their tags.
//
// The promises hold only while a readable copy survives. So a value is damaged only if
// a majority of each chosen configuration has its tag or is bound to copy it, and the
// cluster could lose p altogether. If it has no such margin left, the value is damaged
// only if a majority survives, and all of it can read the value. Until the repair, the disk counts against
// what the cluster can lose.
func (w *world) damageValues(p *process) {
	if w.chains == nil || p.disk.lost || !w.canLose() {
		return
	}
	margin := w.canLose(p.id)
	for _, o := range w.objects {
		v := p.disk.objects[o.index]
		if len(v.Value.Data) == 0 || p.disk.records[o.shard].Since == 0 {
			continue
		}
		if (margin && w.heldByMajorities(o, v.Tag) || !margin && w.readableOnSurvivors(o, v.Tag)) && w.chance(800) {
			w.logf(p.machine, "can't read %s at %v", o.name, v.Tag)
			w.mark("value damaged")
			w.markIf(!margin, "value damaged with no margin")
			p.disk.damaged[o.index] = v.Tag
			w.noteDoubleDamage(p, o)
			w.scrubLater(p.machine, o.shard, o.name, v.Tag, w.spell(scrubEvery))
		}
	}
}

// damageRecord makes a proposal or a page of outcomes unreadable, on p's disk and often on every disk that has it.
// Its object may then refuse updates until it is written again, but no update may take effect twice.
func (w *world) damageRecord(p *process) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(p.disk.others)), func(name string) bool {
		return !register.Internal(name) || p.disk.others[name].Value.Deleted
	})
	if len(names) == 0 || p.disk.lost || !w.canLose(p.id) {
		return
	}
	name, everywhere := oneOf(w.dice, names...), w.chance(500)
	w.markIf(everywhere, "record damaged on every disk")
	for _, o := range append(w.counters, w.forged) {
		if o != nil && name == proposalOf(o) {
			o.recordDamaged = true
		}
	}
	for _, m := range w.machines {
		if o := m.disk.others[name]; o.Tag == p.disk.others[name].Tag && (everywhere || m == p.machine) {
			w.logf(m, "can't read %q at %v", name, o.Tag)
			o.damaged, w.recordLost = true, w.recordLost || everywhere
			m.disk.others[name] = o
			w.scrubLater(m, o.shard, name, o.Tag, w.spell(scrubEvery))
		}
	}
}

func (w *world) readableOnSurvivors(o *object, tag register.Tag) bool {
	for _, c := range w.chains[o.shard].active() {
		if len(c.Members) == 1 {
			return false // after a recovery there may be no other copy
		}
		for _, id := range c.Members {
			if d := w.disks[id]; !d.lost && (d.unreadable(o.index) || o.tagOn(d).Less(tag)) {
				return false
			}
		}
	}
	return true
}

func (w *world) heldByMajorities(o *object, tag register.Tag) bool {
	t := w.chains[o.shard]
	if !t.toldAtChoice[o.index].Less(tag) {
		return true // a majority of the newest configuration must be filled with it
	}
	for _, c := range t.configs[t.retired:] {
		if !c.Majority(func(id quorum.ServerID) bool { return !o.tagOn(w.disks[id]).Less(tag) }) {
			return false
		}
	}
	return true
}

// damageOnRead may damage p's values just as it is about to read them. A fault at
// a random moment would seldom meet the one copy that a newcomer can't do without.
func (w *world) damageOnRead(p *process) {
	if w.stormy && p.stale == nil && !p.dead && w.chance(w.mix.DamageOnRead) {
		w.damageValues(p)
	}
}

// damageLoneWrite may damage a version that p has just synced and that no other disk has. p then
// crashes, at once or after it has told others of the tag. Clients often keep off the object
// for a while, or it would nearly always be overwritten before it could be retracted.
func (w *world) damageLoneWrite(p *process, synced []change) {
	for _, c := range synced {
		o, tag := c.object, c.version.Tag
		shared := func(m *machine) bool { return m != p.machine && !m.disk.objects[o.index].Tag.Less(tag) }
		if !w.stormy || w.mix.LoneDamage == 0 || len(c.version.Value.Data) == 0 || o == nil || p.stale != nil || p.disk.lost ||
			p.disk.objects[o.index].Tag != tag || slices.ContainsFunc(w.machines, shared) || !w.canLose(p.id) || !w.chance(w.mix.LoneDamage) {
			continue
		}
		w.logf(p.machine, "FAULT alone has %s at %v, and can't read it", o.name, tag)
		w.mark("lone write damaged")
		p.disk.damaged[o.index], o.damagedAlone = tag, true
		w.noteDoubleDamage(p, o)
		w.scrubLater(p.machine, o.shard, o.name, tag, w.spell(2*time.Second))
		if w.chance(700) {
			o.quietUntil = w.now + w.upTo(2*longest)
		}
		if w.chance(500) {
			w.crash(p.machine, w.spell(time.Second))
			return
		}
		for _, m := range w.machines {
			w.dropValues(p.machine, m, w.mix.Latency)
		}
		w.after(w.upTo(w.mix.Latency), func() {
			if w.stormy && !p.dead {
				w.crash(p.machine, w.spell(time.Second))
			}
		})
		return
	}
}

// noteDoubleDamage is for an object that p can't read any more. If a lone write of it has been
// damaged, and two disks can't read it, it may be impossible to show that the write never finished.
func (w *world) noteDoubleDamage(p *process, o *object) {
	unreadable := func(m *machine) bool { return m != p.machine && m.disk.unreadable(o.index) }
	o.mayBeLost = o.mayBeLost || o.damagedAlone && slices.ContainsFunc(w.machines, unreadable)
}

// overwriteLost writes each object that is promised to be readable only after a write.
func (w *world) overwriteLost() {
	w.awaitCatchUps()
	if slices.ContainsFunc(w.places, func(o *place) bool { return o.stopped }) { // the operator had to wait for every member
		w.overruleLostProposals()
	}
	if w.recordLost {
		if later := 2*w.mix.Skew + 10*time.Second; w.mix.Walls == noClusterClock { // a lost record yields only to a write that is later by the clock
			w.epoch += later
		} else {
			w.runFor(later)
		}
		w.overruleLostProposals()
		for _, o := range append(w.counters, w.forged) {
			if w.recordLost = false; o != nil && w.lostOpenProposal(o) {
				w.mark("overwritten for a lost record")
				w.requireSuccess(o, writeCounter, 0, 1)
			}
		}
	}
	procs := w.readyServers()
	for _, o := range w.objects {
		if !o.mayBeLost || len(procs) == 0 {
			continue
		}
		c := w.call(oneOf(w.dice, procs...), opWrite, o, callLimit, nil)
		w.awaitDone(2*callLimit, c, func() bool { return c.ended && c.status == register.OK })
		o.mayBeLost = false
	}
}

func (w *world) scrubLater(m *machine, s quorum.Shard, name string, tag register.Tag, after time.Duration) {
	w.after(after, func() {
		if m.gone || w.syncedTag(m.disk, name) != tag || !m.disk.others[name].damaged && !(isPlain(name) && m.disk.unreadable(w.object(name).index)) {
			return
		}
		if p := m.proc; p != nil {
			p.run(func() { p.node.ValueDamaged(s, name, tag) })
		}
		w.scrubLater(m, s, name, tag, scrubEvery)
	})
}

// scrubAgain is for a disk that has gone back, perhaps to before a repair at which its scrubs had ended.
func (w *world) scrubAgain(m *machine) {
	for _, o := range w.objects {
		if m.disk.unreadable(o.index) {
			w.scrubLater(m, o.shard, o.name, m.disk.damaged[o.index], scrubEvery)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.disk.others)) {
		if o := m.disk.others[name]; o.damaged {
			w.scrubLater(m, o.shard, name, o.Tag, scrubEvery)
		}
	}
}

func (d *disk) unreadable(index int) bool {
	return !d.damaged[index].IsZero() && d.damaged[index] == d.objects[index].Tag
}

func (d *disk) hasDamage() bool {
	if len(d.forgotten) > 0 {
		return true
	}
	for _, o := range d.others {
		if o.damaged {
			return true
		}
	}
	for index := range d.damaged {
		if d.unreadable(index) {
			return true
		}
	}
	return false
}

// read returns what a load finds of the synced version of o.
func (d *disk) read(o *object) register.Version {
	if d.unreadable(o.index) {
		return register.Version{Tag: d.damaged[o.index], Value: register.Value{Damaged: true}}
	}
	return d.objects[o.index]
}

// put stores v, which replaces any damaged value.
func (w *world) put(d *disk, o *object, v register.Version) {
	w.markIf(d.unreadable(o.index) && v.Tag == d.damaged[o.index], "damaged value repaired")
	d.objects[o.index], d.damaged[o.index], d.refused[o.index] = v, register.Tag{}, refusal{}
}

// latestIsUnreadable reports whether the version of o that p has last written is damaged on its disk.
func (p *process) latestIsUnreadable(o *object) bool {
	return p.disk.unreadable(o.index) && p.latest(o).Tag == p.disk.damaged[o.index]
}

// checkRetraction allows a copy to go back to an older version only from a damaged one, and
// never to below what a client has been told.
func (w *world) checkRetraction(p *process, o *object, to register.Tag) {
	from := p.latest(o).Tag
	switch {
	case !to.Less(from), slices.ContainsFunc(p.unsynced, func(c change) bool { return c.what == "drop" }): // from may be a dropped copy's
	case !p.latestIsUnreadable(o):
		w.failf("%v goes back from %v of %s, which it can read, to %v", p, from, o.name, to)
	case to.Less(o.told) && !(to.IsZero() && !o.collected.Less(o.told)) && !w.durableWithout(p, o):
		w.failf("%v retracts %v of %s for %v, though a client was told of %v", p, from, o.name, to, o.told)
	default:
		w.markIf(to.IsZero(), "retracted an object's only version")
	}
}

// durableWithout reports whether a majority has what clients were told of o, not counting p.
func (w *world) durableWithout(p *process, o *object) bool {
	return w.chains[o.shard].installed.Majority(func(id quorum.ServerID) bool { return id != p.id && !o.tagOn(w.disks[id]).Less(o.told) })
}

// removeUnreadable is Remove for a retraction.
func (p *process) removeUnreadable(o *object) uint64 {
	if !p.dead {
		p.w.checkRetraction(p, o, register.Tag{})
	}
	return p.write(change{what: o.name, apply: func() { p.w.put(p.disk, o, register.Version{}) }, object: o})
}

// putTagAlone is Put for a version without its value, which some disk must have held.
func (p *process) putTagAlone(o *object, v register.Version) uint64 {
	if _, ok := o.stored[v.Tag]; !p.dead && !p.givesUp(o, v.Tag) && (!ok || !p.latest(o).Tag.Less(v.Tag)) {
		p.w.failf("%v keeps the tag %v of %s, which nobody has stored or is no newer than its own", p, v.Tag, o.name)
	}
	return p.write(change{what: o.name, object: o, version: v, apply: func() {
		p.disk.objects[o.index], p.disk.damaged[o.index], p.disk.refused[o.index] = v, v.Tag, refusal{}
	}})
}

// unrepaired names a server that still has a damaged value.
func (w *world) unrepaired() string {
	for _, m := range w.machines {
		if m.disk.hasDamage() {
			return fmt.Sprintf("%v still has a damaged value", m)
		}
	}
	return ""
}

// lostOpenProposal reports whether a running member has a proposal for o that no running
// member can read or has replaced, and whose ballot they don't all know to be closed.
func (w *world) lostOpenProposal(o *counter) bool {
	members := slices.DeleteFunc(w.running(), func(p *process) bool {
		return p.node.Status().Shards() == 0 || !p.node.Status().View(o.shard).Has(p.id)
	})
	return slices.ContainsFunc(members, func(p *process) bool {
		lost := p.disk.others[proposalOf(o)]
		closed := lost.Tag
		closed.RMW = 1
		readable := func(q *process) bool {
			r := q.disk.others[proposalOf(o)]
			return !r.damaged && !r.Tag.Less(lost.Tag)
		}
		open := func(q *process) bool { return q.disk.others[register.InternalPrefix+"p"+o.name].Tag != closed }
		return lost.damaged && !slices.ContainsFunc(members, readable) && slices.ContainsFunc(members, open)
	})
}

func proposalOf(o *counter) string { return register.InternalPrefix + "a" + o.name }
