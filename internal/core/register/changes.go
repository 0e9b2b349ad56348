package register

import (
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// This file tells the watchers of a prefix which objects are worth reading. What one
// copy lists is only a hint: it may lag, and may name a version that no read ever returns.

const (
	// FollowFor is how long Follow waits for a change.
	FollowFor = 500 * time.Millisecond

	changeLogLinger = 5 * time.Second // after the last Follow

	entryOverhead = 64 // bytes of a message that an entry takes beside its name
)

// Cursor is a position in one copy's change log. The zero Cursor is in no log.
type Cursor struct{ Log, Next uint64 }

// Changes answers Follow.
type Changes struct {
	Entries []Entry
	Cursor  Cursor
	// Reset says that the caller's cursor was not in this copy's log, so changes may have
	// been missed. Entries is then the first page of all that this copy has under the prefix.
	Reset bool
}

// changeLog has the versions that were synced lately. A copy keeps one only while it is followed.
type changeLog struct {
	id        uint64
	first     uint64 // the position of entries[0]
	entries   []Entry
	followers []*follower
	usedAt    time.Duration
}

type follower struct {
	prefix string
	cursor Cursor
	done   func(Changes) // nil once it has been answered
}

// Under lists the objects and tombstones whose names start with prefix, by name.
func (r *Replica) Under(prefix string) (entries []Entry) {
	if r.known.Len() > r.limits.UnsortedNames {
		for name := range r.sorted.Under(prefix, "") {
			if s := r.known.Get(name); !Internal(name) {
				entries = append(entries, Entry{Name: name, Tag: s.latest, Size: int(s.size)})
			}
		}
		return entries
	}
	for name, s := range r.known.All() {
		if len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix && !Internal(string(name)) {
			entries = append(entries, Entry{Name: string(name), Tag: s.latest, Size: int(s.size)})
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries
}

// Page returns as many of the entries as fit in a message, and at least one.
func (r *Replica) Page(entries []Entry) []Entry {
	bytes := 0
	for i, e := range entries {
		if bytes += len(e.Name) + entryOverhead; bytes > r.limits.EntryPageBytes && i > 0 {
			return entries[:i]
		}
	}
	return entries
}

// SumEntries is a digest of names and tags. It is zero if there are none.
func SumEntries(entries []Entry) (sum uint64) {
	for _, e := range entries {
		sum ^= fingerprint(quorum.HashName(e.Name), e.Tag)
	}
	return sum
}

// Follow reports the versions under prefix that this copy has synced since cursor. If there
// are none, it waits for one, for FollowFor at most. done must not call back into the copy.
func (r *Replica) Follow(prefix string, cursor Cursor, deadline time.Duration, done func(Changes)) {
	if r.changes == nil {
		boot, seq := r.host.Unique()
		r.changes = &changeLog{id: boot + seq}
		r.host.After(changeLogLinger, r.dropIdleChangeLog)
	}
	log := r.changes
	log.usedAt = r.host.Now()
	changes := r.changesSince(prefix, cursor)
	if changes.Reset || len(changes.Entries) > 0 {
		done(changes)
		return
	}
	f := &follower{prefix, changes.Cursor, done}
	if len(log.followers) < r.limits.Followers {
		log.followers = append(log.followers, f)
	}
	r.host.After(min(FollowFor, (deadline-r.host.Now())/2), func() {
		if f.done != nil {
			log.followers = slices.DeleteFunc(log.followers, func(other *follower) bool { return other == f })
			f.done(r.changesSince(prefix, f.cursor))
		}
	})
}

// Followed reports whether a prefix has lately been followed at this copy.
func (r *Replica) Followed() bool { return r.changes != nil }

func (r *Replica) changesSince(prefix string, cursor Cursor) Changes {
	log := r.changes
	if log == nil {
		return Changes{Reset: true}
	}
	end := Cursor{log.id, log.first + uint64(len(log.entries))}
	if cursor.Log == log.id && log.first <= cursor.Next && cursor.Next <= end.Next {
		var entries []Entry
		for _, e := range log.entries[cursor.Next-log.first:] {
			if strings.HasPrefix(e.Name, prefix) {
				entries = append(entries, e)
			}
		}
		if len(r.Page(entries)) == len(entries) {
			return Changes{Entries: entries, Cursor: end}
		}
	}
	return Changes{Entries: r.Page(r.Under(prefix)), Cursor: end, Reset: true}
}

// logChange notes that o.held has risen, and answers those who were waiting for that.
func (r *Replica) logChange(o *object) {
	log := r.changes
	if log == nil || Internal(o.name) {
		return
	}
	if half := (r.limits.LoggedChanges + 1) / 2; len(log.entries) == r.limits.LoggedChanges {
		log.entries = slices.Delete(log.entries, 0, half)
		log.first += uint64(half)
	}
	log.entries = append(log.entries, Entry{Name: o.name, Tag: o.held, Size: int(o.size)})
	log.followers = slices.DeleteFunc(log.followers, func(f *follower) bool {
		if !strings.HasPrefix(o.name, f.prefix) {
			return false
		}
		f.done(r.changesSince(f.prefix, f.cursor))
		f.done = nil
		return true
	})
}

func (r *Replica) dropIdleChangeLog() {
	if r.host.Now()-r.changes.usedAt >= changeLogLinger {
		r.changes = nil
		return
	}
	r.host.After(changeLogLinger, r.dropIdleChangeLog)
}
