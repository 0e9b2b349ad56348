package watch

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
)

// growing is a log that gets an entry of 10 KB every 10 ms. Its revision is its length.
type growing struct {
	Source
	began time.Time
	mu    sync.Mutex
	asked map[api.Op]int
}

func (g *growing) Do(req api.Request, done func(api.Result)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.asked[req.Op]++
	time.AfterFunc(10*time.Millisecond, func() {
		last, value := uint64(time.Since(g.began)/(10*time.Millisecond)), make([]byte, 10<<10)
		s := api.LogState{Head: logs.Head{Last: last}, Cursor: api.Cursor{Log: 1, Next: last}}
		r := &api.Receipt{Cursor: s.Cursor, Objects: []api.Object{{Name: logs.HeadName("l"), Value: s.Encode(), Sum: api.Checksum(s.Encode())}}}
		switch req.Op {
		case api.Replay:
			for i := req.Range.Cursor.Next + 1; i <= last; i++ {
				record := logs.Entry{Value: value}.Encode()
				r.Objects = append(r.Objects, api.Object{Name: logs.EntryName("l", i), Value: record, Sum: api.Checksum(record)})
			}
		case api.ReadLog:
			var entries []api.LogEntry
			for n := req.Log.After + 1; n <= min(int64(last), req.Log.After+50); n++ {
				entries = append(entries, api.LogEntry{Number: n, Entry: logs.Entry{Value: value}})
			}
			r.Log = s.Page(req.Log.After, entries)
		}
		done(api.Result{Receipt: r})
	})
}

func TestFollowersShareAFeedAndAStalledOneHoldsLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &growing{began: time.Now(), asked: map[api.Op]int{}}
		hub, at := NewHub(g), map[*Follower]int64{}
		take := func(f *Follower) bool {
			page, err := f.Next()
			if err != nil || page != nil && page.First != at[f]+1 {
				t.Fatalf("after entry %d: %v", at[f], err)
			} else if page != nil {
				at[f] = page.End().After
			}
			return page != nil
		}
		var followers []*Follower
		for range 50 {
			f, err := hub.Follow("l", api.LogRange{}, nil, func() {})
			if err != nil {
				t.Fatal(err)
			}
			followers = append(followers, f)
		}
		run := func(ticks int, followers []*Follower) {
			for range ticks {
				time.Sleep(10 * time.Millisecond)
				synctest.Wait()
				for _, f := range followers {
					for take(f) {
					}
				}
			}
		}
		run(10, followers)
		run(1000, followers[1:])
		g.mu.Lock()
		if g.asked[api.ReadLog] != len(followers) || g.asked[api.Replay] > 1010 || at[followers[1]] != 1010 {
			t.Errorf("%d entries took these requests: %v", at[followers[1]], g.asked)
		}
		g.mu.Unlock()

		take(followers[0]) // which reads a page, and stalls again
		run(1000, followers[1:])
		if recent, pages := hub.recentBytes.Load(), hub.pageBytes.Load(); recent > 2*maxRecentBytes || pages != 0 {
			t.Errorf("a stalled follower holds %d and %d bytes", recent, pages)
		}
		if run(100, followers); at[followers[0]] != at[followers[1]] {
			t.Errorf("it has caught up to %d of %d", at[followers[0]], at[followers[1]])
		}
		for _, f := range followers {
			f.Stop()
		}
		run(10, nil)
		if len(hub.logs) > 0 || hub.recentBytes.Load()+hub.pageBytes.Load()+hub.logReads.Load() != 0 {
			t.Error("the hub still holds something")
		}
	})
}
