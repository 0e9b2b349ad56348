package watch

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/api/operation"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

const (
	// logPageBytes bounds what Next returns, unless one entry alone is larger.
	logPageBytes = 32 << 10
	// logBytesPerRead is the price of what a follower reads for itself.
	logBytesPerRead = 4 << 10
	// One log may have maxReadsOfLog such reads under way. Once all logs together have maxLogReads, each may have only one.
	maxReadsOfLog, maxLogReads = 16, 512
	// pageLife is how long the rest of a page is kept for a follower that takes none of it.
	pageLife = timing.WatchRead
)

// A Follower is a position in a log. It has no queue: it takes entries from its server's feed, and reads those that the feed doesn't have.
//
// Invariant: each page starts where the one before it ended, in the same log.
type Follower struct {
	feed *logFeed
	pass *auth.Pass
	wake func()

	// The feed's mutex guards these.
	at      api.LogRange
	err     error
	stopped bool
	resting bool // it will be woken in a moment

	reading bool       // or waiting for a read to end
	since   uint64     // the feed's reads up to this one began before it came, or before its own last read ended
	readAt  api.Cursor // the moment of its latest read; zero before the first
	behind  bool       // that read has shown entries beyond at
	limit   int        // on its next read's entries, if it has been too slow for a whole page

	page    *heldPage // of that read, until it has taken all
	taken   int       // of the page's entries
	takenAt time.Time
}

// logRead is a read for the followers at one position.
type logRead struct {
	number  uint64
	readers []*Follower
	late    []*Follower // can't use it, and will share the next
}

