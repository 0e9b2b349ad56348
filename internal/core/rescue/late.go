package rescue

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A server has one copy of a shard. One that has a seat, or may have been chosen for one, can't become an orphan: the
// other members may only be cut off. If a leaver finds no keeper, such a copy takes the leaver's in all the same. That is a late merge.
//
// Invariant: a late merge puts a version in its place only if the protocol could have brought it there anyway.
// Either this copy may pull from the source, or it would accept the version in a Store that the source sent long ago.
// The guards against a Store are durable, so neither server has a role that must outlast a restart.
//
// It takes no horizon and no tag alone, and drops nothing. A value that it must refuse is saved under
// "lost+found/", unless it is known to have been deleted. spec/successor.pml models this.
// A recovery then puts it in its place, and so too a delete (reconfig/deferred.go).

func (s *Shard) hasSeatOrConsent() bool {
	r := s.shard.Record()
	return r.Since != 0 && (r.View.Has(s.self) || r.Consent != nil)
}

// dateForLate is the source's part. A disk may be old, and have heard since of views that name it. Only a
// copy with a seat catches up, and an orphan may have been made from one that hadn't. So all others go by their last fence.
func (s *Shard) dateForLate(page *reconfig.Page) {
	r := s.shard.Record()
	page.Votes = r.Since != 0 && (!s.shard.Muted() || plant.Bug == "a late merge trusts a source's old disk") &&
		(!r.MissedDeletes || plant.Bug == "a stand-in takes a handoff from a copy that has missed deletes")
	if plant.Bug == "a late merge believes the views that a muted source has heard of" ||
		plant.Bug == "a late merge believes the views that a former member has heard of" && page.Votes {
		return
	}
	if !s.shard.Serves() {
		page.AsOf = min(page.AsOf, max(r.Since, r.Horizon.Fence+1))
	}
}

func (s *Shard) takeLate(j *merge, page *reconfig.Page, known register.Horizon) {
	own := s.shard.Copy()
	for _, o := range page.Objects {
		have := own.Entry(o.Name).Tag
		switch r := s.take(j, page, known, o); {
		case r == superseded || !have.Less(o.Version.Tag):
		case r == inPlace:
			s.host.Reached(reconfig.TookLate)
		case have.IsZero() && o.Version.Value.Deleted || s.fateOf(j, page, known, o.Name, o.Version.Tag) == deleted: // no keeper would place it either
		default:
			if !j.partial {
				s.host.Reached(reconfig.SavedLate)
			}
			j.partial = true
			s.deferToRecovery(j, page, o)
		}
	}
	lacks := func(e register.Entry) bool {
		have := own.Entry(e.Name)
		return e == reconfig.Hidden || have.Tag.Less(e.Tag) || have.Damaged && !e.Damaged
	}
	j.partial = j.partial || s.mayBeOld() || slices.ContainsFunc(page.Unread, lacks)
	j.pageID = 0
	s.endPage(j, &reconfig.Page{After: page.After, More: page.More})
}

// deferToRecovery leaves out what a recovery might not trust, and what could tear a place.
func (s *Shard) deferToRecovery(j *merge, page *reconfig.Page, o reconfig.Object) {
	tears := s.host.Space().Transactions && update.MayTear(o.Name)
	if j.source.Disk == 0 && s.compareRecoveries(page) == 0 && !register.Reserved(o.Name) && !tears {
		s.shard.Saved.Defer(o.Name, o.Version)
	}
}

// mayBeOld reports whether this copy may have forgotten a fence or a cutoff.
func (s *Shard) mayBeOld() bool { return s.shard.Muted() && !s.host.DiskProven() }

func (s *Shard) takesInPlace(j *merge, page *reconfig.Page, name string, tag register.Tag) bool {
	own, view := s.shard.Copy(), s.shard.View()
	switch {
	case j.source.Disk != 0 || own.Withholds(name) || name == piecedMarker.Name:
		return false
	case page.Votes && (view.Has(j.source.Server) || s.shard.StandsInFor() == j.source.Server || plant.Bug == "a late merge trusts a former member like a member"):
		return true
	}
	return (!s.mayBeOld() || plant.Bug == "a late merge trusts its old disk") && s.takesAsAStore(page, name, tag)
}
