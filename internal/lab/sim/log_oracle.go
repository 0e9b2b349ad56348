package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// logModel is what a log should be after some commit, by the steps of the calls that made the commits.
// The oracle requires that the records agree with it, and so does all that a reader is told.
type logModel struct {
	deletes int // tells one log from the next
	entries []modelEntry
	trimmed int64
	logs.Retention
}

type modelEntry struct {
	value   []byte
	writer  string
	ttl     time.Duration
	expires uint64
	gone    bool
}

func (e modelEntry) is(stored logs.Entry) bool {
	return bytes.Equal(stored.Value, e.value) && stored.Writer == e.writer && stored.Sum == api.Checksum(e.value)
}

// judgesLog is false from a recovery or a write-off on, which may have taken any of a log's commits.
func (o *place) judgesLog() bool { return !o.unjudged && len(o.earlier) == 0 }

func (o *place) logAfter(commits int) logModel {
	if commits == 0 {
		return logModel{}
	}
	return o.commits[commits-1].log
}

func (m logModel) last() int64 { return int64(len(m.entries)) }

// has reports whether the entries are the log's, from that number on.
func (m logModel) has(first int64, entries []api.LogEntry) bool {
	for i, e := range entries {
		if e.Number != first+int64(i) || e.Number > m.last() || !m.entries[e.Number-1].is(e.Entry) {
			return false
		}
	}
	return true
}

// lacks reports whether the entries between two numbers are all gone.
func (m logModel) lacks(after, next int64) bool {
	return next <= m.last()+1 && !slices.ContainsFunc(m.entries[after:next-1], func(e modelEntry) bool { return !e.gone })
}

func withoutLogs(c update.Commit) update.Commit {
	return slices.DeleteFunc(slices.Clone(c), func(v update.Object) bool { return logs.IsRecord(v.Name) })
}

// extendLog is for the latest commit, once it has been explained.
func (w *world) extendLog(o *place, c *chosenCommit) {
	m := o.logAfter(len(o.commits) - 1)
	m.entries = slices.Clone(m.entries)
	for i := 0; c.by != nil && i < len(c.by.steps); i++ {
		switch s := c.by.steps[i]; {
		case s.Action == update.Append:
			m.entries = append(m.entries, modelEntry{value: s.Value.Data, writer: s.Writer, ttl: m.TTL})
			c.numbers = append(c.numbers, m.last())
		case s.Action == update.Retain:
			m.Retention = logs.Retention{Keep: s.Keep, TTL: s.TTL}
		case s.Action == update.Trim:
			m.trimmed = max(m.trimmed, min(s.Delta, m.last()))
		case s.Action == update.DeleteLog && m.last() > 0:
			m = logModel{deletes: m.deletes + 1}
		case s.Action == update.DeleteLog:
			m.Retention = logs.Retention{}
		}
		if m.Keep > 0 {
			m.trimmed = max(m.trimmed, m.last()-m.Keep)
		}
	}
	if c.log = m; o.judgesLog() {
		w.checkRecords(o, c)
	}
}

func (o *place) head(s placeState) logs.Head {
	h, _ := logs.Decode(s.of(logs.HeadName(o.logName())).Value.Data)
	return h
}

// checkRecords also notes which entries are gone.
func (w *world) checkRecords(o *place, c *chosenCommit) {
	h, m := o.head(c.state), c.log
	if h.Number(h.Last) != m.last() || h.Retention != m.Retention {
		w.failf("the log of %q ends at %d and keeps %v, not %d and %v", o.prefix, h.Number(h.Last), h.Retention, m.last(), m.Retention)
	}
	overdue := func(expires uint64) bool { return expires != 0 && expires <= w.latestTime }
	for i := range m.entries {
		e, index := &m.entries[i], h.Base+uint64(i)+1
		v := c.state.of(logs.EntryName(o.logName(), index)).Value
		e.expires, e.gone = max(e.expires, v.Expires), v.Deleted || !h.Has(index)
		stored, _ := logs.DecodeEntry(v.Data)
		dated := stored.Time <= w.latestTime && (e.ttl == 0 && v.Expires == 0 || v.Expires == stored.Time+uint64(e.ttl.Microseconds()))
		if trimmed := int64(i) < m.trimmed; e.gone && !trimmed && !overdue(e.expires) || !e.gone && (trimmed || !e.is(stored) || !dated) {
			w.failf("entry %d of the log of %q is wrong at revision %d", i+1, o.prefix, c.Revision())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.state)) {
		v := c.state[name].Value
		if index, isEntry := logs.Index(name); isEntry && !v.Deleted && !overdue(v.Expires) && (index <= h.Swept || index > h.Last) {
			w.failf("an entry of the log of %q is stranded at revision %d", o.prefix, c.Revision())
		}
	}
	w.markIf(c.by == nil && h.Unswept() && logs.IsHead(c.Commit[len(c.Commit)-1].Name), "a sweep takes several commits")
}

