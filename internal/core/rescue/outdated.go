package rescue

import (
	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// The target of a merge may be the older of the two copies. Before it takes a page in, it gives up those of its own versions
// in that range which the gate would have refused, had they come second. So the order of the merges doesn't matter.

// isOutdatedBy reports whether this copy may have versions that the page's source knows to have been deleted. A member's copy
// can only if its disk has gone back. It could never have caught up, so to drop them takes no vote away.
func (s *Shard) isOutdatedBy(page *reconfig.Page) bool {
	own, whole := s.shard.Record(), page.Horizon
	if s.shard.Orphaned() {
		return predates(s.shard.AsOf(), own.Horizon, whole) && plant.Bug != "an old orphan keeps deleted objects"
	}
	return whole.Fence != 0 && (own.MissedDeletes || own.Horizon.Floor < whole.Collected && plant.Bug != "an heir's low floor goes unnoticed")
}

// makeWay reports false if some version has to stay for now, because it is in use or must be saved first.
// The page is then taken in later, or asked for again.
func (s *Shard) makeWay(j *merge, page *reconfig.Page) bool {
	switch recoveries := s.compareRecoveries(page); {
	case j.keepsPromises() || recoveries < 0:
		return true
	case recoveries > 0 && !s.dropGivenUp(j, page):
		return false
	}
	return s.dropOvertaken(j, page) && (!s.isOutdatedBy(page) || s.dropCollected(j, page)) && s.dropInDoubt(j, page)
}

// drop reports false if the version is in use.
func (s *Shard) drop(j *merge, e register.Entry) bool {
	invariant.Check(!j.keepsPromises(), "a copy that goes on voting gives up no version")
	if !s.shard.Copy().Forget(e) {
		return false
	}
	s.host.Remove(e.Name)
	return true
}

// inRange calls f with this copy's entries in the page's range, some at a time, and stops if that reports false.
func (s *Shard) inRange(j *merge, page *reconfig.Page, f func([]register.Entry) bool) bool {
	for after, more := j.after, true; more; {
		var entries []register.Entry
		entries, more = s.shard.Copy().Entries(after, s.host.Limits().FetchNames, func(register.Entry) bool { return true })
		for i, e := range entries {
			if after = e.Name; !reaches(page, e.Name) {
				entries, more = entries[:i], false
				break
			}
		}
		if !f(entries) {
			return false
		}
	}
	return true
}

// tagsIn has the tag of each name in the page, with or without its value.
func tagsIn(page *reconfig.Page) map[string]register.Tag {
	tags := map[string]register.Tag{}
	for _, o := range page.Objects {
		tags[o.Name] = o.Version.Tag
	}
	for _, e := range page.Unread {
		tags[e.Name] = e.Tag
	}
	return tags
}

// dropGivenUp is for a source that has been through a later recovery. It saves and drops every earlier version that the source lacks.
func (s *Shard) dropGivenUp(j *merge, page *reconfig.Page) bool {
	theirs, readable := tagsIn(page), tagsIn(&reconfig.Page{Objects: page.Objects})
	return s.inRange(j, page, func(entries []register.Entry) bool {
		for _, e := range entries {
			switch {
			case theirs[e.Name] == e.Tag || reconfig.IsSaved(e.Name, e.Tag) || reconfig.IsFallbackMarker(e.Name):
				continue
			case madeSince(page.Horizon, s.shard.AsOf(), s.shard.Record().Horizon, e.Name, e.Tag):
				continue
			case e.Deleted || e.Damaged:
			case hasCommits(e.Name, e.Tag):
				s.dropOwnProposal(j, e, page)
				return false
			case !register.Reserved(e.Name) && !replaces(readable[e.Name], e.Tag):
				s.shard.Saved.KeepUnread(e.Name)
			}
			if fillsGaps(s.shard.AsOf(), s.shard.Record().Horizon, page.Horizon) {
				s.shard.Saved.MarkFallback(e.Name, e.Tag)
			}
			if !s.drop(j, e) {
				return false
			}
		}
		return true
	})
}

// dropOwnProposal saves the commits in a place's proposal, drops that, and takes the page up again.
func (s *Shard) dropOwnProposal(j *merge, e register.Entry, page *reconfig.Page) {
	page = clonePage(page)
	s.shard.Loader.LoadForSalvage([]string{e.Name}, func(versions []register.Version, _ []string) {
		if versions[0].Tag != e.Tag || s.awaiting(j.source.Server, page) != j {
			return
		}
		s.putAside(reconfig.Object{Name: e.Name, Version: versions[0]}, fillsGaps(s.shard.AsOf(), s.shard.Record().Horizon, page.Horizon))
		if s.drop(j, e) {
			s.mergePage(j.source.Server, page)
		}
	})
}

// dropOvertaken saves and drops the writes in an older copy that the page's updates have overtaken.
func (s *Shard) dropOvertaken(j *merge, page *reconfig.Page) bool {
	if s.hasSeatOrConsent() {
		return true
	}
	theirs := tagsIn(page)
	for _, o := range page.Objects {
		own, b := s.shard.Copy().Entry(o.Name), s.ballotsOf(j, o.Name)
		flush := reconfig.FlushRecord(o.Name)
		if !s.overtaken(held{own.Tag, b.own}, s.shard.AsOf(), held{o.Version.Tag, b.source}, page.Horizon, theirs[flush].Max(s.shard.Copy().Entry(flush).Tag)) {
			continue
		}
		if !own.Deleted && !own.Damaged {
			if hasCommits(own.Name, own.Tag) {
				s.dropOwnProposal(j, own, page)
				return false
			}
			s.shard.Saved.KeepUnread(own.Name)
		}
		if !s.drop(j, own) {
			return false
		}
	}
	return true
}

// dropCollected drops the versions that the source knows to have been deleted.
func (s *Shard) dropCollected(j *merge, page *reconfig.Page) bool {
	theirs := tagsIn(page)
	return s.inRange(j, page, func(entries []register.Entry) bool {
		var unsaved []register.Entry
		for _, e := range entries {
			if _, listed := theirs[e.Name]; listed || e.Tag.Time >= page.Horizon.Collected || e.Name == piecedMarker.Name {
				continue
			}
			switch s.ofOrphan(j, e.Name).judge(page.Horizon, e.Name, e.Tag) {
			case live:
				continue
			case deleted:
				s.saveOwnLeftOut(e, register.Tag{})
			case inDoubt:
				if !e.Deleted && !e.Damaged && s.shard.Copy().Entry(s.inDoubtName(e.Name, e.Tag)).Tag.IsZero() {
					unsaved = append(unsaved, e)
					continue
				}
			}
			if !s.drop(j, e) {
				return false
			}
		}
		if len(unsaved) > 0 {
			s.saveOwnInDoubt(j, unsaved, page)
		}
		return len(unsaved) == 0
	})
}
