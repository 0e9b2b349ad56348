package watch

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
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
	quiet bool // no replay brings anything
	mu    sync.Mutex
	asked map[api.Op]int
}

func (g *growing) Do(req api.Request, done func(api.Result)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.asked[req.Op]++; strings.HasPrefix(logs.Owner(req.Name), "dark") {
		time.AfterFunc(req.Timeout, func() { done(api.Result{Err: api.ErrUnavailable}) })
		return
	} else if g.quiet && req.Op == api.Replay {
		time.AfterFunc(time.Second, func() { done(api.Result{Receipt: &api.Receipt{Cursor: req.Range.Cursor}}) })
		return
	}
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
			for n := req.Log.After + 1; n <= min(int64(last), req.Log.After+int64(min(cmp.Or(req.Log.Limit, 50), 50))); n++ {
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
		if g.asked[api.ReadLog] != 1 || g.asked[api.Replay] > 1010 || at[followers[1]] != 1010 {
			t.Errorf("%d entries took these requests: %v", at[followers[1]], g.asked)
		}
		g.mu.Unlock()

		take(followers[0]) // which reads a page, and stalls again
		run(1000, followers[1:])
		if recent, pages := hub.recentBytes.Load(), hub.pages.size(); recent > 2*maxRecentBytes || pages != 0 {
			t.Errorf("a stalled follower holds %d and %d bytes", recent, pages)
		}
		if run(100, followers); at[followers[0]] != at[followers[1]] {
			t.Errorf("it has caught up to %d of %d", at[followers[0]], at[followers[1]])
		}
		for _, f := range followers {
			f.Stop()
		}
		run(10, nil)
		if len(hub.logs) > 0 || hub.recentBytes.Load()+hub.logReads.Load() != 0 || hub.pages.size() != 0 {
			t.Error("the hub still holds something")
		}
	})
}

func (p *pagePool) size() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bytes
}

// following plays a scene beside a log that already has 10,000 entries.
func following(t *testing.T, script func(g *growing, hub *Hub, follow func(log string, after int64) *Follower)) {
	synctest.Test(t, func(t *testing.T) {
		g := &growing{began: time.Now().Add(-100 * time.Second), quiet: true, asked: map[api.Op]int{}}
		hub := NewHub(g)
		t.Cleanup(func() {
			if time.Sleep(10 * time.Second); hub.pages.size() != 0 || hub.logReads.Load() != 0 {
				t.Error("the hub still holds something")
			}
		})
		script(g, hub, func(log string, after int64) *Follower {
			f, err := hub.Follow(log, api.LogRange{After: after}, nil, func() {})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(f.Stop)
			_, _ = f.Next()
			return f
		})
	})
}

func pageAfter(f *Follower, d time.Duration) *api.LogPage {
	time.Sleep(d)
	synctest.Wait()
	page, _ := f.Next()
	return page
}

func TestACrowdOfNewFollowersSharesReadsThatBeganAfterItCame(t *testing.T) {
	following(t, func(g *growing, hub *Hub, follow func(string, int64) *Follower) {
		first := follow("l", 0)
		var crowd []*Follower
		for range 1000 {
			crowd = append(crowd, follow("l", 0))
		}
		early := pageAfter(first, 10*time.Millisecond)
		for _, f := range crowd {
			if page, _ := f.Next(); page != nil {
				t.Fatal("a follower is given a read that began before it came")
			}
		}
		time.Sleep(10 * time.Millisecond)
		for _, f := range crowd {
			if page := pageAfter(f, 0); page == nil || page.First != 1 || page.Last <= early.Last {
				t.Fatalf("a follower is given %+v", page)
			}
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.asked[api.ReadLog] != 2 || hub.pages.size() > 2<<20 {
			t.Errorf("the crowd has made %d reads, and holds %d bytes", g.asked[api.ReadLog], hub.pages.size())
		}
	})
}

func TestFollowersOfLogsThatCannotBeReadHoldUpNoOther(t *testing.T) {
	following(t, func(_ *growing, hub *Hub, follow func(string, int64) *Follower) {
		for i := range 2000 {
			follow(fmt.Sprint("dark", i%100), int64(i))
		}
		if n := hub.logReads.Load(); n > maxLogReads+100 {
			t.Errorf("%d reads are under way", n)
		}
		if pageAfter(follow("l", 0), 10*time.Millisecond) == nil {
			t.Error("the follower of another log must wait")
		}
	})
}

func TestSlowFollowersHoldUpNoOtherAndLoseNothing(t *testing.T) {
	following(t, func(_ *growing, hub *Hub, follow func(string, int64) *Follower) {
		at := map[*Follower]int64{}
		for i := range int64(300) { // whose first pages come to 150 MB
			at[follow(fmt.Sprint("slow", i), i)] = i
		}
		for range 20 {
			time.Sleep(time.Second)
			if pageAfter(follow("l", 0), 10*time.Millisecond) == nil || hub.pages.size() > maxLogBytes {
				t.Fatalf("beside %d bytes of pages, the follower of another log must wait", hub.pages.size())
			}
			for range 2 { // the second time, those whose pages had been pushed out have read again
				for f, after := range at {
					page, err := f.Next()
					if err != nil || page != nil && (page.First != after+1 || page.Entries[0].Number != after+1) {
						t.Fatalf("after entry %d: %+v, %v", after, page, err)
					} else if page != nil {
						at[f] = page.End().After
					}
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
		for f, after := range at {
			if began, _ := strconv.ParseInt(strings.TrimPrefix(f.feed.name, "slow"), 10, 64); after < began+50 {
				t.Errorf("a slow follower has gone from entry %d only to %d", began, after)
			}
		}
	})
}
