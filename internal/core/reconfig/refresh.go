package reconfig

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/region"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// In a shard that survives a region, every acknowledged write is in two regions (register/regions.go). A handover
// keeps a write only on a majority, and the home alone is one. So when the far copy is replaced, its successor may
// lack writes that nobody outside the home has but the leaver.
//
// Invariant: a removed copy of such a shard is dropped only once members have been refreshed in its own region, or in two.
// Until then a recovery finds it, and merges it.
//
// The install can't wait for that instead. Only an install ends a joint view, so one dead far copy would block the shard for ever.

// refresher answers Refresh.
type refresher struct {
	*local
	puller *Puller

	waiting []refreshFor // in this era: those whom the next pull is for
	served  []refreshFor // and those whom the pull under way is for
}

type refreshFor struct {
	asker quorum.ServerID
	id    uint64
}

func (rf *refresher) endEra() { rf.waiting, rf.served = nil, nil }

// consider ignores a request that this copy can't meet yet. A stand-in has its backfill first.
func (rf *refresher) consider(from quorum.ServerID, m *Refresh) {
	request := refreshFor{from, m.ID}
	able := rf.Serves() && rf.Complete() && rf.record.View.Current.Has(rf.self)
	if able && !slices.Contains(rf.served, request) {
		rf.waiting = append(slices.DeleteFunc(rf.waiting, func(w refreshFor) bool { return w.asker == from }), request)
		rf.pull()
	}
}

// pull begins after the requests that it answers, or it could miss a write that they are about.
func (rf *refresher) pull() {
	if rf.served != nil || rf.waiting == nil {
		return
	}
	rf.served, rf.waiting = rf.waiting, nil
	current := rf.record.View.Current
	answer := func(ok bool) {
		for _, request := range rf.served {
			if ok {
				rf.host.Tell(request.asker, &Refreshed{ID: request.id})
			}
		}
		rf.served = nil
		rf.pull()
	}
	began := rf.era
	rf.puller.gather(&gather{
		paced: true, giveUp: true,
		enough: func(pulled quorum.Set) bool { return current.Majority(pulled.Has) }, // and so from a holder of each write
		done: func(ok bool) {
			if rf.era == began {
				rf.afterSync(func() { answer(ok) })
			}
		},
	})
}

// keptForItsRegion reports whether this removed copy may be all that keeps a write in a second region.
// A recovery has merged or overruled every earlier copy, so those owe nothing.
func (lv *leaver) keptForItsRegion() bool {
	rec, own := lv.record, lv.host.Peer(lv.self).Region
	if !lv.copy.SurvivesRegion() || Overrules(rec.View, max(rec.Since, rec.LastMember)) {
		return false
	}
	beside := func(id quorum.ServerID) bool { return lv.host.Peer(id).Region == own }
	return !slices.ContainsFunc(lv.refreshed, beside) && !lv.copy.InTwoRegions(lv.refreshed.Has)
}

// askForRefresh is repeated with the leaver's other question.
func (lv *leaver) askForRefresh() {
	if lv.keptForItsRegion() {
		lv.tellAll(slices.DeleteFunc(slices.Clone(lv.record.View.Current.Members), lv.refreshed.Has), &Refresh{})
	}
}

func (lv *leaver) countRefreshed(from quorum.ServerID, m *Refreshed) {
	if m.ID != 0 || lv.role != roleRemoved || !lv.keptForItsRegion() {
		return
	}
	if lv.refreshed.Add(from); !lv.keptForItsRegion() && !lv.finalLog.isSyncing() {
		lv.tell(from, &CheckView{}) // or the copy would wait for the next round of questions
	}
}

// givesUpSecondRegion reports whether a shard that survives a region might come to lie in one, if these were its members.
// No plan wants that, but one that is made on outdated gossip can ask for it. Writes would stop, and
// if the leaver were the one server that could be the far copy again, it would keep its old copy for ever instead.
func (l *local) givesUpSecondRegion(members []quorum.ServerID) bool {
	if l.host.Space().Survive != space.Region {
		return false
	}
	only := ""
	for _, id := range members {
		in := l.host.Peer(id).Region
		if region.Differ(only, in) {
			return false
		}
		only = cmp.Or(only, in)
	}
	return slices.ContainsFunc(l.record.View.Current.Members, func(id quorum.ServerID) bool {
		return !slices.Contains(members, id) && l.host.Peer(id).Region != only
	})
}
