package register

import (
	"slices"
	"time"
)

// voteLog is what a copy remembers of recent writes, so that it can answer a retry's
// inquiry. The log is not on the disk, so that it adds no sync to a write. It outlives the
// process (see LogRecord), but not the machine. A copy may therefore forget, but it always
// knows what it may have forgotten.
//
// Invariant: the log has every vote that this server has cast for this copy, and every
// version that the copy has taken in, whose tag is a plain write's and is after forgotten.
type voteLog struct {
	entries    []logEntry // oldest first
	departures []departure
	forgotten  uint64
	recorded   uint64 // the latest forgotten that the host has been told of
	// seen is at least the time of every tag that this copy has voted for or taken in.
	// Once the copy is filled, that also holds for a majority of each earlier configuration.
	seen     uint64
	trimming bool // a timer is set
	restored bool // from the process before, so it covers what is on the disk
}

// LogEntry is a vote, or a sighting of a stored version.
type LogEntry struct {
	TagProposal      // or only its Tag, if Stored is set
	Stored      bool // a copy was given a version with this tag, so the tag is valid
}

type logEntry struct {
	LogEntry
	at time.Duration
}

// ForgotUntil tells a copy that was found on disk that its server's earlier
// processes may have voted for tags up to this time.
func (r *Replica) ForgotUntil(time uint64) {
	if time > r.log.recorded {
		r.log.recorded = time
		r.host.KeepLogRecord(LogRecord{Kind: LoggedForgotten, Time: time})
	}
	r.log.forget(time)
}

func (l *voteLog) forget(time uint64) {
	l.forgotten, l.seen = max(l.forgotten, time), max(l.seen, time)
}

// Seen is at least the time of every tag that this copy has voted for or taken in.
// A member that pulls from this copy must pass it to NoteSeen.
func (r *Replica) Seen() uint64 { return r.log.seen }

// NoteSeen raises Seen.
func (r *Replica) NoteSeen(time uint64) {
	if time > r.log.seen {
		r.log.seen = time
		r.host.KeepLogRecord(LogRecord{Kind: LoggedSeen, Time: time})
	}
}

// castVote logs a vote. It reports false, and casts none, if the proposal's attempt is cut off.
func (r *Replica) castVote(p TagProposal) bool {
	if r.cutOff(p.Until) {
		return false
	}
	r.appendToLog(LogEntry{TagProposal: p})
	return true
}

// cutOff reports whether this copy has promised not to vote for attempts with this Until.
func (r *Replica) cutOff(until uint64) bool { return until <= r.horizon.Cutoff }

// logStored logs a version that the copy has taken in. An old one is only noted as forgotten,
// unless this copy is accepting it: nobody else may be able to tell a retry that it is valid.
func (r *Replica) logStored(o *object, tag Tag) {
	accepting := func(a acceptance) bool { return a.tag == tag }
	switch {
	case Internal(o.name):
	case tag.RMW != 0:
		r.NoteSeen(tag.Time) // its base was read, and so is in a majority's logs already
	case tag.Time+uint64(RetryWindow.Microseconds()) < r.log.seen && !slices.ContainsFunc(o.accepting, accepting):
		r.ForgotUntil(tag.Time) // most likely one of many in a bulk copy
	default:
		r.appendToLog(LogEntry{TagProposal: TagProposal{Tag: tag}, Stored: true})
	}
}

func (r *Replica) appendToLog(e LogEntry) {
	r.host.KeepLogRecord(e.record())
	r.log.seen = max(r.log.seen, e.Tag.Time)
	if len(r.log.entries) == r.limits.VoteLog {
		r.dropOldestEntry()
	}
	r.log.entries = append(r.log.entries, logEntry{e, r.host.Now()})
	r.trimLogLater()
}

func (r *Replica) dropOldestEntry() {
	r.log.forget(r.log.entries[0].Tag.Time) // the host has its record still, or knows that it has not
	r.log.entries = r.log.entries[1:]
}

func (r *Replica) trimLogLater() {
	l := &r.log
	if l.trimming {
		return
	}
	l.trimming = true
	r.host.After(RetryWindow/4, func() {
		oldest := r.host.Now() - RetryWindow
		for len(l.entries) > 0 && l.entries[0].at <= oldest {
			r.dropOldestEntry()
		}
		for ; len(l.departures) > 0 && l.departures[0].at <= oldest; l.departures = l.departures[1:] {
			l.forget(l.departures[0].seen)
		}
		if l.trimming = false; len(l.entries)+len(l.departures) > 0 && !r.closed {
			r.trimLogLater()
		} else {
			l.entries, l.departures = nil, nil
		}
	})
}

// recall reports what the log has about one write.
func (l *voteLog) recall(a Attempt) *Report {
	report := &Report{Complete: l.forgotten < a.Born, Departed: l.departedSince(a.Born)}
	for i := range l.entries {
		switch e := &l.entries[i]; {
		case e.Tag.writeID() != a.ID:
		case e.Stored:
			report.Stored = higher(report.Stored, e.Tag)
		case e.supersedes(report.Voted):
			report.Voted = e.TagProposal
		}
	}
	return report
}
