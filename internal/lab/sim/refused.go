package sim

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// refusal is a version for whose value a disk gives an I/O error. Its bytes are sound, and a rewrite ends it.
type refusal struct {
	tag          register.Tag
	since, until time.Duration
}

// refusalLasts is when the store calls a refusal lasting.
const refusalLasts = 10 * time.Second

// refuseValues makes m's disk refuse to read the values that it has now. No data is lost by that, so any number of disks may.
func (w *world) refuseValues(m *machine, d time.Duration) {
	for _, o := range w.objects {
		if v := m.disk.objects[o.index]; len(v.Value.Data) > 0 && !m.disk.unreadable(o.index) {
			w.logf(m, "refuses to read %s at %v for %v", o.name, v.Tag, d)
			m.disk.refused[o.index] = refusal{v.Tag, w.now, w.now + d}
		}
	}
}

func (p *process) refuses(o *object) bool {
	r := p.disk.refused[o.index]
	return p.w.now < r.until && r.tag == p.disk.objects[o.index].Tag
}

// refusalOf returns the refusal that the named object's value is under now, if there is one.
func (p *process) refusalOf(name string) (refusal, bool) {
	if isPlain(name) {
		o := p.w.object(name)
		return p.disk.refused[o.index], p.refuses(o)
	}
	r := p.disk.others[name].refused
	return r, p.w.now < r.until
}

// putOff reports whether a load must wait. If so, it tells the node why, and calls again later.
func (p *process) putOff(s quorum.Shard, names []string, again func()) bool {
	for _, name := range names {
		if r, refused := p.refusalOf(name); refused {
			p.w.mark("load put off")
			p.w.after(0, func() {
				p.run(func() { p.node.ValueUnreadable(s, name, r.tag, p.w.now-r.since >= refusalLasts) })
			})
			p.loadsPutOff++
			p.w.after(time.Second, func() { p.loadsPutOff--; p.run(again) })
			return true
		}
	}
	return false
}

// Alias gives the new name the same bytes, and so the same refusal.
func (p *process) Alias(s quorum.Shard, name, of string) uint64 {
	v := p.readOther(of, p.unsynced)
	if isPlain(of) {
		v = p.latest(p.w.object(of))
	}
	p.w.noteUndeleted(s, name, v.Tag)
	if isPlain(name) {
		p.w.mark("a value from before a recovery fills a gap")
		return p.Put(s, name, v)
	}
	if o := p.w.placeOf(name); o != nil {
		p.w.after(0, func() { p.w.noteFallback(p, o, name, v) }) // this may be the event that forces the view
	}
	p.w.mark("saved unread")
	return p.write(change{what: name, name: name, version: v, apply: func() {
		saved := otherObject{Version: v, shard: s, damaged: v.Value.Damaged}
		if r, refused := p.refusalOf(of); refused {
			saved.refused = refusal{r.tag, p.w.now, r.until}
		}
		p.disk.others[name] = saved
	}})
}

// givesUp reports whether a tag that is stored alone is that of a refused value. No client may have been told of it.
func (p *process) givesUp(o *object, tag register.Tag) bool {
	if p.dead || p.disk.refused[o.index].tag != tag || p.latest(o).Tag != tag {
		return false
	}
	if o.told == tag && !p.w.durableWithout(p, o) {
		p.w.failf("%v gives up %v of %s, of which a client was told", p, tag, o.name)
	}
	o.damagedAlone = true
	return true
}
