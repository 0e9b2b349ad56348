package reconfig

import (
	"fmt"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// A copy saves a version that it is about to lose as an object under "lost+found/", with the same tag. That is
// no write, so the tag may be below any other, and the object is on this copy alone until somebody pulls it.
//
// Invariants:
//   - A saved version's name has its tag in it. So it neither overwrites another, nor is hidden by the delete of another.
//   - A copy without a seat is dropped only after a quorum has each version that it has saved, or has
//     deleted it (rescue/saved.go). A handover doesn't see to that, since it pulls from a majority only.

// LostAndFoundFolder begins the name of each saved version.
const LostAndFoundFolder = space.LostAndFound

// savedPage is how many names are looked at in one go.
const savedPage = 16

// Saved keeps the versions that a copy has saved, and knows which of them must still be handed on.
type Saved struct {
	*local

	handedOn string // no saved version up to this name needs the copy
}

func (sv *Saved) endCopy() { sv.handedOn = "" }

// InDoubtFolder follows LostAndFoundFolder in the name of a value that a recovery has left in doubt.
// An object's own name that begins with it is saved with NotInDoubt in its place.
const InDoubtFolder, NotInDoubt = "in-doubt/", "in-doubt~/"

// VersionedName has the tag in it.
func VersionedName(name string, tag register.Tag) string {
	if rest, clashes := strings.CutPrefix(name, InDoubtFolder); clashes {
		name = NotInDoubt + rest
	}
	return fmt.Sprintf("%s.%x", shortened(name), tag.Append(nil))
}

// shortened cuts a name that leaves no room for a version, and ends it in its hash.
func shortened(name string) string {
	const longest = 900
	if len(name) > longest {
		return fmt.Sprintf("%s~%x", name[:longest], quorum.HashName(name))
	}
	return name
}

// OutsidePlace follows LostAndFoundFolder in a second name for a saved version. Its empty "{}" keeps it out of the place that it names.
func OutsidePlace(saved string) string {
	return "held/{}/" + shortened(strings.TrimPrefix(saved, LostAndFoundFolder))
}

// IsSaved reports whether a version is one that a copy has saved, rather than one that a client has written.
func IsSaved(name string, tag register.Tag) bool {
	return strings.HasPrefix(name, LostAndFoundFolder) && strings.Contains(name, fmt.Sprintf(".%x.", tag.Append(nil)))
}

// Name is where to save a version. The same one may have been saved before, and then deleted, which takes the name.
func (sv *Saved) Name(versioned string, tag register.Tag) string {
	name := sv.host.LostAndFound(versioned)
	for again := 1; tag.Less(sv.copy.Entry(name).Tag); again++ {
		name = sv.host.LostAndFound(fmt.Sprintf("%s.%d", versioned, again))
	}
	return name
}

// KeepAside saves a value that can't have its own name.
func (sv *Saved) KeepAside(name string, v register.Version) {
	if !v.Value.Deleted {
		sv.keepAs(VersionedName(name, v.Tag), name, v)
	}
}

// DisplacedName is VersionedName for a version that gives way to a tag without a value. It has
// a hash of that tag, so that nothing is put back which an earlier incident has left.
func DisplacedName(name string, tag, unreadable register.Tag) string {
	return fmt.Sprintf("%s.%d", VersionedName(name, tag), quorum.HashName(string(unreadable.Append(nil)))>>32)
}

// DeletedFolder follows LostAndFoundFolder in the name of a displaced delete. That is saved as an empty value, since a tombstone would be collected.
const DeletedFolder = "deleted/"

// KeepDisplaced saves a version that is older than a tag without a value. Another member may have missed a delete, so that is saved too.
func (sv *Saved) KeepDisplaced(name string, v register.Version, unreadable register.Tag) {
	if displaced := DisplacedName(name, v.Tag, unreadable); v.Value.Deleted {
		sv.keepAs(DeletedFolder+displaced, name, register.Version{Tag: v.Tag})
	} else {
		sv.keepAs(displaced, name, v)
	}
}

func (sv *Saved) keepAs(versioned, name string, v register.Version) {
	if !v.Tag.IsZero() && !v.Value.Damaged && !register.Internal(name) {
		sv.copy.Keep(sv.Name(versioned, v.Tag), v)
	}
}

// keepDisplacedUnread is KeepDisplaced for the named object's latest version, whose bytes stay where they are.
func (sv *Saved) keepDisplacedUnread(name string, unreadable register.Tag) {
	if tag := sv.copy.Entry(name).Tag; !register.Internal(name) {
		sv.KeepUnreadAs(sv.Name(DisplacedName(name, tag, unreadable), tag), name)
	}
}

// KeepUnread is KeepAside for the named object's latest version, whose bytes stay where they are.
func (sv *Saved) KeepUnread(name string) {
	if tag := sv.copy.Entry(name).Tag; !register.Internal(name) {
		sv.KeepUnreadAs(sv.Name(VersionedName(name, tag), tag), name)
	}
}

// KeepUnreadAs gives the named object's latest version a second name, without reading its value.
func (sv *Saved) KeepUnreadAs(saved, name string) {
	e := sv.copy.Entry(name)
	e.Name = saved
	sv.copy.KeepUnread(e, func() { sv.host.Alias(saved, name) })
}

// find returns the name under which this copy has saved a version, if it has. Whoever loads that must check the tag.
func (sv *Saved) find(name string, tag register.Tag) string {
	prefix := LostAndFoundFolder + VersionedName(name, tag) + "."
	entries, _ := sv.copy.Entries(prefix, savedPage, func(register.Entry) bool { return true })
	for _, e := range entries {
		if e.Tag == tag && strings.HasPrefix(e.Name, prefix) {
			return e.Name
		}
	}
	if len(name) > 1000 {
		name = fmt.Sprintf("%x", quorum.HashName(name))
	}
	return sv.host.LostAndFound(name) // where earlier releases saved it
}

// Next returns a saved version that may be on no member, if this server has a copy, and neither has nor seeks a seat.
func (sv *Saved) Next() (register.Entry, bool) {
	c := sv.copy
	if sv.is(roleNone, roleWarming, roleCandidate) || sv.record.View.Has(sv.self) {
		return register.Entry{}, false
	}
	for more := true; more; {
		var entries []register.Entry
		entries, more = c.Entries(max(sv.handedOn, LostAndFoundFolder), savedPage, func(register.Entry) bool { return true })
		for _, e := range entries {
			if !strings.HasPrefix(e.Name, LostAndFoundFolder) {
				return register.Entry{}, false
			}
			if IsSaved(e.Name, e.Tag) && !e.Damaged {
				return e, true
			}
			sv.handedOn = e.Name
		}
	}
	return register.Entry{}, false
}

// Upcoming returns what Next does, and the saved versions that follow it, up to so many in all.
func (sv *Saved) Upcoming(most int) []register.Entry {
	first, owes := sv.Next()
	if !owes {
		return nil
	}
	later, _ := sv.copy.Entries(first.Name, most-1, func(register.Entry) bool { return true })
	later = slices.DeleteFunc(later, func(e register.Entry) bool { return !IsSaved(e.Name, e.Tag) || e.Damaged })
	return slices.Insert(later, 0, first)
}

// Owed reports whether the copy must stay for the sake of a saved version.
func (sv *Saved) Owed() bool {
	_, owes := sv.Next()
	return owes
}

// HandedOn says that a quorum has the value that Next has named, or has deleted it.
func (sv *Saved) HandedOn(e register.Entry) {
	if next, _ := sv.Next(); next == e {
		sv.handedOn = e.Name
	}
}

// noteVersion looks again from the first name, if e is a saved version that has been passed.
func (sv *Saved) noteVersion(e register.Entry) {
	if e.Name <= sv.handedOn && IsSaved(e.Name, e.Tag) {
		sv.handedOn = ""
	}
}
