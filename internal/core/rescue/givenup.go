package rescue

import (
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A recovery leaves out a copy that an earlier one gave up (staysOut). But drains may first bring such a copy and a later
// one to the same orphan. An update keeps the time of its base, so a put that was given up would win there by its tag.
//
// Invariant: if a recovery is known to lie between the two copies of a merge, the earlier one's values are saved under other
// names (leftout.go), whether it is the source or the orphan. Sequenced places are merged all the same, as their proof assumes.

// precedes reports whether a recovery is known to lie between two copies, given the UpTo of each.
func precedes(earlier, later uint64) bool {
	return earlier != 0 && later > earlier+quorum.RecoveryLeap/2
}

// asOf is the age that this copy reports. A later fence vouches for no place that an orphan has from before a recovery.
func (s *Shard) asOf() uint64 {
	if oldest := s.shard.Record().Orphan; oldest != 0 && reconfig.Overrules(s.shard.View(), oldest) && s.host.Space().Transactions {
		return oldest
	}
	return s.shard.AsOf()
}

// diskUpTo is the UpTo of this shard's copy on a set-aside disk, or zero if there is none.
func (s *Shard) diskUpTo(disk uint64) uint64 {
	for _, c := range s.setAside {
		if c.Disk == disk {
			return reconfig.Dated(s.shard.View(), c.Former, c.AsOf, c.UpTo)
		}
	}
	return 0
}

// givenUp reports whether a version in the page must stay out of this copy.
func (s *Shard) givenUp(page *reconfig.Page, name string, tag register.Tag) bool {
	return precedes(page.UpTo, s.shard.UpTo()) && !s.alwaysMerged(name, tag)
}

func (s *Shard) alwaysMerged(name string, tag register.Tag) bool {
	return name == piecedMarker.Name || reconfig.IsSaved(name, tag) || s.host.Space().Transactions && reconfig.InPlace(register.Entry{Name: name, Tag: tag})
}

// supersedes reports whether this copy is an orphan that must give way to the page's source. It gives way to no empty one.
func (s *Shard) supersedes(j *merge, page *reconfig.Page) bool {
	return s.shard.Orphaned() && precedes(s.shard.UpTo(), page.UpTo) && (j.after != "" || !isEmpty(page))
}

func isEmpty(page *reconfig.Page) bool { return len(page.Objects)+len(page.Unread) == 0 }

// dropGivenUp saves and drops the orphan's versions in the page's range that the page lacks.
// It reports false if one of them is in use.
func (s *Shard) dropGivenUp(j *merge, page *reconfig.Page) bool {
	s.shard.Salvage.DropFence()
	for _, earlier := range s.era().merges {
		if earlier.done {
			earlier.horizon.Fence = 0
		}
	}
	later := map[string]register.Tag{}
	for _, o := range page.Objects {
		later[o.Name] = o.Version.Tag
	}
	unread := map[string]register.Tag{}
	for _, e := range page.Unread {
		unread[e.Name] = e.Tag
	}
	for after, more := j.after, true; more; {
		var entries []register.Entry
		entries, more = s.shard.Copy().Entries(after, s.host.Limits().FetchNames, func(register.Entry) bool { return true })
		for _, e := range entries {
			if after = e.Name; !reaches(page, e.Name) {
				return true
			}
			if !later[e.Name].Less(e.Tag) || !unread[e.Name].Less(e.Tag) || s.alwaysMerged(e.Name, e.Tag) {
				continue
			}
			if s.saveOwnLeftOut(e, register.Tag{}); !s.shard.Copy().Forget(e) {
				return false
			}
			s.host.Remove(e.Name)
		}
	}
	return true
}

// noteUpTo is called before the page's versions are stored. An orphan that gives way counts as the earlier copy until none of that is left.
func (s *Shard) noteUpTo(page *reconfig.Page, supersedes bool) {
	switch own := s.shard.UpTo(); {
	case supersedes && !page.More:
		s.shard.Salvage.SetUpTo(page.UpTo)
	case supersedes || isEmpty(page):
	case s.shard.Copy().Names() == 0:
		s.shard.Salvage.Backdate(page.AsOf)
		s.shard.Salvage.SetUpTo(page.UpTo)
	default:
		s.shard.Salvage.SetUpTo(max(own, page.UpTo))
	}
}
