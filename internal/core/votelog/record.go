package votelog

import (
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A vote is counted before anything is synced, so the log can't be on the disk without slowing
// every write. But the usual restart is of a process and not of its machine, and memory outlives that.
// So a log tells its host of each change, and the host keeps the latest where the next process
// finds them. A machine that reboots takes longer than timing.RetryWindow, so little is lost with its memory.

// Record is one change to a log.
//
// Invariant: ForgotUntil(Time) makes up for the loss of a record, together with all that are older.
type Record struct {
	Kind      Kind
	Time      uint64
	Proposal  Proposal  // Voted, VotedUnchecked, Stored
	Departure Departure // Departed
}

// Kind says what a Record is. The numbers are part of a file's format.
type Kind uint8

const (
	Voted Kind = iota + 1
	Stored
	Forgotten
	Seen
	// Departed has the departure's seen in Time, or its forgotten once it is HandedOn.
	Departed
	// VotedUnchecked is followed by a Voted, once it is checked.
	VotedUnchecked
)

func (e Entry) record() Record {
	if e.Stored {
		return Record{Kind: Stored, Time: e.Tag.Time, Proposal: e.Proposal}
	}
	if e.Unchecked {
		return Record{Kind: VotedUnchecked, Time: e.Tag.Time, Proposal: e.Proposal}
	}
	return Record{Kind: Voted, Time: e.Tag.Time, Proposal: e.Proposal}
}

// Restore gives a copy that was found on disk the log of the process before. forgotten
// is the latest Time of the records that were not kept. It must come before FoundOnDisk.
func (l *Log) Restore(records []Record, forgotten uint64) {
	l.restored = true
	l.ForgotUntil(forgotten)
	unchecked := map[Proposal]bool{}
	for _, rec := range records {
		switch {
		case rec.Kind == Voted && unchecked[rec.Proposal]:
			delete(unchecked, rec.Proposal)
			l.Checked(rec.Proposal)
		case rec.Kind == VotedUnchecked:
			unchecked[rec.Proposal] = true
			l.Add(Entry{Proposal: rec.Proposal, Unchecked: true})
		case rec.Kind == Voted, rec.Kind == Stored:
			if plant.Bug != "a restart restores a vote log without its entries" {
				l.Add(Entry{Proposal: rec.Proposal, Stored: rec.Kind == Stored})
			}
		case rec.Kind == Seen:
			l.NoteSeen(rec.Time)
		case rec.Kind == Departed && rec.Departure.HandedOn:
			l.noteHandedOn(rec.Departure.ID, rec.Departure.Config, rec.Time)
		case rec.Kind == Departed:
			if plant.Bug != "a restart forgets who has left" {
				l.addDeparture(rec.Departure, rec.Time)
			}
		default:
			l.ForgotUntil(rec.Time)
		}
	}
}

// FoundOnDisk notes a version that an earlier process took in.
func (l *Log) FoundOnDisk(t tags.Tag) {
	if !l.restored {
		l.ForgotUntil(t.Time)
	}
}
