package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// This file is the oracle of a recovery. As a view is forced, it requires that
//
//   - the view names no server that could be known to be lost,
//   - every heir has the best that any disk had which survived the loss, deletes included, and
//   - no heir has a version that an earlier recovery gave up, unless nothing later survived.
//
// It then starts the other oracles afresh from what the heirs have. They ignore only the copies that were left out.

// loss is what survived of a shard, at the moment when it lost its majority.
type loss struct {
	at       time.Duration
	whole    quorum.Set // the members whose complete copies did
	survived map[quorum.ServerID]map[string]register.Tag
	givenUp  map[string][]register.Tag
	released quorum.Set // of the survivors, those that had dropped their copies, and had yet to sync that
}

// isOver reports whether a recovery has overruled a view.
func (t *truth) isOver(v quorum.View) bool { return v.Current.Number < t.recovered }

// forcedByHand reports whether a scene has forced a view, and has told the oracle no more than that.
func (t *truth) forcedByHand() bool { return t.leap != 0 && t.recovered == 0 }

// salvages reports whether p's copy is one that the gate may add to and take from: its shard is lost, or a recovery has left it out.
func (p *process) salvages(s quorum.Shard) bool {
	return int(s) < len(p.w.chains) && (p.w.chains[s].loss != nil || p.leftOut(s))
}

func (p *process) leftOut(s quorum.Shard) bool {
	return int(s) < len(p.w.chains) && p.recovered[s] < p.w.chains[s].recovered
}

// noteLosses goes by the newest view on a disk that still exists.
func (w *world) noteLosses() {
	for s, t := range w.chains {
		var view quorum.View
		for _, m := range w.machines {
			if v := m.disk.records[s].View; v.Epoch() > view.Epoch() {
				view = v
			}
		}
		lost := func(id quorum.ServerID) bool { return w.disks[id].lost }
		works := !slices.ContainsFunc(view.Members(), lost) || view.Quorum(func(id quorum.ServerID) bool { return !lost(id) && w.disks[id].unwound == nil })
		// A forced view that is on no disk goes with the last process that has it. The operator must then repeat the command.
		spreads := t.isOver(view) && slices.ContainsFunc(w.running(), func(p *process) bool { return p.entered[quorum.Shard(s)] >= t.recovered })
		stuck := func(p *process) bool {
			return p.awaitsRecovery(quorum.Shard(s)) && p.node.Status().View(quorum.Shard(s)).Epoch() == view.Epoch() && !spreads
		}
		if works && !slices.ContainsFunc(w.running(), stuck) {
			t.loss = nil
		} else if t.loss == nil {
			t.loss = w.survey(quorum.Shard(s))
			w.outlastSkew()
		}
	}
}

// awaitsRecovery reports whether p is an only heir that has rebooted.
func (p *process) awaitsRecovery(s quorum.Shard) bool {
	return slices.ContainsFunc(p.node.Status().Waits(), func(w node.Wait) bool {
		return w.Server == p.id && w.For.Has(p.id) && slices.Contains(w.Shards, s) && len(p.node.Status().View(s).Members()) == 1
	})
}

// tracked is what the oracle knows of one object outside the places.
type tracked struct {
	name            string
	told, collected *register.Tag
}

func (w *world) objectsOf(s quorum.Shard) (objects []tracked) {
	for _, o := range w.objects {
		if o.shard == s {
			objects = append(objects, tracked{o.name, &o.told, &o.collected})
		}
	}
	for _, o := range w.counters {
		if o.shard == s {
			objects = append(objects, tracked{o.name, &o.told, &o.collected})
		}
	}
	return objects
}

