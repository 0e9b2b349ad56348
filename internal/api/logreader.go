package api

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/plant"
)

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
	return r.ID == 0 || (r.ID == s.ID() || plant.Bug == "a reader goes on in the next log of that name") && r.After <= s.Number(s.Last)
}

// Page has entries of this log that follow a number.
func (s LogState) Page(after int64, entries []LogEntry) *LogPage {
	p := &LogPage{First: after + 1, Last: s.Number(s.Last), Entries: entries, Retention: s.Retention, Cursor: s.Cursor}
	if end := p.End().After; end > 0 && end <= p.Last {
		p.ID = s.ID()
	}
	return p
}

// A LogReader makes the reading of a log out of snapshots of its records.
type LogReader struct {
	Do    func(Request, func(Result)) // as Objects.Do
	Name  string                      // qualified
	Payer uint64                      // as in a Request
	Left  func() time.Duration        // is the timeout of each request
}

func (l LogReader) ask(req Request, done func(Result)) {
	if req.Name, req.Timeout, req.Payer, req.ofRecords = Within(l.Name, logs.HeadName), l.Left(), l.Payer, true; req.Timeout <= 0 {
		done(Result{Err: fmt.Errorf("%w: the log could not be read in time", ErrUnavailable)})
		return
	}
	l.Do(req, func(res Result) {
		if res.Err == nil && slices.ContainsFunc(res.Receipt.Objects, func(o Object) bool { return Checksum(o.Value) != o.Sum }) {
			res = Result{Err: fmt.Errorf("%w: a record of the log was damaged on its way here", ErrUnavailable)}
		}
		done(res)
	})
}

// State reads the head. It calls done as Do does, and so does Read.
func (l LogReader) State(done func(LogState, error)) {
	l.ask(Request{Op: Snapshot, Steps: []Step{{Op: Get, Name: Within(l.Name, logs.HeadName)}}}, func(res Result) {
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
	l.ask(Request{Op: Replay, Range: since}, func(res Result) {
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
			if e, ok := logs.DecodeEntry(o.Value); ok {
				entries = append(entries, LogEntry{s.Number(index), e})
			}
		}
	}
	return entries
}

// Read answers a ReadLog. It reads the head, and then entries that the head has. Those never change, so one that is missing has gone since.
func (l LogReader) Read(r LogRange, done func(*LogPage, error)) {
	r.Limit = min(cmp.Or(r.Limit, MaxLogPage), MaxLogPage)
	reading := logReading{l, r, done}
	reading.withState(r, func(s LogState) {
		after, trimmed, last := r.After, s.Number(s.Trimmed), s.Number(s.Last)
		if r.FromEnd {
			after = last - after
		}
		if r.skips() {
			after = max(after, trimmed)
		}
		if after >= last {
			done(s.Page(after, nil), nil)
		} else {
			reading.search(s, logs.EntryName(Plain(l.Name), s.Base+uint64(max(after, trimmed))))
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
	r.ask(Request{Op: ReadPage, Range: of}, func(res Result) {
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
	for n < min(len(found), r.Limit) && (found[n].Number == first+int64(n) || plant.Bug == "a reader passes over a gap") {
		n++
	}
	r.done(s.Page(first-1, found[:n]), nil)
}
