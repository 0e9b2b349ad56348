// Package votelog remembers what one member has voted for lately, so that a write can be retried.
//
// A plain write's tag is stored only after a quorum has voted for it. A retry asks every member
// for a Report on its write's votes, and learns from those Reports which tag to use (see
// register/inquiry.go).
//
// The log is not on the disk, so that it adds no sync to a write. It outlives the process
// (record.go), but not the machine, and it leaves the shard with its member (departure.go). So
// a member may forget, but it always knows what it may have forgotten.
package votelog

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// Host is the world as a log sees it.
type Host interface {
	// KeepLogRecord keeps a change to the log for this server's next process, if it can.
	KeepLogRecord(Record)
	Limits() *limits.Limits
	Now() time.Duration
	// Time is in microseconds, and with luck about the same on every server.
	Time() uint64
	After(d time.Duration, f func())
}

// Proposal asks a member to vote for giving a write a tag.
type Proposal struct {
	Tag   tags.Tag
	Until uint64 // of the attempt that proposes it; it serves as a ballot
	// Valid says that a completed query has shown Tag to be above every write that
	// finished before this one began. Otherwise Tag is a guess.
	Valid bool
}

// supersedes reports whether p was proposed after q, for the same write.
func (p Proposal) supersedes(q Proposal) bool {
	order := cmp.Or(cmp.Compare(p.Until, q.Until), p.Tag.Compare(q.Tag))
	return order > 0 || order == 0 && p.Valid
}

// Entry is a vote, or a sighting of a stored version.
type Entry struct {
	Proposal      // or only its Tag, if Stored is set
	Stored   bool // a copy was given a version with this tag, so the tag is valid
	// Unchecked marks a coordinator's own vote for a tag that it may have dated wrongly (register/dating.go).
	// Until the log is told that it is Checked, it counts as a vote that has been forgotten.
	Unchecked bool
}

// Log belongs to one copy of one shard.
//
// Invariant: the log has every vote that this server has cast for this copy, and every
// version that the copy has taken in, whose tag is a plain write's and is after forgotten.
type Log struct {
	host       Host
	entries    []datedEntry // oldest first
	departures []departure
	forgotten  uint64
	disowned   uint64 // like forgotten, except to Final; see ViewChanged
	recorded   uint64 // the latest forgotten that the host has been told of
	seen       uint64
	trimming   bool // a timer is set
	restored   bool // from the process before, so it covers what is on the disk
}

type datedEntry struct {
	Entry
	at time.Duration
}

// New returns an empty log.
func New(host Host) *Log { return &Log{host: host} }

// Add logs a vote or a sighting.
func (l *Log) Add(e Entry) {
	l.host.KeepLogRecord(e.record())
	l.seen = max(l.seen, e.Tag.Time)
	if len(l.entries) == l.host.Limits().VoteLog {
		l.dropOldest()
	}
	l.entries = append(l.entries, datedEntry{e, l.host.Now()})
	l.trimLater()
}

// Checked makes an ordinary vote of an Unchecked one.
func (l *Log) Checked(p Proposal) {
	for i, e := range slices.Backward(l.entries) {
		if e.Unchecked && e.Proposal == p {
			l.entries[i].Unchecked = false
			l.host.KeepLogRecord(l.entries[i].record())
			return
		}
	}
}

// Stale reports whether a tag is too old for any retry to ask about.
func (l *Log) Stale(t tags.Tag) bool {
	return t.Time+uint64(timing.RetryWindow.Microseconds()) < l.seen
}

// ForgotUntil notes that the log may lack tags up to this time.
func (l *Log) ForgotUntil(time uint64) {
	l.recordForgotten(time)
	l.forget(time)
}

func (l *Log) recordForgotten(time uint64) {
	if time > l.recorded {
		l.recorded = time
		l.host.KeepLogRecord(Record{Kind: Forgotten, Time: time})
	}
}

func (l *Log) forget(time uint64) { l.forgotten, l.seen = max(l.forgotten, time), max(l.seen, time) }

// Seen is at least the time of every tag that this copy has voted for or taken in. A member that pulls from this
// copy must pass it to NoteSeen. So once a copy is filled, Seen also covers a majority of each earlier configuration.
func (l *Log) Seen() uint64 { return l.seen }

// NoteSeen raises Seen.
func (l *Log) NoteSeen(time uint64) {
	if time > l.seen {
		l.seen = time
		l.host.KeepLogRecord(Record{Kind: Seen, Time: time})
	}
}

// Close empties the log of a copy that has been dropped.
func (l *Log) Close() { l.entries, l.departures = nil, nil }

func (l *Log) dropOldest() {
	l.forget(l.entries[0].Tag.Time) // the host has its record still, or knows that it has not
	l.entries = l.entries[1:]
}

func (l *Log) trimLater() {
	if l.trimming {
		return
	}
	l.trimming = true
	l.host.After(timing.RetryWindow/4, func() {
		oldest := l.host.Now() - timing.RetryWindow
		for len(l.entries) > 0 && l.entries[0].at <= oldest {
			l.dropOldest()
		}
		for ; len(l.departures) > 0 && l.departures[0].at <= oldest; l.departures = l.departures[1:] {
			l.forget(l.departures[0].seen)
		}
		if l.trimming = false; len(l.entries)+len(l.departures) > 0 {
			l.trimLater()
		} else {
			l.entries, l.departures = nil, nil
		}
	})
}
