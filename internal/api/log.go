package api

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/space"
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
}

func (r LogRange) skips() bool { return r.SkipGaps || r.After == Oldest }

// A LogPage is a run of entries with no gap.
type LogPage struct {
	ID      uint64 // tells this log from any other of its name. It is zero while the reader is at none of its entries
	First   int64  // the number of the first of the Entries, or that it would have
	Last    int64  // of the log's newest entry, or zero if there is no log
	Entries []LogEntry
	Cursor  Cursor // the moment of Last. It is not sent to clients
}

// LogEntry is one entry of a log.
type LogEntry struct {
	Number int64
	Value  []byte // shared: must not be changed
	Sum    uint32
}

// LogEntryBytes is about what an entry takes in memory beside its value.
const LogEntryBytes = 64

// Bytes is about what the entry takes in memory.
func (e LogEntry) Bytes() int { return len(e.Value) + LogEntryBytes }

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
func (op Op) OnLog() bool { return op >= Append && op <= DeleteLog }

func validateLogName(qualified string) error {
	switch name := Plain(qualified); {
	case len(name) == 0 || len(name) > MaxLogName:
		return fmt.Errorf("%w: a log's name is 1 to %d bytes, not %d", ErrInvalid, MaxLogName, len(name))
	case strings.Contains(name, "\x00"):
		return fmt.Errorf("%w: a log's name can't have a zero byte", ErrInvalid)
	}
	return nil
}

func (r Request) validateLogRead() error {
	const mostAfter = 1<<63 - 2
	if r.Log == nil || r.Log.After < Oldest || r.Log.After > mostAfter || r.Log.Limit < 0 {
		return fmt.Errorf("%w: a log is read after an entry's number, or 0, or -1 for the oldest that is kept, and with a limit that isn't negative", ErrInvalid)
	}
	return validateLogName(r.Name)
}

func (s Step) validateOnLog() error {
	switch {
	case s.If != Always || s.KeepTTL || s.Entries != "" || s.Delta != 0:
		return fmt.Errorf("%w: a step on a log has no condition and no delta, and can't keep a time to live", ErrInvalid)
	case s.Op != Append && (len(s.Value) > 0 || s.TTL != 0 || s.Keep != 0):
		return fmt.Errorf("%w: of the steps on a log, only an append has a value, a time to live or a count to keep", ErrInvalid)
	case s.Keep < 0 || s.Through < 0:
		return fmt.Errorf("%w: a log's counts and numbers can't be negative", ErrInvalid)
	}
	return cmp.Or(validateLogName(s.Name), s.Request().Validate())
}

// isRestore reports whether a request with a plain name reads a log's record, or creates a well-formed one. Only an administrator may create one.
func (r Request) isRestore() bool {
	_, isEntry := logs.Index(r.Name)
	_, fits := logs.Decode(r.Value)
	return r.Op == Get && (isEntry || logs.IsHead(r.Name)) || r.Op == Put && r.If == IfAbsent && (isEntry || logs.IsHead(r.Name) && fits && r.TTL == 0)
}

// Within applies one of package logs' functions to a qualified name.
func Within(qualified string, name func(string) string) string {
	in, plain := space.Split(qualified)
	return space.Qualify(in, name(plain))
}

// ListLogs is list for the names of logs. A deleted log is listed until its entries have been swept.
func ListLogs(ctx context.Context, list func(ctx context.Context, prefix, cursor string, limit int) (Page, error), prefix, cursor string, limit int) (Page, error) {
	if Plain(prefix) != "" {
		if err := validateLogName(prefix); err != nil {
			return Page{}, err
		}
	}
	page, err := list(ctx, Within(prefix, logs.HeadName), cursor, limit)
	for i, name := range page.Names {
		page.Names[i] = Within(name, logs.Owner)
	}
	return page, err
}

// LogState is a log's head at one moment.
type LogState struct {
	logs.Head
	Cursor Cursor
}

// ID changes with each recovery and restore too, since those may lose entries, whose numbers are then given again.
func (s LogState) ID() uint64 {
	if !s.Exists() {
		return 0
	}
	const odd = 0x9e3779b97f4a7c15
	return max(s.Base+(s.Cursor.Log+s.Restored*odd)*odd, 1)
}

// Continues reports whether this is the log that a reader has been reading.
func (s LogState) Continues(r LogRange) bool {
	return r.ID == 0 || r.ID == s.ID() && r.After <= s.Number(s.Last)
}

// Page has entries of this log that follow a number.
func (s LogState) Page(after int64, entries []LogEntry) *LogPage {
	p := &LogPage{First: after + 1, Last: s.Number(s.Last), Entries: entries, Cursor: s.Cursor}
	if end := p.End().After; end > 0 && end <= p.Last {
		p.ID = s.ID()
	}
	return p
}