func (w *world) survey(s quorum.Shard) *loss {
	l := &loss{at: w.now, survived: map[quorum.ServerID]map[string]register.Tag{}, givenUp: map[string][]register.Tag{}}
	for _, p := range w.running() {
		if p.isDropping(s) {
			l.released.Add(p.id)
		}
	}
	current := func(d *disk) bool { return d.records[s].Horizon.Recovered >= w.chains[s].recovered }
	for _, o := range w.objectsOf(s) {
		for i, d := range w.disks[1:] {
			id, r, tag := quorum.ServerID(i+1), d.records[s], w.syncedTag(d, o.name)
			survives := current(d) && d.sound() && hasCopy(r)
			whole := r.Since != 0 && r.StandsInFor == 0 && w.chains[s].installed.Has(id)
			if tag.IsZero() && whole && o.collected.Time < r.Horizon.Collected {
				tag = *o.collected
			}
			inherited := func(other *disk) bool { return current(other) && w.syncedTag(other, o.name) == tag }
			switch {
			case !current(d) && !tag.IsZero() && !slices.ContainsFunc(w.disks[1:], inherited):
				l.givenUp[o.name] = append(l.givenUp[o.name], tag)
			case survives && !o.told.Less(tag): // a later one may be an unfinished write's, which a flush has cut off
				if l.survived[id] == nil {
					l.survived[id] = map[string]register.Tag{}
				}
				l.survived[id][o.name] = tag
			}
			if survives && whole {
				l.whole.Add(id)
			}
		}
	}
	return l
}

// noteDrop sees each record as it is saved, and as it is synced. A copy that the lost servers may have released is no survivor.
func (w *world) noteDrop(p *process, s quorum.Shard, r reconfig.Record, askedAt time.Duration) {
	if int(s) < len(w.chains) && !hasCopy(r) && w.chains[s].loss != nil && askedAt <= w.chains[s].loss.at+lastWords {
		delete(w.chains[s].loss.survived, p.id)
	}
}

// survivesNoMore is for a server that a disaster takes while a shard still waits for a recovery, as that of a rebooted only heir does.
func (w *world) survivesNoMore(id quorum.ServerID) {
	for _, t := range w.chains {
		if t.loss != nil {
			delete(t.loss.survived, id)
			t.loss.whole = t.loss.whole.Without(id)
		}
	}
}

// isDropping reports whether p has dropped its copy of a shard, and has yet to sync that.
func (p *process) isDropping(s quorum.Shard) bool {
	return slices.ContainsFunc(p.unsynced, func(c change) bool { return c.drops != nil && *c.drops == s })
}

// diedUnnoticed reports whether a server was lost during p's command, and gossip has yet to tell p. That is no different from a death just after it.
func (p *process) diedUnnoticed(id quorum.ServerID) bool {
	return p.w.recovering == p && p.w.disks[id].wipedAt > p.w.recoveringSince && slices.ContainsFunc(p.listed, func(m node.Member) bool { return m.ID == id })
}

func hasCopy(r reconfig.Record) bool { return r.Since != 0 || r.Reopened().Orphan != 0 }

// beginEra is told of a view that p is about to force.
func (w *world) beginEra(p *process, s quorum.Shard, forced quorum.Config) {
	t := w.chains[s]
	w.logf(p.machine, "RECOVERS shard %d as %v", s, quorum.View{Current: forced})
	w.markIf(w.stormy, "recovered in a storm")
	w.markIf(t.recovered != 0, "recovered again")
	if t.loss == nil {
		t.loss = w.survey(s)
	}
	for _, id := range forced.Members {
		if w.disks[id].lost && !w.spaces.drained.Has(id) && !p.diedUnnoticed(id) {
			w.failf("%v gives the lost s%x a seat in shard %d", p, uint64(id), s)
		}
		for _, o := range w.objectsOf(s) {
			w.checkInherited(p, t.loss, o, id)
		}
	}
	t.configs, t.proposals, t.putForward = append(t.configs, forced), nil, nil
	t.installed, t.retired, t.leap, t.recovered = forced, len(t.configs)-1, forced.Number-uint64(len(t.configs)), forced.Number
	for k, st := range w.seats {
		if k.shard == s {
			clear(st.owed[:])
		}
	}
	maps.DeleteFunc(w.acknowledged, func(_ string, a acknowledgement) bool { return a.shard == s })
	for _, o := range w.objectsOf(s) {
		w.lowerTo(s, o, forced.Members)
	}
	for _, o := range w.objects {
		if o.shard == s {
			w.restartObject(o, w.inheritance(t.loss, o.name, forced.Members))
		}
	}
	for _, o := range w.counters {
		if o.shard == s {
			w.restartCounter(o, w.inheritance(t.loss, o.name, forced.Members))
		}
	}
	for _, o := range w.places {
		if o.shard == s {
			w.checkRecoveredPlace(o, forced.Members)
			w.restartPlace(o, forced.Members)
			clear(o.collected) // as the acknowledgements are; a write-off keeps both
		}
	}
}

