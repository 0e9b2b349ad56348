package sim

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Faults at random times seldom hit the few milliseconds in which a handover can
// go wrong. The targeted faults in this file wait for those moments.

// targetedFault strikes within the event in which p reaches a step of a handover, and
// sends clients in to race with what follows.
func (w *world) targetedFault(p *process, s quorum.Shard, step reconfig.Step) {
	if w.chance(w.mix.Amnesia) {
		w.after(w.spell(8*w.mix.Latency), func() {
			if w.stormy {
				w.forget(p, s)
			}
		})
	}
	switch {
	case step == reconfig.Dropped && w.mix.Rejoin:
		w.after(0, func() {
			p.liedUntil = 0
			w.provokeHandover(p, s)
		})
	case step == reconfig.Consented && w.chance(w.mix.MissedWrite):
		w.hideNextWrite(w.chains[s], p)
	case step == reconfig.Consented && w.chance(w.mix.Race):
		w.after(0, func() { w.issue(nil) })
	case step == reconfig.Sealed && w.chance(w.mix.Race):
		w.after(0, func() { w.raceCall(p) })
	}
	switch rare := step == reconfig.Backfilled || step == reconfig.Reclaiming; { // few seeds come to those two
	case !w.chance(w.mix.TargetedFault) && !(rare && w.chance(300)):
	case rare || w.chance(300):
		w.mark("killed when " + string(step))
		w.crash(p.machine, w.spell(longest/2))
	default:
		w.after(0, func() {
			if !p.dead && w.stormy {
				w.strike(p)
			}
		})
	}
}

// raceCall has a client call at p, and write more often than the mix would.
func (w *world) raceCall(p *process) {
	if w.stormy && w.chance(500) {
		w.call(p, opWrite, oneOf(w.dice, w.objects...), w.mix.Timeout, nil)
	} else {
		w.issueAt(p, nil)
	}
}

// faultPlan is the targeted faults that are set up for one shard's handover.
type faultPlan struct {
	ahead quorum.Set // see planSplitInstall

	laggard, newcomer quorum.ServerID // see hideNextWrite
	hiddenUntil       time.Duration
}

// planSplitInstall runs when next is chosen. It picks a majority of next that will
// install it unheard by the other servers, who are a majority of the old
// configuration. Each side then has a majority of what it believes to be current.
func (w *world) planSplitInstall(t *truth, next quorum.Config) {
	t.ahead = nil
	if !w.stormy || !w.chance(w.mix.SplitInstall) {
		return
	}
	t.ahead = slices.DeleteFunc(slices.Clone(next.Members), t.installed.Has)
	for !next.Majority(t.ahead.Has) {
		t.ahead.Add(oneOf(w.dice, next.Members...))
	}
}

// splitInstall cuts the two sides apart, and has clients call on one and then the other.
func (w *world) splitInstall(t *truth) {
	ahead := t.ahead
	if t.ahead = nil; ahead == nil || !w.stormy {
		return
	}
	w.mark("split install")
	d := 8*w.mix.Latency + w.upTo(16*w.mix.Latency)
	w.divide(d, func(m *machine) bool { return ahead.Has(m.id) })
	for _, p := range w.running() {
		switch {
		case ahead.Has(p.id):
			w.after(w.upTo(d/4), func() { w.raceCall(p) })
		case t.installed.Has(p.id):
			w.after(d/2+w.upTo(d/2), func() { w.raceCall(p) })
		}
	}
}

// hideNextWrite makes a warmed newcomer and one old member miss the next write. Those
// two may be a majority of the new configuration, so only the fill can bring the write
// to it.
func (w *world) hideNextWrite(t *truth, newcomer *process) {
	w.mark("missed write")
	t.laggard, t.newcomer = oneOf(w.dice, t.installed.Members...), newcomer.id
	t.hiddenUntil = w.now + w.upTo(30*w.mix.Latency)
	for _, p := range w.running() {
		if p.id != t.laggard && t.installed.Has(p.id) {
			w.after(0, func() { w.raceCall(p) })
		}
	}
}

// targetMessage says whether the shard's faultPlan loses or delays a message.
func (w *world) targetMessage(k *packet) (loses bool, delay time.Duration) {
	if !w.stormy || k.Epoch == 0 {
		return false, 0
	}
	t, from := w.chains[k.Shard], k.from.id
	if w.hidesDelete(k) {
		return true, 0
	}
	misses := func(id quorum.ServerID) bool { return w.now < t.hiddenUntil && (id == t.laggard || id == t.newcomer) }
	switch m := k.Body.(type) {
	case *register.Message:
		if misses(from) && misses(k.to) {
			return false, w.upTo(8 * w.mix.Latency)
		}
		return misses(k.to), 0
	case *reconfig.Listing:
		if len(m.Entries) > 1 && w.mix.Padding > 0 && w.chance(w.mix.Race) {
			return false, w.rewriteListed(k.from, m.Entries[0])
		}
	case *reconfig.Values:
		return k.to == t.newcomer && misses(k.to), 0
	case *reconfig.IsFilled:
		return t.ahead.Has(from) && !t.ahead.Has(k.to), 0
	}
	return false, 0
}

// rewriteListed rewrites an object that p has just listed, and returns how long to hold
// the listing back so that the new value, often larger, is the one fetched.
func (w *world) rewriteListed(p *process, listed register.Entry) time.Duration {
	w.after(0, func() {
		if w.stormy && isPlain(listed.Name) {
			w.call(p, opWrite, w.object(listed.Name), w.mix.Timeout, nil)
		}
	})
	return 3 * w.mix.Latency
}

// interruptWrite leaves a write stored on less than a quorum. p is the first server to
// store it. p's values then reach one old member, and nobody else for a long time.
func (w *world) interruptWrite(p *process, view quorum.View) {
	odds := w.mix.PartialWrite
	if !view.Joint() {
		odds /= 50
	}
	if !w.chance(odds) {
		return
	}
	recipient, d := oneOf(w.dice, view.Current.Members...), longest/2+w.upTo(longest/2)
	for _, id := range view.Current.Members {
		if !view.Newest().Has(id) && w.chance(800) {
			recipient = id // whose copy is about to go
		}
	}
	w.logf(p.machine, "FAULT sends no values for %v, after a last one to s%x", d, uint64(recipient))
	w.mark("partial write")
	for _, m := range w.machines {
		if m.id != recipient {
			w.dropValues(p.machine, m, d)
			continue
		}
		w.after(2*w.mix.Latency, func() {
			if w.stormy {
				w.dropValues(p.machine, m, d)
			}
		})
	}
}
