package api

import (
	"bytes"
	"cmp"
	"encoding/binary"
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
func (l LogReader) Replay(s LogState, done func(LogState, []LogEntry, error)) { l.replay(s, 0, done) }

// replay goes no further than the Cursor whose Next is until, unless that is zero.
func (l LogReader) replay(s LogState, until uint64, done func(LogState, []LogEntry, error)) {
	since := &Range{Prefix: Within(l.Name, logs.Prefix), Cursor: s.Cursor, Until: until}
	l.ask(Request{Op: Replay, Range: since}, func(res Result) {
		if res.Err != nil || res.Receipt.Reset {
			done(LogState{}, nil, res.Err)
			return
		}
		if s.Cursor = res.Receipt.Cursor; until != 0 {
			s.Cursor.Next = min(s.Cursor.Next, until)
		}
		beyond := binary.BigEndian.AppendUint64(nil, until+1) // a version begins with its transaction's revision
		for _, o := range res.Receipt.Objects {
			if logs.IsHead(Plain(o.Name)) && (until == 0 || bytes.Compare(o.Version, beyond) < 0) {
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

// Read answers a ReadLog. It reads the head, and then entries that the head has. Those never change, so if the one that is due
// is there, the answer is that of the head's moment. If it has gone since, a reader that skips gaps gets the answer of the later moment.
func (l LogReader) Read(r LogRange, done func(*LogPage, error)) {
	r.Limit = min(cmp.Or(r.Limit, MaxLogPage), MaxLogPage)
	(&logReading{LogReader: l, LogRange: r, done: done}).start()
}

// maxChases bounds how often a reading finds that the log has moved on from where it looked.
const maxChases = 6

var errOutrun = fmt.Errorf("%w: the log changed faster than it could be read", ErrUnavailable)

type logReading struct {
	LogReader
	LogRange
	done   func(*LogPage, error)
	chases int
}

func (r *logReading) start() {
	r.withState(r.LogRange, func(s LogState) { r.search(s, "") })
}

// after is the number that the answer's entries should follow.
func (r *logReading) after(s LogState) int64 {
	after := r.After
	if r.FromEnd {
		after = s.Number(s.Last) - after
	}
	if r.skips() {
		after = max(after, s.Number(s.Trimmed))
	}
	return after
}

func (r *logReading) withState(at LogRange, then func(LogState)) {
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

// search finds the first entries that are due. None is left up to the record named searched.
func (r *logReading) search(s LogState, searched string) {
	after := r.after(s)
	if after >= s.Number(s.Last) {
		r.done(s.Page(after, nil), nil)
		return
	}
	of := &Range{Prefix: Within(r.Name, logs.Prefix), After: max(searched, logs.EntryName(Plain(r.Name), max(s.Base+uint64(after), s.Trimmed))), Limit: r.Limit}
	if r.chases > 0 { // the entries that will be due are some way on
		of.Limit = MaxLogPage
	}
	r.ask(Request{Op: ReadPage, Range: of}, func(res Result) {
		if res.Err != nil {
			r.done(nil, res.Err)
			return
		}
		page := res.Receipt
		found := s.entriesOf(page.Objects)
		switch missed := len(found) > 0 && found[0].Number > after+1 || len(found) == 0 && !r.goesOn(s, page); {
		case page.Cursor.Log != s.Cursor.Log:
			r.start()
		case missed && r.skips() && page.Cursor.Next > s.Cursor.Next && plant.Bug != "a log's page is judged by an earlier head":
			r.chase(s, page)
		default:
			r.take(s, page)
		}
	})
}

// goesOn reports whether the state has entries beyond a page. Whole pages may have only tombstones.
func (r *logReading) goesOn(s LogState, page *Receipt) bool {
	return page.After != "" && page.After < logs.EntryName(Plain(r.Name), s.Last)
}

// chase brings the head up to the moment of a page, by the transactions between the two.
func (r *logReading) chase(before LogState, page *Receipt) {
	if r.chases++; r.chases > maxChases {
		r.done(nil, errOutrun)
		return
	}
	var replayed func(LogState, []LogEntry, error)
	replayed = func(s LogState, _ []LogEntry, err error) {
		switch {
		case err != nil:
			r.done(nil, err)
		case s.Cursor == Cursor{} && r.chases > 1 && len(before.entriesOf(page.Objects)) > 0:
			r.take(before, page) // too much is written to be replayed. These are the page's oldest entries, and only Last is stale
		case s.Cursor == Cursor{}: // the place keeps its transactions from now on
			r.start()
		case s.Cursor.Next < page.Cursor.Next:
			r.replay(s, page.Cursor.Next, replayed)
		case !s.Continues(r.LogRange):
			r.done(nil, ErrLogGone)
		default:
			r.take(s, page)
		}
	}
	r.replay(before, page.Cursor.Next, replayed)
}

// take answers from a page, if that has any entry that is due, or shows that there is none.
func (r *logReading) take(s LogState, page *Receipt) {
	after := r.after(s)
	switch found := slices.DeleteFunc(s.entriesOf(page.Objects), func(e LogEntry) bool { return e.Number <= after }); {
	case len(found) > 0:
		r.end(s, found[0].Number, found)
	case r.goesOn(s, page):
		r.search(s, page.After)
	default:
		r.end(s, max(after, s.Number(s.Last))+1, nil)
	}
}

func (r *logReading) end(s LogState, first int64, found []LogEntry) {
	if !r.skips() && first != r.After+1 { // unless the log has just been deleted
		at := r.LogRange
		if plant.Bug == "a reader that has reached no entry is told that the log has gone" {
			at.ID = s.ID()
		}
		r.withState(at, func(now LogState) {
			if now.ID() != s.ID() { // the caller had nothing of that one
				r.search(now, "")
				return
			}
			r.done(nil, &TrimmedError{max(first, now.Number(now.Trimmed)+1)})
		})
		return
	}
	n := 0
	for n < min(len(found), r.Limit) && (found[n].Number == first+int64(n) || plant.Bug == "a reader passes over a gap") {
		n++
	}
	r.done(s.Page(first-1, found[:n]), nil)
}