func (w *world) checkInherited(p *process, l *loss, o tracked, heir quorum.ServerID) {
	best, has := register.Tag{}, w.syncedTag(w.disks[heir], o.name)
	for id, tags := range l.survived {
		if !l.released.Has(id) || !w.disks[id].lost { // a leaver is wiped without waiting for that sync
			best = best.Max(tags[o.name])
		}
	}
	leftOut := func(id quorum.ServerID) bool {
		tag := w.syncedTag(w.disks[id], o.name)
		return !tag.Less(best) || tag.IsZero() && l.survived[id][o.name] == best && best == *o.collected
	}
	switch {
	case best.IsZero(), has.IsZero() && !o.collected.Less(best):
	case has != best && slices.ContainsFunc(p.unheard, leftOut):
		w.mark("a recovery doesn't hear a survivor")
	case has.Less(best):
		w.failf("s%x inherits %s at %v, though %v survived", uint64(heir), o.name, has, best)
	case slices.Contains(l.givenUp[o.name], has):
		w.failf("s%x inherits %s at %v, which had been given up, though %v survived", uint64(heir), o.name, has, best)
	default:
		w.markIf(best.Less(*o.told), "a recovery loses a write")
	}
}

// checkEra requires that a copy with a seat has saved which recovery it comes from.
func (w *world) checkEra(p *process, s quorum.Shard, r reconfig.Record) {
	if era := w.chains[s].recovered; r.Since != 0 && r.View.Has(p.id) && r.Horizon.Recovered < era {
		w.failf("%v has a seat in %v of shard %d, with a copy from before its recovery", p, r.View, s)
	}
}

// checkSaved is for a copy that a recovery has left out, as it goes. Each of its values must be elsewhere, or have been replaced, or saved.
func (w *world) checkSaved(p *process, s quorum.Shard) {
	for _, o := range w.objects {
		v := p.latest(o)
		if o.shard != s || v.Tag.IsZero() || v.Value.Deleted {
			continue
		}
		covers := func(d *disk) bool {
			later := d.records[s].Horizon.Recovered > p.disk.records[s].Horizon.Recovered
			return d != p.disk && (later || !d.lost) && !d.objects[o.index].Tag.Less(v.Tag)
		}
		deleted := false
		for tag, value := range o.stored {
			deleted = deleted || value.Deleted && v.Tag.Less(tag)
		}
		saved := slices.ContainsFunc(w.saved, func(name string) bool { return strings.Contains(name, reconfig.VersionedName(o.name, v.Tag)) })
		if w.markIf(saved, "a value that was left out is saved"); !saved && !deleted && !slices.ContainsFunc(w.disks[1:], covers) {
			w.failf("%v drops %s at %v, which a recovery has left out, and nobody has saved", p, o.name, v.Tag)
		}
	}
}

// noteSaved sees the name of every change to a disk.
func (w *world) noteSaved(name string) {
	if strings.HasPrefix(name, reconfig.LostAndFoundFolder) {
		w.saved = append(w.saved, name)
	}
}

