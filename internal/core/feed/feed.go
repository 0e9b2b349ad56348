// Package feed tells watchers which of one copy's objects are worth reading. What one copy
// reports is only a hint: it may lag, and may name a version that no read ever returns.
package feed

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// Feed is the changes of one copy. Its owner must call Synced for each.
type Feed struct {
	host    register.Host
	index   *register.Replica
	log     *changeLog // nil unless a prefix is being followed
	waiting map[string][]*waiter
}

type waiter struct{ changed func() }

// New returns a feed that nobody follows yet.
func New(host register.Host, index *register.Replica) *Feed {
	return &Feed{host: host, index: index, waiting: map[string][]*waiter{}}
}

// Await calls then once the copy holds a new version of the named object, or else after wait.
func (f *Feed) Await(name string, wait time.Duration, then func()) {
	w := &waiter{then}
	f.waiting[name] = append(f.waiting[name], w)
	f.host.After(wait, func() {
		if i := slices.Index(f.waiting[name], w); i >= 0 {
			if f.waiting[name] = slices.Delete(f.waiting[name], i, i+1); len(f.waiting[name]) == 0 {
				delete(f.waiting, name)
			}
			then()
		}
	})
}

// Awaited reports whether an Await of the named object is waiting.
func (f *Feed) Awaited(name string) bool { return len(f.waiting[name]) > 0 }

// Wake ends every Await of the named object.
func (f *Feed) Wake(name string) {
	waiting := f.waiting[name]
	delete(f.waiting, name)
	for _, w := range waiting {
		w.changed()
	}
}

// WakeAll ends every Await.
func (f *Feed) WakeAll() {
	for _, name := range slices.Sorted(maps.Keys(f.waiting)) {
		f.Wake(name)
	}
}

// Cursor is a position in one copy's change log. The zero Cursor is in no log.
type Cursor struct{ Log, Next uint64 }

// Changes answers Follow.
type Changes struct {
	Entries []register.Entry
	Cursor  Cursor
	// Reset says that the caller's cursor was not in this copy's log, so changes may have
	// been missed. Entries is then the first page of all that this copy has under the prefix.
	Reset bool
}

// changeLog has the versions that were synced lately. A copy keeps one only while it is followed.
type changeLog struct {
	id              uint64
	first           uint64 // the position of entries[0]
	entries         []register.Entry
	followers       []*follower
	beganAt, usedAt time.Duration
}

type follower struct {
	prefix string
	cursor Cursor
	done   func(Changes) // nil once it has been answered
}

// Follow reports the versions under prefix that this copy has synced since cursor. If there
// are none, it waits for one, for timing.Follow at most. done must not call back into the copy.
func (f *Feed) Follow(prefix string, cursor Cursor, deadline time.Duration, done func(Changes)) {
	if f.log == nil {
		boot, seq := f.host.Unique()
		f.log = &changeLog{id: boot + seq, beganAt: f.host.Now()}
		f.host.After(timing.ChangeLog, f.dropIdleChangeLog)
	}
	log := f.log
	log.usedAt = f.host.Now()
	changes := f.changesSince(prefix, cursor)
	if changes.Reset || len(changes.Entries) > 0 {
		done(changes)
		return
	}
	w := &follower{prefix, changes.Cursor, done}
	if len(log.followers) < f.host.Limits().Followers {
		log.followers = append(log.followers, w)
	}
	f.host.After(min(timing.Follow, (deadline-f.host.Now())/2), func() {
		if w.done != nil {
			log.followers = slices.DeleteFunc(log.followers, func(other *follower) bool { return other == w })
			w.done(f.changesSince(prefix, w.cursor))
		}
	})
}

// Followed reports whether a prefix has lately been followed at this copy, and that began at least so long ago.
func (f *Feed) Followed(ago time.Duration) bool {
	return f.log != nil && f.host.Now()-f.log.beganAt >= ago
}

func (f *Feed) changesSince(prefix string, cursor Cursor) Changes {
	log := f.log
	if log == nil {
		return Changes{Reset: true}
	}
	end := Cursor{log.id, log.first + uint64(len(log.entries))}
	if cursor.Log == log.id && log.first <= cursor.Next && cursor.Next <= end.Next {
		var entries []register.Entry
		room := f.host.Limits().EntryPageBytes
		for _, e := range log.entries[cursor.Next-log.first:] {
			if room <= 0 {
				break
			}
			if cursor.Next++; strings.HasPrefix(e.Name, prefix) {
				entries, room = append(entries, e), room-e.MessageBytes()
			}
		}
		return Changes{Entries: entries, Cursor: cursor}
	}
	entries, _ := f.index.Page(prefix, "", math.MaxInt)
	return Changes{Entries: entries, Cursor: end, Reset: true}
}

// Synced notes that the copy holds a new version, and answers those who were waiting for that.
func (f *Feed) Synced(e register.Entry) {
	f.Wake(e.Name)
	log := f.log
	if log == nil || register.Reserved(e.Name) {
		return
	}
	if half := (f.host.Limits().LoggedChanges + 1) / 2; len(log.entries) == f.host.Limits().LoggedChanges {
		log.entries = slices.Delete(log.entries, 0, half)
		log.first += uint64(half)
	}
	log.entries = append(log.entries, e)
	log.followers = slices.DeleteFunc(log.followers, func(w *follower) bool {
		if !strings.HasPrefix(e.Name, w.prefix) {
			return false
		}
		w.done(f.changesSince(w.prefix, w.cursor))
		w.done = nil
		return true
	})
}

func (f *Feed) dropIdleChangeLog() {
	if f.host.Now()-f.log.usedAt >= timing.ChangeLog {
		f.log = nil
		return
	}
	f.host.After(timing.ChangeLog, f.dropIdleChangeLog)
}
