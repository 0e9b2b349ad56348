package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// This file gives ordinary seeds homes, and checks who holds a far copy's seat: a shard that survives a region
// takes writes whenever a majority is healthy, and so is any server outside that majority's region.

// hasHomes chooses among the seeds that have spaces.
func hasHomes(seed uint64) bool { return seed%11 == 2 || seed%22 == 5 }

func (w *world) drawHomes() {
	m := &w.mix
	m.Regions, m.Silence = max(m.Regions, 2), cmp.Or(m.Silence, 900*ms)
	for i := range m.Spaces {
		sp := &m.Spaces[i]
		sp.Home, sp.Far, sp.Survive = "a", "b", oneOf(w.dice, space.Zone, space.Region, space.Region)
	}
}

func (m *mix) needsTwoRegions() bool {
	return slices.ContainsFunc(m.Spaces, func(sp space.Space) bool { return sp.Survive == space.Region })
}

// regionsSurvive reports whether the regions that writes need would have a server without these.
func (w *world) regionsSurvive(down ...quorum.ServerID) bool {
	regions := map[string]bool{}
	for _, m := range w.machines {
		if !slices.Contains(down, m.id) && m.stale == nil && m.disk.sound() && !m.draining {
			regions[m.region] = true
		}
	}
	return len(regions) > 1 || !w.mix.needsTwoRegions()
}

// maySift reports whether an orphan of a shard with a home may give its version up (reconfig/sift.go): it is not the newest that a client was told, and a majority lacks it.
func (p *process) maySift(o *object) bool {
	tag := p.latest(o).Tag
	lacks := func(id quorum.ServerID) bool { return p.w.disks[id].objects[o.index].Tag != tag }
	return p.node.Status().Spaces().OfShard(int(o.shard)).Home != "" && tag != o.told && p.node.Status().View(o.shard).Current.Majority(lacks)
}

// hasCollected reports whether a disk has only a horizon in place of a plain object. Any recovery finds that object absent too.
func (p *process) hasCollected(name string) bool {
	return isPlain(name) && p.disk.objects[p.w.object(name).index].Tag.IsZero() && p.w.object(name).tagOn(p.disk) == p.w.object(name).collected
}

// spoilFarCopy leaves a far copy its heartbeats, but has it confirm nothing. The cluster must be at rest.
func (w *world) spoilFarCopy() {
	i := slices.IndexFunc(w.objects, func(o *object) bool { return w.survivesRegion(o.shard) })
	if i < 0 {
		return
	}
	o := w.objects[i]
	config := w.chains[o.shard].installed
	home := config.MajorityRegion(func(id quorum.ServerID) string { return w.disks[id].region })
	var near, far, spare []*process
	for _, p := range w.running() {
		switch {
		case p.region == home:
			near = append(near, p)
		case config.Has(p.id):
			far = append(far, p)
		default:
			spare = append(spare, p)
		}
	}
	if home != "a" || len(far) != 1 || len(spare) == 0 {
		return
	}
	w.logf(far[0].machine, "CEASES TO CONFIRM WRITES")
	w.mark("a far copy confirms nothing")
	if w.chance(500) {
		far[0].slowSync = 2 * callLimit
	} else {
		w.loses = func(k *packet) bool { return k.to == far[0].id && carriesValues(k.Envelope) }
	}
	w.grain = 50 * ms
	w.runFor(5 * time.Second)
	c := w.call(oneOf(w.dice, near...), opWrite, o, callLimit, nil)
	if w.awaitDone(2*callLimit, c, func() bool { return c.ended }); c.status != register.OK {
		w.failf("no progress: %v fails, though %v could be its far copy", c, spare[0])
	}
}