// A LogReader makes the reading of a log out of snapshots of its records.
type LogReader struct {
	Do   func(Request, func(Result)) // as Objects.Do
	Name string                      // qualified
	Left func() time.Duration        // is the timeout of each request
}

// State reads the head. It calls done as Do does, and so does Read.
func (l LogReader) State(done func(LogState, error)) {
	head := Within(l.Name, logs.HeadName)
	l.Do(Request{Op: Snapshot, Name: head, Steps: []Step{{Op: Get, Name: head}}, Timeout: l.Left()}, func(res Result) {
		var s LogState
		if res.Err == nil {
			s.Cursor = res.Receipt.Cursor
			for _, o := range res.Receipt.Objects {
				s.Head, _ = logs.Decode(o.Value)
			}
		}
		done(s, res.Err)
	})
}

// Replay waits a little for what follows a state. It gives the next state, and that log's entries since, perhaps with gaps. If the
// servers no longer know what has followed, the state's Cursor is zero.
func (l LogReader) Replay(s LogState, done func(LogState, []LogEntry, error)) {
	since := &Range{Prefix: Within(l.Name, logs.Prefix), Cursor: s.Cursor}
	l.Do(Request{Op: Replay, Name: l.Name, Range: since, Timeout: l.Left()}, func(res Result) {
		if res.Err != nil || res.Receipt.Reset {
			done(LogState{}, nil, res.Err)
			return
		}
		s.Cursor = res.Receipt.Cursor
		for _, o := range res.Receipt.Objects {
			if logs.IsHead(Plain(o.Name)) {
				s.Head, _ = logs.Decode(o.Value)
			}
		}
		done(s, s.entriesOf(res.Receipt.Objects), nil)
	})
}

func (s LogState) entriesOf(records []Object) (entries []LogEntry) {
	for _, o := range records {
		if index, isEntry := logs.Index(Plain(o.Name)); isEntry && !o.Deleted && index > s.Base && index <= s.Last {
			entries = append(entries, LogEntry{s.Number(index), o.Value, o.Sum})
		}
	}
	return entries
}

// Read answers a ReadLog. It reads the head, and then entries that the head has. Those never change, so one that is missing has gone since.
func (l LogReader) Read(r LogRange, done func(*LogPage, error)) {
	r.Limit = min(cmp.Or(r.Limit, MaxLogPage), MaxLogPage)
	reading := logReading{l, r, done}
	reading.withState(r, func(s LogState) {
		switch trimmed := s.Number(s.Trimmed); {
		case r.After == Oldest && s.Trimmed == s.Last:
			done(s.Page(trimmed, nil), nil)
		case r.After >= s.Number(s.Last):
			done(s.Page(r.After, nil), nil)
		default:
			reading.search(s, logs.EntryName(Plain(l.Name), s.Base+uint64(max(r.After, trimmed))))
		}
	})
}

type logReading struct {
	LogReader
	LogRange
	done func(*LogPage, error)
}

func (r logReading) withState(at LogRange, then func(LogState)) {
	r.State(func(s LogState, err error) {
		switch {
		case err != nil:
			r.done(nil, err)
		case !s.Continues(at):
			r.done(nil, ErrLogGone)
		default:
			then(s)
		}
	})
}

// search finds the first entries beyond a record. Whole pages may have only tombstones.
func (r logReading) search(s LogState, after string) {
	of := &Range{Prefix: Within(r.Name, logs.Prefix), After: after, Limit: r.Limit}
	r.Do(Request{Op: ReadPage, Name: r.Name, Range: of, Timeout: r.Left()}, func(res Result) {
		if res.Err != nil {
			r.done(nil, res.Err)
			return
		}
		switch found, more := s.entriesOf(res.Receipt.Objects), res.Receipt.After; {
		case res.Receipt.Cursor.Log != s.Cursor.Log:
			r.Read(r.LogRange, r.done)
		case len(found) > 0:
			r.end(s, found[0].Number, found)
		case more != "" && more < logs.EntryName(Plain(r.Name), s.Last):
			r.search(s, more)
		default:
			r.end(s, s.Number(s.Last)+1, nil)
		}
	})
}

func (r logReading) end(s LogState, first int64, found []LogEntry) {
	if !r.skips() && first != r.After+1 { // unless the log has just been deleted
		r.withState(LogRange{ID: s.ID()}, func(now LogState) { r.done(nil, &TrimmedError{max(first, now.Number(now.Trimmed)+1)}) })
		return
	}
	n := 0
	for n < min(len(found), r.Limit) && found[n].Number == first+int64(n) {
		n++
	}
	r.done(s.Page(first-1, found[:n]), nil)
}
