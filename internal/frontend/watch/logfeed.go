package watch

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// Limits on the logs of a hub.
const (
	maxLogs        = 10_000
	maxRecentBytes = 1 << 20  // of one log's latest entries
	maxLogBytes    = 64 << 20 // of those of all logs, and again of the pages that followers have yet to take
)

// logFeed is the end of one log, for all of a server's followers. It reads the head once, and then replays the transactions that follow.
//
// It may lag, so it never judges. A follower that it can't serve reads the log itself, and learns there of a trim or a delete.
type logFeed struct {
	hub  *Hub
	name string

	mu        sync.Mutex // guards its followers too
	followers map[*Follower]struct{}
	reads     map[api.LogRange]*logRead // under way
	begun     uint64                    // counts those
	state     api.LogState
	recent    []api.LogEntry // with no gap, up to the last of the state
	bytes     int            // of recent
}

func (l *logFeed) run() {
	reader := api.LogReader{Do: l.hub.source.Do, Name: l.name, Left: func() time.Duration { return timing.WatchRead }}
	var at api.LogState
	var retries backoff
	answered := make(chan error, 1)
	took := func(s api.LogState, entries []api.LogEntry, err error) {
		if err == nil {
			at = s
			l.extend(s, entries)
		}
		answered <- err
	}
	for !l.hub.releaseLog(l) {
		asked := time.Now()
		if at.Cursor == (api.Cursor{}) {
			reader.State(func(s api.LogState, err error) { took(s, nil, err) })
		} else {
			reader.Replay(at, took)
		}
		err := <-answered
		if err == nil {
			retries.succeeded()
			time.Sleep(timing.Batch - time.Since(asked))
			continue
		}
		if errors.Is(err, api.ErrInvalid) {
			l.dismiss(err)
		} else if retries.failed(err, asked) {
			l.dismiss(fmt.Errorf("%w: the log can't be read from here: %v", api.ErrUnavailable, err))
		} else {
			time.Sleep(time.Until(retries.retryAt))
			continue
		}
		time.Sleep(timing.Tick)
	}
}

// extend takes in a later state, and the entries that led to it.
func (l *logFeed) extend(s api.LogState, entries []api.LogEntry) {
	if s.Cursor == (api.Cursor{}) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	before, needed := l.bytes, s.Number(s.Last)
	for f := range l.followers {
		if needed = min(needed, f.at.After); f.at.After < s.Number(s.Last) || !s.Continues(f.at) {
			f.wake()
		}
	}
	crowded := l.hub.recentBytes.Load() > maxLogBytes
	for len(l.recent) > 0 && (l.recent[0].Number <= needed || l.bytes > maxRecentBytes || crowded) {
		l.bytes -= l.recent[0].Bytes()
		l.recent[0], l.recent = api.LogEntry{}, l.recent[1:]
	}
	if len(l.recent) == 0 || s.ID() != l.state.ID() {
		l.forget()
	}
	for _, e := range entries {
		l.endAt(e.Number - 1)
		l.recent, l.bytes = append(l.recent, e), l.bytes+e.Bytes()
	}
	l.endAt(s.Number(s.Last))
	l.state = s
	l.hub.recentBytes.Add(int64(l.bytes - before))
}

// endAt forgets the recent entries, unless the last has that number.
func (l *logFeed) endAt(number int64) {
	if n := len(l.recent); n > 0 && l.recent[n-1].Number != number {
		l.forget()
	}
}

func (l *logFeed) forget() { l.recent, l.bytes = nil, 0 }

// after returns the recent entries that follow a number at once.
func (l *logFeed) after(number int64) []api.LogEntry {
	if len(l.recent) == 0 || number+1 < l.recent[0].Number {
		return nil
	}
	return l.recent[min(number+1-l.recent[0].Number, int64(len(l.recent))):]
}

func (l *logFeed) dismiss(why error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for f := range l.followers {
		f.end(why)
		f.wake()
	}
}

// releaseLog forgets l, unless it has followers.
func (h *Hub) releaseLog(l *logFeed) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.followers) > 0 {
		return false
	}
	h.recentBytes.Add(int64(-l.bytes))
	l.forget()
	delete(h.logs, l.name)
	return true
}
