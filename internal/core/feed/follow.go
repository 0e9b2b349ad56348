package feed

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// Cursor is a position in one copy's change log. The zero Cursor is in no log.
type Cursor struct {
	Log, Next uint64
	// Follower is a random number of the caller's. A copy that returns it keeps the position itself. The
	// caller may then have several requests under way, so that a change needn't wait for one to arrive.
	Follower uint64
	// Server is where the log is. The caller's router fills it in, and doesn't send it.
	Server uint64
}

// Readable is a version that an atomic read could have returned. Its value may be overdue, and must not be changed.
type Readable struct {
	Name string
	register.Version
}

// Changes answers Follow.
type Changes struct {
	Entries  []register.Entry // hints
	Readable []Readable
	Cursor   Cursor
	// Reset says that the caller's cursor was not in this copy's log, so changes may have
	// been missed. Entries is then the first page of all that this copy has under the prefix.
	Reset bool
}

// changeLog has the latest changes under the prefixes that are followed. A copy keeps one only while there are any.
type changeLog struct {
	id              uint64
	first           uint64 // the position of entries[0]
	entries         []change
	bare            uint64 // the entries before this position have no values
	valueBytes      int
	followers       []*follower
	crowded         bool // some follower has found no room in that list
	beganAt, usedAt time.Duration
}

type change struct {
	register.Entry
	value *register.Value // nil for a hint
}

type follower struct {
	prefix   string
	cursor   Cursor
	requests []*func(Changes) // that are waiting, oldest first
	usedAt   time.Duration
}

func (l *changeLog) end() uint64 { return l.first + uint64(len(l.entries)) }

func (l *changeLog) covers(name string) bool {
	if l == nil || register.Reserved(name) {
		return false
	}
	return l.crowded || slices.ContainsFunc(l.followers, func(w *follower) bool { return strings.HasPrefix(name, w.prefix) })
}

// dropValue turns the oldest entry that may have a value into a hint.
func (l *changeLog) dropValue() {
	if c := &l.entries[l.bare-l.first]; c.value != nil {
		l.valueBytes, c.value = l.valueBytes-c.Size, nil
	}
	l.bare++
}

// Follow reports the changes under prefix since cursor. If there are none, it waits
// for one, for timing.Follow at most. done must not call back into the copy.
func (f *Feed) Follow(prefix string, cursor Cursor, deadline time.Duration, done func(Changes)) {
	if f.log == nil {
		boot, seq := f.host.Unique()
		f.log = &changeLog{id: boot + seq, beganAt: f.host.Now()}
		f.host.After(timing.ChangeLog, f.dropIdleFollowers)
	}
	w := f.followerOf(prefix, cursor)
	f.log.usedAt, w.usedAt = f.host.Now(), f.host.Now()
	if changes := f.advance(w); changes.Reset || len(changes.Entries)+len(changes.Readable) > 0 {
		done(changes)
		return
	}
	w.requests = append(w.requests, &done)
	f.host.After(min(timing.Follow, (deadline-f.host.Now())/2), func() {
		if i := slices.Index(w.requests, &done); i >= 0 {
			f.answer(w, i)
		}
	})
}

func (f *Feed) followerOf(prefix string, cursor Cursor) *follower {
	log := f.log
	if i := slices.IndexFunc(log.followers, func(w *follower) bool { return w.cursor.Follower == cursor.Follower && w.prefix == prefix }); i >= 0 {
		return log.followers[i]
	}
	if !log.crowded {
		cursor.Log = 0 // nothing has been logged for it
	}
	w := &follower{prefix: prefix, cursor: cursor}
	if len(log.followers) == f.host.Limits().Followers { // those who read a place once mustn't keep a watcher out
		log.followers = slices.DeleteFunc(log.followers, func(w *follower) bool { return len(w.requests) == 0 && f.host.Now()-w.usedAt > timing.Retry })
	}
	if len(log.followers) < f.host.Limits().Followers {
		log.followers = append(log.followers, w)
	} else {
		log.crowded, w.cursor.Follower = true, 0
	}
	return w
}

func (f *Feed) answer(w *follower, request int) {
	done := *w.requests[request]
	w.requests = slices.Delete(w.requests, request, request+1)
	done(f.advance(w))
}

// Followed reports whether a prefix has lately been followed at this copy, and that began at least so long ago.
func (f *Feed) Followed(ago time.Duration) bool {
	return f.log != nil && f.host.Now()-f.log.beganAt >= ago
}

// advance returns a follower's next changes, and moves its cursor beyond them.
func (f *Feed) advance(w *follower) (changes Changes) {
	log, cursor := f.log, &w.cursor
	if log == nil {
		return Changes{Reset: true}
	}
	if cursor.Log != log.id || cursor.Next < log.first || cursor.Next > log.end() {
		cursor.Log, cursor.Next = log.id, log.end()
		entries, _ := f.reg.Page(w.prefix, "", math.MaxInt)
		return Changes{Entries: entries, Cursor: *cursor, Reset: true}
	}
	for room := f.host.Limits().EntryPageBytes; room > 0 && cursor.Next < log.end(); cursor.Next++ {
		switch c := log.entries[cursor.Next-log.first]; {
		case !strings.HasPrefix(c.Name, w.prefix):
		case c.value == nil:
			changes.Entries, room = append(changes.Entries, c.Entry), room-c.MessageBytes()
		default:
			changes.Readable = append(changes.Readable, Readable{c.Name, register.Version{Tag: c.Tag, Value: *c.value}})
			room -= c.MessageBytes() + c.Size
		}
	}
	changes.Cursor = *cursor
	return changes
}

// append logs a change, and answers those who were waiting for it.
func (f *Feed) append(c change) {
	log, limits := f.log, f.host.Limits()
	if !log.covers(c.Name) {
		return
	}
	if half := (limits.LoggedChanges + 1) / 2; len(log.entries) == limits.LoggedChanges {
		for log.bare < log.first+uint64(half) {
			log.dropValue()
		}
		log.entries = slices.Delete(log.entries, 0, half)
		log.first += uint64(half)
	}
	if c.Size > limits.EntryPageBytes {
		c.value = nil
	} else if c.value != nil {
		log.valueBytes += c.Size
	}
	log.entries = append(log.entries, c)
	for _, w := range log.followers {
		if len(w.requests) > 0 && strings.HasPrefix(c.Name, w.prefix) {
			f.answer(w, 0)
		}
	}
	for log.valueBytes > limits.EntryPageBytes {
		log.dropValue()
	}
}

func (f *Feed) dropIdleFollowers() {
	now := f.host.Now()
	if now-f.log.usedAt >= timing.ChangeLog {
		f.log = nil
		return
	}
	f.log.followers = slices.DeleteFunc(f.log.followers, func(w *follower) bool { return now-w.usedAt >= timing.ChangeLog })
	f.host.After(timing.ChangeLog, f.dropIdleFollowers)
}