// lowerTo takes back what clients were told of o, and what was collected, as far as the heirs lack it.
func (w *world) lowerTo(s quorum.Shard, o tracked, heirs []quorum.ServerID) {
	for i, id := range heirs {
		d := w.disks[id]
		tag := w.syncedTag(d, o.name)
		if i == 0 || tag.Less(*o.told) {
			*o.told = tag
		}
		if !tag.IsZero() && tag.Less(*o.collected) || d.records[s].Horizon.Floor <= o.collected.Time {
			*o.collected = register.Tag{}
		}
	}
}

// noteUndeleted sees each version that is given a second name. One that fills a gap may have been deleted since, on copies that are lost.
func (w *world) noteUndeleted(s quorum.Shard, name string, tag register.Tag) {
	for _, o := range w.objectsOf(s) {
		if o.name == name && tag.Less(*o.collected) {
			*o.collected = register.Tag{}
		}
	}
}

// inheritance returns a test of whether a version from before a recovery may be served after it.
func (w *world) inheritance(l *loss, name string, heirs []quorum.ServerID) func(register.Tag) bool {
	var held []register.Tag
	for _, m := range w.machines {
		if !slices.Contains(heirs, m.id) {
			continue
		}
		if held = append(held, w.syncedTag(m.disk, name)); m.proc != nil {
			for _, c := range m.proc.unsynced {
				if c.what == name {
					held = append(held, c.version.Tag)
				}
			}
		}
	}
	fallsBack := len(l.whole) == 0 && slices.Contains(held, register.Tag{}) // see reconfig/fallback.go
	return func(tag register.Tag) bool { return fallsBack || !tag.IsZero() && slices.Contains(held, tag) }
}

// restartObject begins a new history. In it, the writes that are inherited or in doubt may take effect, and no others.
func (w *world) restartObject(o *object, inherited func(register.Tag) bool) {
	var carried []*call
	for _, c := range w.calls {
		if o.told.Less(c.told[o.index]) {
			c.told[o.index] = o.told
		}
		if c.object != o || !c.kind.writes() {
			continue
		}
		if !c.ended {
			w.recordUnknown(c)
		} else if c.status == register.Unknown || c.status == register.OK && (c.kind == opDelete || inherited(c.tag) || slices.ContainsFunc(c.givenUp, inherited)) {
			carried = append(carried, c)
		}
		if o.told.Less(c.tag) { // a retry may give it another
			c.givenUp, c.tag, c.revealed = append(c.givenUp, c.tag), register.Tag{}, register.Tag{}
		}
	}
	maps.DeleteFunc(w.versions, func(_, tag register.Tag) bool {
		_, stored := o.stored[tag]
		return stored && o.told.Less(tag)
	})
	o.era, o.cached, w.flushes[o.index] = o.era+1, nil, finishedFlush{}
	for _, c := range carried {
		w.recordUnknown(c)
	}
	for _, p := range w.running() {
		p.dropped[o.index] = register.Tag{}
	}
}

// restartCounter judges the era that has ended, and keeps only the inherited versions.
func (w *world) restartCounter(o *counter, inherited func(register.Tag) bool) {
	w.checkCounter(o)
	o.recovered = true
	for tag, v := range o.versions {
		if !o.leadsTo(tag, inherited) && !o.overwritten(tag, inherited) {
			v.knownTo = 0
		} else if !v.givenUp {
			v.knownTo = len(w.updates)
		}
		v.inherited, v.givenUp, v.told = true, !inherited(tag), tag == o.told
	}
	for _, c := range w.updates {
		if c.counter == o && o.told.Less(c.told) {
			c.told = o.told
		}
		if c.counter == o && o.told.Less(c.tag) && !inherited(c.tag) { // a retry may apply it
			c.tag = register.Tag{}
		}
	}
	for _, p := range w.running() {
		delete(p.droppedOthers, o.name)
	}
}