// Follow gives a log's entries from a position on. wake says that Next may have more. It must not block, or call the hub or the follower.
// Stop must be called, even after an error. The follower is charged to pass as a watch is.
func (h *Hub) Follow(name string, from api.LogRange, pass *auth.Pass, wake func()) (*Follower, error) {
	from.Limit = 0
	if err := (api.Request{Op: api.ReadLog, Name: name, Log: &from}).Validate(); err != nil {
		return nil, err
	}
	if err := pass.StartWatch(operation.Follow, name); err != nil {
		return nil, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	l := h.logs[name]
	if l == nil {
		if len(h.logs) >= maxLogs {
			pass.EndWatch()
			return nil, errFull
		}
		l = &logFeed{hub: h, name: name, followers: map[*Follower]struct{}{}, reads: map[api.LogRange]*logRead{}}
		h.logs[name] = l
		go l.run()
	}
	f := &Follower{feed: l, pass: pass, wake: wake, at: from, behind: true}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.followers[f], f.since = struct{}{}, l.begun
	wake()
	return f, nil
}

// Stop ends the follower. It isn't woken afterwards.
func (f *Follower) Stop() {
	f.feed.mu.Lock()
	defer f.feed.mu.Unlock()
	if f.end(errStopped); !f.stopped {
		f.stopped = true
		f.pass.EndWatch()
	}
}

func (f *Follower) end(why error) {
	f.err = why
	f.hold(nil)
	delete(f.feed.followers, f)
}

// Next returns the next page, or nil if there is none yet. Only the first may be empty, or one that skips a gap. An error ends the follower.
func (f *Follower) Next() (*api.LogPage, error) {
	f.feed.mu.Lock()
	page, read := f.next()
	err := f.err
	f.feed.mu.Unlock()
	if read != nil { // its callback may come at once
		read()
	}
	return page, err
}

func (f *Follower) next() (_ *api.LogPage, read func()) {
	if f.err != nil || f.reading || f.resting {
		return nil, nil
	}
	if f.page != nil {
		if page := f.page.Load(); page != nil {
			return f.takeFrom(*page), nil
		}
		f.limit = cmp.Or(f.taken, f.limit)
		f.hold(nil)
	}
	s := f.feed.state
	// A feed from before the follower's read may have a log that has been deleted since.
	newer := f.readAt != api.Cursor{} && (s.Cursor.Log > f.readAt.Log || s.Cursor.Log == f.readAt.Log && s.Cursor.Next > f.readAt.Next)
	if recent := f.feed.after(f.at.After); newer && !f.at.FromEnd && s.Continues(f.at) && len(recent) > 0 {
		return f.take(*s.Page(f.at.After, recent)), nil
	}
	if f.behind || newer && (!s.Continues(f.at) || f.at.After < s.Number(s.Last)) {
		return nil, f.read()
	}
	return nil, nil
}

// take returns the start of a page, and moves past that. It returns nil if the token doesn't allow it.
func (f *Follower) take(page api.LogPage) *api.LogPage {
	n, bytes := 0, 0
	for ; n < len(page.Entries) && bytes < logPageBytes; n++ {
		bytes += page.Entries[n].Bytes()
	}
	if err := f.pass.Deliver(f.feed.name, bytes); errors.Is(err, api.ErrInvalid) {
		f.end(err)
		return nil
	} else if err != nil {
		f.rest(timing.Tick)
		return nil
	}
	page.Entries = slices.Clone(page.Entries[:n])
	f.at.After, f.at.ID, f.at.FromEnd = page.End().After, page.ID, false
	f.behind = f.at.After < page.Last
	return &page
}

func (f *Follower) takeFrom(rest api.LogPage) *api.LogPage {
	rest.First, rest.Entries = rest.First+int64(f.taken), rest.Entries[f.taken:]
	taken := f.take(rest)
	if taken == nil {
		return nil
	}
	if f.taken, f.takenAt = f.taken+len(taken.Entries), time.Now(); len(taken.Entries) == len(rest.Entries) {
		f.limit = min(2*f.limit, api.MaxLogPage)
		f.hold(nil)
	}
	return taken
}

func (f *Follower) hold(page *heldPage) {
	if f.page != nil {
		f.feed.hub.pages.release(f.page)
	}
	f.page, f.taken, f.takenAt = page, 0, time.Now()
}

// later runs do under the mutex, unless the follower has ended by then.
func (f *Follower) later(d time.Duration, do func()) {
	time.AfterFunc(d, func() {
		f.feed.mu.Lock()
		defer f.feed.mu.Unlock()
		if f.err == nil {
			do()
		}
	})
}

func (f *Follower) rest(d time.Duration) {
	f.resting = true
	f.later(d, func() { f.resting = false; f.wake() })
}

// dropIfUntaken keeps a follower that has stalled from holding memory. It reads the page again when it goes on.
func (f *Follower) dropIfUntaken(page *heldPage) {
	if f.page != page {
		return
	}
	if left := pageLife - time.Since(f.takenAt); left > 0 {
		f.later(left, func() { f.dropIfUntaken(page) })
	} else {
		f.hold(nil)
	}
}

// read returns what starts a read, unless the follower must wait, or can share one. Until it has an ID, an earlier read could be of an earlier log.
func (f *Follower) read() (start func()) {
	l, h, at := f.feed, f.feed.hub, f.at
	if r := l.reads[at]; r != nil {
		if f.reading = true; r.number > f.since || f.readAt != (api.Cursor{}) && at.ID != 0 {
			r.readers = append(r.readers, f)
		} else {
			r.late = append(r.late, f)
		}
		return nil
	}
	if len(l.reads) >= maxReadsOfLog || len(l.reads) > 0 && h.logReads.Load() >= maxLogReads || !f.pass.MayRefreshPlace(true) {
		f.rest(timing.Tick)
		return nil
	}
	l.begun++
	r, asked := &logRead{number: l.begun, readers: []*Follower{f}}, at
	l.reads[at], f.reading, asked.Limit = r, true, f.limit
	h.logReads.Add(1)
	f.pass.CountPlacePages(1)
	return func() {
		h.source.Do(api.Request{Op: api.ReadLog, Name: l.name, Log: &asked, Timeout: timing.WatchRead}, func(res api.Result) {
			h.logReads.Add(-1)
			f.pass.CountPlacePages(-1)
			if f.pass.ChargePlace(pageReads); res.Err == nil {
				f.pass.ChargePlace(res.Receipt.Bytes() / logBytesPerRead)
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			delete(l.reads, at)
			readers := slices.DeleteFunc(r.readers, func(f *Follower) bool { return f.err != nil })
			var page *heldPage
			if res.Err == nil && len(readers) > 0 {
				page = h.pages.add(res.Receipt.Log, len(readers))
			}
			for _, reader := range readers {
				reader.hasRead(res, page)
			}
			for _, late := range r.late {
				if late.reading = false; late.err == nil {
					late.wake()
				}
			}
		})
	}
}

func (f *Follower) hasRead(res api.Result, page *heldPage) {
	if f.reading, f.since = false, f.feed.begun; isOverload(res.Err) {
		f.rest(overloadPause())
	} else if res.Err != nil {
		f.end(res.Err)
	} else {
		f.readAt, f.behind = res.Receipt.Log.Cursor, true
		f.hold(page)
		f.dropIfUntaken(page)
	}
	f.wake()
}
