package sim

import (
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/rescue"
)

// setAsideDisk is the disk of a former server, in the data folder of a new one.
type setAsideDisk struct {
	former quorum.ServerID
	*disk
}

// checkOrphan requires that only a recovery gives an orphan a vote, unless it has been sifted. An orphan may be a copy of
// a server that left long ago, and so may hold values whose tombstones have been collected.
func (w *world) checkOrphan(p *process, s quorum.Shard, r reconfig.Record) {
	recovered := r.Since >= quorum.RecoveryLeap && len(r.View.Members()) == 1 && r.View.Has(p.id)
	if p.orphan[s] && r.Orphan == 0 && (r.Since != 0 || r.Warming != 0) && !recovered && w.seat(p.id, s).sifted != r.View.Epoch() {
		w.failf("%v gives its orphan of shard %d a vote, without a recovery", p, s)
	}
	p.orphan[s] = r.Orphan != 0
}

func (m *machine) setAsideCopies() map[quorum.Shard][]rescue.SetAsideCopy {
	if m.setAside == nil {
		return nil
	}
	copies := map[quorum.Shard][]rescue.SetAsideCopy{}
	for s, r := range m.setAside.records {
		if r.Since != 0 || r.Orphan != 0 {
			copies[quorum.Shard(s)] = []rescue.SetAsideCopy{{Disk: 1, Former: m.setAside.former, AsOf: r.AsOf(m.setAside.former), GaveWay: r.GaveWay}}
		}
	}
	return copies
}

// LoadSetAside reads one object a page.
func (p *process) LoadSetAside(_ uint64, s quorum.Shard, after string, done func(reconfig.Page)) {
	r := p.setAside.records[s]
	page := reconfig.Page{AsOf: r.AsOf(p.setAside.former), Horizon: r.Horizon}
	for _, o := range p.w.objects {
		v := p.setAside.objects[o.index]
		if o.shard != s || o.name <= after || v.Tag.IsZero() {
			continue
		}
		if page.More = page.After != ""; page.More {
			break
		}
		page.Objects, page.After = []reconfig.Object{{Name: o.name, Version: v}}, o.name
	}
	p.w.after(p.diskDelay(), func() { p.run(func() { p.node.Run(func() { done(page) }) }) })
}

// OutOfRoom and the next two implement node.FiniteDisk.
func (p *process) OutOfRoom() bool { return p.outOfRoom }

func (p *process) HasRoomForRecord(int, bool) bool { return !p.reserveSpent }
func (p *process) RecordRate() int64               { return 1 << 20 }
