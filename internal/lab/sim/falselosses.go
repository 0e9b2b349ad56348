package sim

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// No ordinary seed lets a shard lose its majority. But a draining server hands its copies on whenever gossip says that
// one has, and a handoff that was not needed must break no promise. So in some seeds gossip tells leavers that only one
// other server is left, which has a copy too. Former members are kept from their release meanwhile, so that their copies grow old.

// hasFalseLosses chooses those seeds.
func hasFalseLosses(seed uint64) bool { return seed%7 == 3 }

type falseLosses struct {
	holdsFormer bool                      // no former member hears that it may drop its copy
	flushes     [maxObjects]finishedFlush // the latest of each object
}

// finishedFlush says that no write from before a time may turn up above the version that was read after it.
type finishedFlush struct {
	before uint64
	read   register.Tag
}

func (w *world) keepsFromRelease(k *packet) bool {
	return w.holdsFormer && is[*reconfig.IsInstalled](k)
}

// beginFalseLosses is called just before the storm.
func (w *world) beginFalseLosses() {
	w.holdsFormer = w.chance(700)
	w.repeat(oneOf(w.dice, 300*ms, time.Second), func(*process) { w.feignLoss(oneOf(w.dice, w.objects...).shard, nil) })
}

// copiesOf lists the running servers whose copies of a shard have a vote, with a seat or without.
func (w *world) copiesOf(s quorum.Shard) (seated, seatless []*process) {
	for _, p := range w.running() {
		switch r := p.disk.records[s]; {
		case !p.node.Status().Ready() || r.Since == 0 && r.Orphan == 0:
		case r.View.Has(p.id):
			seated = append(seated, p)
		default:
			seatless = append(seatless, p)
		}
	}
	return seated, seatless
}

// feignLoss tells a server with a copy of s to drain, and that only one other with a copy is running.
// That server is mostly the likely one, if there is any, and otherwise mostly has no seat.
func (w *world) feignLoss(s quorum.Shard, likely *machine) {
	seated, seatless := w.copiesOf(s)
	all := slices.Concat(seatless, seatless, seatless, seated)
	w.atOneOf(all, func(leaver *process) {
		if likely != nil && slices.Contains(all, likely.proc) && w.chance(700) {
			leaver = likely.proc
		}
		if w.swap(leaver); !leaver.draining || leaver.dead {
			return
		}
		w.atOneOf(slices.DeleteFunc(all, func(p *process) bool { return p.draining }), func(other *process) {
			w.logf(leaver.machine, "FAULT takes all but %v for lost", other.machine)
			w.mark("false loss")
			leaver.liedUntil = w.now + time.Second + w.spell(longest)
			leaver.tell([]node.Member{
				{ID: leaver.id, Region: leaver.region, Cluster: w.clusterConfig.ID, State: placement.Leaving},
				{ID: other.id, Region: other.region, Cluster: w.clusterConfig.ID, State: placement.Live},
			})
		})
	})
}

// feignLateLosses follows the storm, which is too short for a copy to miss a whole round of tombstone GC. A member leaves,
// perhaps with a write that only it has. The others then flush, delete and collect. Nothing here has to succeed.
func (w *world) feignLateLosses() {
	w.logf(nil, "A LEAVER'S COPY GROWS OLD")
	o := oneOf(w.dice, w.objects...)
	w.holdsFormer, w.grain = true, 20*ms
	for _, m := range slices.Clone(w.machines) {
		if m.stale != nil || m.disk.lost { // the operator, who acts from now on, would let one vote
			w.replace(m, "is one of two twins")
		}
	}
	w.runFor(longest)
	var leaver *machine
	seated, _ := w.copiesOf(o.shard)
	w.atOneOf(seated, func(p *process) {
		if leaver = p.machine; !p.draining {
			w.addServer(p.region)
			w.drain(leaver)
		}
		consented := func(m *machine) bool { return m.disk.records[o.shard].Consent != nil }
		for end := w.now + longest; w.now < end && !slices.ContainsFunc(w.machines, consented); { // or the warm-up would copy the write
			w.runFor(2 * ms)
		}
		others := slices.DeleteFunc(slices.Clone(seated), func(other *process) bool { return other == p || other.dead })
		w.atOneOf(others, func(writer *process) { w.writeOnlyTo(writer, p, o) })
	})
	w.runFor(longest)
	w.flushLoneWrites(o.shard)
	if w.flushes[o.index].before != 0 { // before a later write hides it
		w.feignLoss(o.shard, leaver)
		w.runFor(time.Second)
	}
	for _, o := range w.objects {
		if w.chance(500) {
			w.atAnyServer(func(p *process) { w.call(p, oneOf(w.dice, opDelete, opDelete, opWrite), o, w.mix.Timeout, nil) })
		}
	}
	for range 4 {
		w.runFor(w.upTo(2 * longest))
		if w.chance(300) {
			w.atOneOf(w.running(), func(p *process) {
				w.crash(p.machine, w.spell(time.Second))
				p.machine.proven = p.machine.proven && (w.mix.LoneDamage > 0 || w.chance(500))
			})
			w.runFor(time.Second)
		}
		w.feignLoss(o.shard, leaver)
	}
	w.runFor(longest)
	w.holdsFormer = false
}

