package sim

import (
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// forget is the fault that a rebuild of the store reports: a shard's record is gone, and any of its objects may be.
// It strikes only if the cluster could lose the server altogether.
func (w *world) forget(p *process, s quorum.Shard) {
	if w.chains != nil && !p.dead && p.disk.clusterConfig.Started && !p.disk.lost && w.canLose(p.id) {
		w.crash(p.machine, w.spell(longest/2))
		w.forgetShard(p.machine, s, oneOf[perMille](w.dice, 0, 500, 1000))
	}
}

// forgetShard damages the disk of a server that is down. The oracle goes on counting what the disk
// had, as it does for a lost disk, and fails the run if the server votes before it has withdrawn.
func (w *world) forgetShard(m *machine, s quorum.Shard, objects perMille) {
	d, r := m.disk, m.disk.records[s]
	w.logf(m, "FAULT forgets shard %d", s)
	w.markIf(r.View.Has(m.id), "a member forgot its shard")
	w.markIf(r.Consent != nil, "a newcomer forgot its consent")
	w.markIf(r.Amnesia, "forgot again while withdrawing")
	if d.forgotten[s] == nil {
		before := d.clone()
		before.forgotten = nil
		d.forgotten[s] = before
	}
	d.records[s] = reconfig.Record{}
	for _, o := range w.objects {
		if o.shard == s && w.chance(objects) {
			d.objects[o.index] = register.Version{}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(d.others)) {
		if d.others[name].shard == s && w.chance(objects) {
			delete(d.others, name)
		}
	}
}

// promised is the disk as it was when it last had a vote in a shard.
func (d *disk) promised(s quorum.Shard) *disk {
	if before := d.forgotten[s]; before != nil {
		return before
	}
	return d
}

// checkWithdrawal requires that nothing can name the server any more, unless it consents anew.
func (w *world) checkWithdrawal(p *process, s quorum.Shard) {
	t := w.chains[s]
	for _, c := range t.configs[t.place(t.installed.Number)-1:] {
		if c.Has(p.id) {
			w.failf("%v ends its amnesia in shard %d, though %v names it", p, s, quorum.View{Current: c})
		}
	}
	if t.putForward.Has(p.id) {
		w.failf("%v ends its amnesia in shard %d while a proposal that names it may still be chosen", p, s)
	}
}