func (w *world) unsweptLog() string {
	for _, o := range w.places {
		// A sweep that has lost its ballot goes on when the proposal is due to retire, which a wrong clock may have put far off.
		behind := func(p *process) bool {
			return w.chains[o.shard].installed.Has(p.id) && p.Time() < o.commits[len(o.commits)-1].Revision()
		}
		if o.judgesLog() && !o.stopped && o.head(o.stateAfter(len(o.commits))).Unswept() && !slices.ContainsFunc(w.running(), behind) {
			return fmt.Sprintf("the log of %q has not been swept", o.prefix)
		}
	}
	return ""
}

type logPosition struct {
	api.LogRange
	deletes int // of the log that the ID stands for
}

// checkLogRead requires an answer that is true of some state since the read began. It returns where the reader goes on.
func (w *world) checkLogRead(o *place, since int, at logPosition, page *api.LogPage, err error) logPosition {
	trimmed, isTrimmed := errors.AsType[*api.TrimmedError](err)
	for n := since; n <= len(o.commits); n++ {
		switch m := o.logAfter(n); {
		case at.ID != 0 && m.deletes != at.deletes:
			if errors.Is(err, api.ErrLogGone) {
				w.mark("a reader's log is deleted")
				return logPosition{LogRange: api.LogRange{After: oneOf[int64](w.dice, 0, api.Oldest)}}
			}
		case isTrimmed && at.After != api.Oldest && !at.FromEnd && trimmed.Next > at.After+1 && m.lacks(at.After, trimmed.Next):
			w.mark("a reader is behind the trim")
			return logPosition{LogRange: api.LogRange{After: oneOf(w.dice, trimmed.Next-1, api.Oldest)}}
		case err == nil && n == o.upTo(page.Cursor.Next) && page.Last == m.last() && m.has(page.First, page.Entries) && o.startsRight(n, at.LogRange, page):
			w.noteLogShown(o, n, page.Entries)
			w.markIf(at.FromEnd && page.First > 1, "a reader starts at the last entries")
			w.markIf(len(page.Entries) > 0, "a log is read")
			return logPosition{page.End(), m.deletes}
		}
	}
	w.failf("a reader of the log of %q at %+v is told %+v, %v", o.prefix, at, page, err)
	return at
}

// startsRight is for a page whose head is that after so many commits.
func (o *place) startsRight(commits int, at api.LogRange, page *api.LogPage) bool {
	m := o.logAfter(commits)
	if len(page.Entries) == 0 && page.First <= m.last() || len(page.Entries) > 0 && (m.entries[page.First-1].gone || page.ID == 0) {
		return false
	}
	now := o.logAfter(len(o.commits))
	if len(page.Entries) == 0 { // it says that there were none, so they must have gone by its own moment
		now = m
	}
	after := max(at.After, 0)
	if at.FromEnd {
		after = max(m.last()-at.After, 0)
	}
	return page.First == after+1 || (at.FromEnd || at.After == api.Oldest) && page.First > after && (now.deletes != m.deletes || now.lacks(after, page.First))
}

// checkLogFeed requires the very state that the cursor names, and every entry since the state before.
func (w *world) checkLogFeed(o *place, from, to api.LogState, entries []api.LogEntry) {
	if to.Cursor == (api.Cursor{}) {
		return
	}
	before, m := o.logAfter(o.upTo(from.Cursor.Next)), o.logAfter(o.upTo(to.Cursor.Next))
	had := before.last()
	if from.Cursor == (api.Cursor{}) {
		had = m.last()
	} else if before.deletes != m.deletes {
		had = 0
	}
	givesID := from.Number(from.Last) > 0 // no reader is told that of a log with no entry, and the model doesn't count its delete
	if to.Number(to.Last) != m.last() || had+int64(len(entries)) != m.last() || !m.has(had+1, entries) || givesID && (from.ID() == to.ID()) != (before.deletes == m.deletes) {
		w.failf("a feed of the log of %q goes from %+v to %+v with %v", o.prefix, from, to, entries)
	}
	w.noteLogShown(o, o.upTo(to.Cursor.Next), entries)
	w.markIf(len(entries) > 0, "a log's feed is sent entries")
}

// noteLogShown holds a reader's entries to the rule for all that is shown: the loss of a region must not undo them.
func (w *world) noteLogShown(o *place, commits int, entries []api.LogEntry) {
	base := o.head(o.stateAfter(commits)).Base
	for _, e := range entries {
		w.notePlaceShown(o, logs.EntryName(o.logName(), base+uint64(e.Number)), commits)
	}
}

// hasTotals checks a receipt, in which the numbers of a commit's appends follow its other totals.
func (o *place) hasTotals(index int, others, told []int64) bool {
	want := append(others, o.commits[index].numbers...)
	if !o.judgesLog() && len(want) == len(told) {
		return slices.Equal(others, told[:len(others)])
	}
	return slices.Equal(want, told)
}