// writeOnlyTo leaves a write on holder's disk, and hides it from the others until holder has left.
func (w *world) writeOnlyTo(writer, holder *process, o *object) {
	for _, m := range w.machines {
		if w.dropValues(holder.machine, m, 2*longest); m != holder.machine {
			w.dropValues(writer.machine, m, 200*ms)
		}
	}
	writer.route(holder.id).calm = ms // so that the offer goes there
	w.call(writer, opWrite, o, 30*ms, nil)
	w.runFor(100 * ms)
	writer.route(holder.id).calm = 0
}

// flushLoneWrites flushes each write that a copy without a seat has, and no client has been told of.
func (w *world) flushLoneWrites(s quorum.Shard) {
	seated, seatless := w.copiesOf(s)
	for _, former := range seatless {
		for _, o := range w.objects {
			if lone := former.disk.objects[o.index].Tag; o.shard == s && o.told.Less(lone) {
				w.atOneOf(seated, func(p *process) { w.flushAndRead(p, o, lone.Time+1) })
			}
		}
	}
	w.runFor(time.Second)
}

func (w *world) flushAndRead(p *process, o *object, before uint64) {
	req := node.Request{Op: node.Flush, Name: o.name, Known: register.Tag{Time: before, Boot: 1}, Timeout: 500 * ms}
	read := func() {
		var c *call
		c = w.call(p, opRead, o, 500*ms, func() {
			if c.status == register.OK {
				w.markIf(o.told.Time < before-1, "flushed a former member's write")
				w.flushes[o.index] = finishedFlush{before, o.told.Max(o.collected)}
			}
		})
	}
	p.run(func() {
		p.do(req, func(r node.Reply) {
			if r.Status == register.OK {
				w.after(0, read)
			}
		})
	})
}

// checkLateVersion requires that no handoff brings a flushed write to a member.
func (w *world) checkLateVersion(p *process, o *object, tag register.Tag) {
	f := w.flushes[o.index]
	if tag.Time >= f.before || !f.read.Less(tag) || p.receiving == nil || !p.node.Status().View(o.shard).Has(p.id) {
		return
	}
	if is[*reconfig.Page](p.receiving) {
		w.failf("%v takes %s at %v from a handoff, after a flush that found %v", p, o.name, tag, f.read)
	}
}

// markHandoff is told of each step, before p has synced it.
func (w *world) markHandoff(p *process, s quorum.Shard, step reconfig.Step) {
	r := p.disk.records[s]
	w.markIf(step == reconfig.Orphaned && r.Since != 0, "a former member keeps an orphan")
	w.markIf(step == reconfig.TookLate && r.Consent != nil, "a newcomer takes a copy late")
	w.markIf(step == reconfig.TookLate && r.View.Has(p.id), "a member takes a copy late")
}

// neverLands reports whether a plain write is on no member, though a round of tombstone GC has spread all that was as old.
func (w *world) neverLands(s quorum.Shard, name string, tag, told register.Tag) bool {
	passed := func(d *disk) bool { return d != nil && tag.Time < d.records[s].Horizon.Collected }
	has := func(id quorum.ServerID) bool { return w.syncedTag(w.disks[id], name) == tag }
	return tag.RMW == 0 && tag != told && slices.ContainsFunc(w.disks, passed) && !slices.ContainsFunc(w.chains[s].installed.Members, has)
}
