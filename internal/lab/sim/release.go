package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// This file is the oracle of reconfig/release.go. The others count disks that a fault has destroyed. This one counts only
// those that still existed when the server asked whether its copy may go, since no server can know of a later loss.

// question is when a server first asked about a shard, in one view.
type question struct {
	in quorum.Epoch
	at time.Duration
}

func (w *world) noteQuestion(p *process, e node.Envelope) {
	if st := w.seat(p.id, e.Shard); st.asked.in != e.Epoch {
		st.asked = question{e.Epoch, w.now}
	}
}

// askedAt is now, unless p has asked about the shard in this view.
func (p *process) askedAt(s quorum.Shard, view quorum.View) time.Duration {
	if asked := p.w.seat(p.id, s).asked; asked.in == view.Epoch() {
		return asked.at
	}
	return p.w.now
}

// checkRelease requires that a copy which goes is not the last to have an acknowledged version, or the last to keep one in a second region.
func (w *world) checkRelease(p *process, s quorum.Shard, goes string) {
	if p.dead || p.stale != nil || p.disk.old || p.disk.lost || int(s) >= len(w.chains) || w.chains[s].forcedByHand() {
		return
	}
	if !hasCopy(p.disk.records[s]) {
		return // a start is finishing a drop
	}
	if p.isDropping(s) {
		return // it has been judged
	}
	if p.leftOut(s) && p.disk.records[s].Horizon.Recovered < w.chains[s].recovered {
		w.checkSaved(p, s)
		return
	}
	askedAt := p.askedAt(s, p.node.Status().View(s))
	w.seat(p.id, s).asked = question{}
	otherRegionsWith := func(a acknowledgement) map[string]bool {
		regions := map[string]bool{}
		for _, d := range w.disks {
			if d != nil && d != p.disk && (d.wipedAt == 0 || d.wipedAt >= askedAt) && a.isOn(d) {
				regions[d.region] = true
			}
		}
		return regions
	}
	for _, o := range w.objects {
		if a := (acknowledgement{o.shard, o.told, o.tagOn}); a.shard == s && a.isOn(p.disk) && !(w.disastrous && p.disk.objects[o.index].Tag.IsZero()) && len(otherRegionsWith(a)) == 0 {
			w.failf("%v %s the last copy of %s at %v", p, goes, o.name, a.tag)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(w.acknowledged)) {
		if a := w.acknowledged[name]; a.shard == s && a.isOn(p.disk) && !p.hasCollected(name) {
			if left := otherRegionsWith(a); len(left) < 2 && !left[p.region] {
				w.failf("%v %s the last far copy of %s at %v", p, goes, name, a.tag)
			}
		}
	}
}

func (a acknowledgement) isOn(d *disk) bool { return !a.tag.IsZero() && !a.tagOn(d).Less(a.tag) }
