package sim

import (
	"slices"
	"time"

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

// putOff reports whether a load must wait. If so, it tells the node why, and calls again later.
func (p *process) putOff(names []string, again func()) bool {
	i := slices.IndexFunc(names, func(name string) bool { return isPlain(name) && p.refuses(p.w.object(name)) })
	if i < 0 {
		return false
	}
	o := p.w.object(names[i])
	r := p.disk.refused[o.index]
	p.w.mark("load put off")
	p.w.after(0, func() {
		p.run(func() { p.node.ValueUnreadable(o.shard, o.name, r.tag, p.w.now-r.since >= refusalLasts) })
	})
	p.w.after(time.Second, func() { p.run(again) })
	return true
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
