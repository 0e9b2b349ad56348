package api

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/logs"
)

// Limits on logs.
const (
	MaxLogName = 960  // which leaves room for the names of its records
	MaxLogPage = 1000 // entries
)

// Oldest, as a LogRange's After, starts at the oldest entry that is kept.
const Oldest = -1

// These end the reading of a log. They match ErrInvalid too.
var (
	ErrTrimmed error = refusal("trimmed") // the error is a *TrimmedError
	ErrLogGone error = refusal("the log that was being read has been deleted or restored, or its shard has been recovered since")
)

// TrimmedError says that the entry which was due has been trimmed, or has expired.
type TrimmedError struct {
	Next int64 // the first number after it that hasn't
}

func (e *TrimmedError) Error() string {
	return fmt.Sprintf("trimmed: the log goes on at entry %d, and those before it are gone", e.Next)
}
func (e *TrimmedError) Unwrap() error { return ErrTrimmed }

// A LogRange is where the reading of a log goes on.
type LogRange struct {
	After int64  // a number, or Oldest
	ID    uint64 // from the page before, or zero
	Limit int    // ReadLog: the most entries. Zero is MaxLogPage

	SkipGaps bool // pass over entries that have gone, in place of a TrimmedError
	FromEnd  bool // After is a count: start at the last so many entries, or at the oldest if fewer are kept
}

func (r LogRange) skips() bool { return r.SkipGaps || r.FromEnd || r.After == Oldest }

// A LogPage is a run of entries with no gap.
type LogPage struct {
	ID      uint64 // tells this log from any other of its name. It is zero while the reader is at none of its entries
	First   int64  // the number of the first of the Entries, or that it would have
	Last    int64  // of the log's newest entry, or zero if it has had none
	Entries []LogEntry
	logs.Retention
	Cursor Cursor // the moment of Last. It is not sent to clients
}

// LogEntry is one entry of a log.
type LogEntry struct {
	Number     int64
	logs.Entry // its Value is shared, and must not be changed
}

// LogEntryBytes is about what an entry takes in memory beside its value and its writer.
const LogEntryBytes = 64

// Bytes is about what the entry takes in memory.
func (e LogEntry) Bytes() int { return len(e.Value) + len(e.Writer) + LogEntryBytes }

// Bytes is that of all the entries. A nil page has none.
func (p *LogPage) Bytes() (n int) {
	if p != nil {
		for _, e := range p.Entries {
			n += e.Bytes()
		}
	}
	return n
}

// End is where the next page starts.
func (p *LogPage) End() LogRange {
	return LogRange{After: p.First - 1 + int64(len(p.Entries)), ID: p.ID}
}

// OnLog reports whether op is a Step on a log.
func (op Op) OnLog() bool { return op >= Append && op <= RestoreLog }

func validateLogName(qualified string) error {
	switch name := Plain(qualified); {
	case len(name) == 0 || len(name) > MaxLogName:
		return fmt.Errorf("%w: a log's name is 1 to %d bytes, not %d", ErrInvalid, MaxLogName, len(name))
	case !logs.ValidName(name):
		return fmt.Errorf("%w: a log's name can't have a zero byte, or a { that begins no {tag}", ErrInvalid)
	}
	return ValidateName(qualified)
}

func (r Request) validateLogRead() error {
	const mostAfter = 1<<63 - 2
	switch at := r.Log; {
	case at == nil || at.After < Oldest || at.After > mostAfter || at.Limit < 0:
		return fmt.Errorf("%w: a log is read after an entry's number, or 0, or -1 for the oldest that is kept, and with a limit that isn't negative", ErrInvalid)
	case at.FromEnd && (at.After < 0 || at.ID != 0):
		return fmt.Errorf("%w: to start at a log's last entries takes a count that isn't negative, and no id", ErrInvalid)
	}
	return validateLogName(r.Name)
}

func (s Step) validateOnLog() error {
	switch {
	case s.Request().Conditional() || s.KeepTTL || s.Entries != "" || s.Delta != 0:
		return fmt.Errorf("%w: a step on a log has no condition and no delta, and can't keep a time to live", ErrInvalid)
	case s.Op != Append && s.Op != RestoreLog && len(s.Value) > 0:
		return fmt.Errorf("%w: of the steps on a log, only an append has a value", ErrInvalid)
	case s.Op != Retain && s.Keep != 0, s.Op != Retain && s.Op != RestoreLog && s.TTL != 0, s.Op != RestoreLog && s.ExpiresBy != 0:
		return fmt.Errorf("%w: how much a log keeps belongs to the log, and only a retain sets it", ErrInvalid)
	case s.Keep < 0 || s.Through < 0:
		return fmt.Errorf("%w: a log's counts and numbers can't be negative", ErrInvalid)
	}
	return cmp.Or(validateLogName(s.Name), s.Request().Validate())
}

// AppendSteps adds an entry to a log. A Retention that isn't zero is first made the log's.
func AppendSteps(log string, value []byte, retention logs.Retention) []Step {
	steps := []Step{{Op: Append, Name: log, Value: value, Sum: Checksum(value)}}
	if retention != (logs.Retention{}) {
		steps = slices.Insert(steps, 0, Step{Op: Retain, Name: log, Keep: retention.Keep, TTL: retention.TTL})
	}
	return steps
}
