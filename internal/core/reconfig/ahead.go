package reconfig

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/plant"
)

// In a shard that survives a region, the far copy holds every commit that has left a proposal. But if it misses a
// proposal, a read or a pull may bring it one version of a later commit. The loss of the home would then leave part of that.
//
// Invariant: a member of such a shard takes a version that is ahead of its own proposal only after it has read a quorum's.
// The message waits meanwhile, or is dropped, as the network might have done.

// mostPutOff bounds the messages that wait in one shard.
const mostPutOff = 32

// proposalsBehind names the copy's proposals that some of the versions are ahead of.
func (s *Shard) proposalsBehind(objects ...Object) (records []string) {
	if s.Coverage() == nil || !s.copy.SurvivesRegion() || !s.Serves() {
		return nil
	}
	for _, o := range objects {
		if place := s.Coverage().Behind(o.Name, o.Version.Tag); place != "" && !slices.Contains(records, update.PlaceProposals+place) {
			records = append(records, update.PlaceProposals+place)
		}
	}
	return records
}

func (s *Shard) afterReading(records []string, then func()) {
	if s.putOff == mostPutOff {
		return
	}
	s.putOff++
	open, failed := len(records), false
	for _, record := range records {
		s.copy.ReadNow(record, register.HeadStart{TagWillDo: true}, s.host.Now()+timing.Stall, s.whenRead(func(ok bool) {
			if open, failed = open-1, failed || !ok; open > 0 {
				return
			}
			if s.putOff--; !failed {
				then()
			}
		}))
	}
}

// whenRead runs f in an event of its own, unless the era has ended.
func (s *Shard) whenRead(f func(ok bool)) func(register.Result) {
	began := s.era
	return func(res register.Result) {
		if ok := res.Status == register.OK; s.era == began {
			s.after(0, func() { f(ok) })
		}
	}
}

// putsOffStore reports whether m has to wait.
func (s *Shard) putsOffStore(from quorum.ServerID, epoch quorum.Epoch, m *register.Message) bool {
	if m.Kind != register.Store || plant.Bug == "a far copy takes a version ahead of its proposal" {
		return false
	}
	records := s.proposalsBehind(Object{m.Name, register.Version{Tag: m.Tag}})
	if records != nil {
		kept := *m
		kept.Value = m.Value.Clone()
		s.afterReading(records, func() { s.passToCopy(from, epoch, &kept) })
	}
	return records != nil
}

func (s *Shard) takeValues(from quorum.ServerID, m *Values) {
	records := s.proposalsBehind(m.Objects...)
	if records == nil {
		s.Puller.takeValues(from, m)
		return
	}
	if slices.ContainsFunc(m.Again, func(e register.Entry) bool { return slices.Contains(records, e.Name) }) {
		if plant.Bug != "a member that is behind never fetches a lost proposal by itself" {
			s.Puller.fetchFirst(from, m, records)
		}
		return
	}
	kept := *m
	kept.Objects, kept.Again = CloneObjects(m.Objects), slices.Clone(m.Again)
	s.afterReading(records, func() { s.Puller.takeValues(from, &kept) })
}

// fetchFirst is for an answer that has versions without their proposals, which perhaps no member can read. It asks for
// those by themselves, as only that leads to taking a tag alone (unreadable.go). The rest goes back to be fetched again.
func (pr *Puller) fetchFirst(from quorum.ServerID, m *Values, records []string) {
	p, c := pr.fetched(from, m.ID, m.Horizon)
	if p == nil || !pr.goesOn(p, m.Horizon) {
		return
	}
	pr.heard(p, m.Horizon, m.Seen)
	for _, o := range m.Objects {
		c.page.wanted = append(c.page.wanted, register.Entry{Name: o.Name, Tag: o.Version.Tag, Size: len(o.Version.Value.Data), Deleted: o.Version.Value.Deleted})
	}
	c.entries = nil
	for _, e := range m.Again {
		if slices.Contains(records, e.Name) {
			c.entries = append(c.entries, e)
		} else {
			c.page.wanted = append(c.page.wanted, e)
		}
	}
	pr.askForValues(p, c)
}

// CloneObjects returns objects that have their own values.
func CloneObjects(lent []Object) []Object {
	objects := slices.Clone(lent)
	for i, o := range objects {
		objects[i].Version.Value = o.Version.Value.Clone()
	}
	return objects
}
