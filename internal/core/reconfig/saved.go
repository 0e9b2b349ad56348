package reconfig

import (
	"fmt"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A copy saves a version that it is about to lose as an object under "lost+found/", with the same tag. That is
// no write, so the tag may be below any other, and the object is on this copy alone until somebody pulls it.
//
// Invariants:
//   - A saved version's name has its tag in it. So it neither overwrites another, nor is hidden by the delete of another.
//   - A copy without a seat is dropped only after a quorum has each version that it has saved, or has
//     deleted it (rescue/saved.go). A handover doesn't see to that, since it pulls from a majority only.

// LostAndFoundFolder begins the name of each saved version.
const LostAndFoundFolder = "lost+found/"

// savedPage is how many names are looked at in one go.
const savedPage = 16

// VersionedName has the tag in it. A name that would be too long is cut, and ends in its hash.
func VersionedName(name string, tag register.Tag) string {
	const longest = 900
	if len(name) > longest {
		name = fmt.Sprintf("%s~%x", name[:longest], quorum.HashName(name))
	}
	return fmt.Sprintf("%s.%x", name, tag.Append(nil))
}

// IsSaved reports whether a version is one that a copy has saved, rather than one that a client has written.
func IsSaved(name string, tag register.Tag) bool {
	return strings.HasPrefix(name, LostAndFoundFolder) && strings.Contains(name, fmt.Sprintf(".%x.", tag.Append(nil)))
}

// SavedName is where to save a version. The same one may have been saved before, and then deleted, which takes the name.
func (s *Shard) SavedName(versioned string, tag register.Tag) string {
	name := s.host.LostAndFound(versioned)
	for again := 1; tag.Less(s.copy.Entry(name).Tag); again++ {
		name = s.host.LostAndFound(fmt.Sprintf("%s.%d", versioned, again))
	}
	return name
}

// SaveDisplaced saves a version that is older than a tag without a value.
func (s *Shard) SaveDisplaced(name string, v register.Version) {
	if !v.Tag.IsZero() && !v.Value.Damaged && !v.Value.Deleted && !register.Internal(name) {
		s.copy.Keep(s.SavedName(VersionedName(name, v.Tag), v.Tag), v)
	}
}

// saveUnread is SaveDisplaced for the named object's latest version, whose bytes stay where they are.
func (s *Shard) saveUnread(name string) {
	if tag := s.copy.Entry(name).Tag; !register.Internal(name) {
		s.SaveUnreadAs(s.SavedName(VersionedName(name, tag), tag), name)
	}
}

// SaveUnreadAs gives the named object's latest version a second name, without reading its value.
func (s *Shard) SaveUnreadAs(saved, name string) {
	e := s.copy.Entry(name)
	e.Name = saved
	s.copy.KeepUnread(e, func() { s.host.Alias(saved, name) })
}

// findSaved returns the name under which this copy has saved a version, if it has. Whoever loads that must check the tag.
func (s *Shard) findSaved(name string, tag register.Tag) string {
	prefix := LostAndFoundFolder + VersionedName(name, tag) + "."
	entries, _ := s.copy.Entries(prefix, savedPage, func(register.Entry) bool { return true })
	for _, e := range entries {
		if e.Tag == tag && strings.HasPrefix(e.Name, prefix) {
			return e.Name
		}
	}
	if len(name) > 1000 {
		name = fmt.Sprintf("%x", quorum.HashName(name))
	}
	return s.host.LostAndFound(name) // where earlier releases saved it
}

// NextSaved returns a saved version that may be on no member, if this server has a copy, and neither has nor seeks a seat.
func (s *Shard) NextSaved() (register.Entry, bool) {
	c := s.copy
	if s.is(roleNone, roleWarming, roleCandidate) || s.record.View.Has(s.self) {
		return register.Entry{}, false
	}
	for more := true; more; {
		var entries []register.Entry
		entries, more = c.Entries(max(c.handedOn, LostAndFoundFolder), savedPage, func(register.Entry) bool { return true })
		for _, e := range entries {
			if !strings.HasPrefix(e.Name, LostAndFoundFolder) {
				return register.Entry{}, false
			}
			if IsSaved(e.Name, e.Tag) && !e.Damaged {
				return e, true
			}
			c.handedOn = e.Name
		}
	}
	return register.Entry{}, false
}

// IsNextSaved reports whether e is what NextSaved returns.
func (s *Shard) IsNextSaved(e register.Entry) bool {
	next, _ := s.NextSaved()
	return next == e
}

// OwesSaved reports whether the copy must stay for the sake of a saved version.
func (s *Shard) OwesSaved() bool {
	_, owes := s.NextSaved()
	return owes
}

// HandedOn says that a quorum has the value that NextSaved has named, or has deleted it.
func (s *Shard) HandedOn(e register.Entry) {
	if s.IsNextSaved(e) {
		s.copy.handedOn = e.Name
	}
}
