package watch_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

// backlogged is a sequenced place whose shard is busy with other expiries, so that only a read deletes an overdue object.
type backlogged struct {
	watch.Source
	began     time.Time
	mu        sync.Mutex
	objects   map[string]api.Object
	deletes   []api.Object
	snapshots int
	inDoubt   bool   // about the time
	dropped   uint64 // so many of the deletes can no longer be replayed
}

func (b *backlogged) Index(_, _ string, _ []api.Hint, _ time.Duration, done func(api.Hints)) {
	done(api.Hints{Sequenced: true})
}

func (b *backlogged) Follow(_ string, _ api.Cursor, _ time.Duration, done func(api.Hints)) {
	done(api.Hints{Sequenced: true})
}

func (b *backlogged) Do(req api.Request, done func(api.Result)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := api.Receipt{Cursor: api.Cursor{Server: 1}} // which the router adds to every answer
	if !b.inDoubt {
		r.Time = 1 + uint64(time.Since(b.began).Microseconds())
	}
	switch req.Op {
	case api.ReadPage:
		r.Objects = slices.Collect(maps.Values(b.objects))
	case api.Replay:
		if r.Reset = req.Range.Cursor.Next < b.dropped; !r.Reset {
			r.Objects = b.deletes[req.Range.Cursor.Next:]
		}
	default:
		b.snapshots++
		for _, step := range req.Steps {
			if ttl := b.objects[step.Name].TTL; ttl != 0 && ttl <= time.Since(b.began) {
				b.remove(step.Name)
			}
		}
	}
	if !r.Reset {
		r.Cursor.Log, r.Cursor.Next = 1, uint64(len(b.deletes))
	}
	time.AfterFunc(trip, func() { done(api.Result{Receipt: &r}) })
}

func (b *backlogged) put(name string, ttl time.Duration) {
	b.objects["{p}/"+name] = api.Object{Name: "{p}/" + name, Version: api.Version{1}, Value: []byte("1"), TTL: ttl, Expires: uint64(ttl.Microseconds())}
}

func (b *backlogged) remove(name string) {
	delete(b.objects, name)
	b.deletes = append(b.deletes, api.Object{Name: name, Version: api.Version{2}, Deleted: true})
}

func (b *backlogged) view(t *testing.T) *viewer {
	t.Cleanup(func() { time.Sleep(5 * time.Second) })
	return scene{t: t, hub: watch.NewHub(b)}.view()
}

func TestASequencedPlaceIsReadAgainAfterAReset(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		place := &backlogged{objects: map[string]api.Object{}}
		place.put("door", 0)
		place.put("lock", 0)
		v := place.view(t)
		v.wantAfter(time.Second, "door:1 lock:1")
		place.mu.Lock()
		place.remove("{p}/lock")
		place.dropped++
		place.mu.Unlock()
		v.wantAfter(time.Second, "door:1")
	})
}

func TestWatchersOfASequencedPlaceDontWaitForOtherExpiries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		place := &backlogged{began: time.Now(), objects: map[string]api.Object{}}
		place.put("door", 0)
		place.put("lock", 6*time.Second)
		for i := range 5000 {
			place.put(fmt.Sprint(i), 2*time.Second)
		}
		v := place.view(t)
		time.Sleep(time.Second)
		if got := len(v.take()); got != 5002 {
			t.Fatalf("the state has %d objects", got)
		}
		time.Sleep(2 * time.Second)
		if got := len(v.take()); got != 2 {
			t.Fatalf("%d objects are left, a second after their time", got)
		}
		v.wantAfter(4*time.Second, "door:1")

		time.Sleep(time.Minute)
		place.mu.Lock()
		defer place.mu.Unlock()
		if most := 2 * 5000 / api.MaxTransactionNames; place.snapshots > most {
			t.Errorf("that took %d snapshots, and %d would do", place.snapshots, most)
		}
	})
}

func TestANewcomerIsShownNothingThatAReadWouldNotShow(t *testing.T) {
	for _, inDoubt := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(5 * time.Second) })
			place := &backlogged{began: time.Now(), objects: map[string]api.Object{}, inDoubt: inDoubt}
			place.put("door", 0)
			place.put("key", time.Hour)
			place.put("lock", time.Second)
			s := scene{t: t, hub: watch.NewHub(place)}
			first := s.view()
			first.wantAfter(time.Second+time.Millisecond, "door:1 key:1 lock:1")
			newcomer := s.view()
			for ; !newcomer.hasState && newcomer.err == nil; newcomer.take() {
				time.Sleep(time.Millisecond)
			}
			if !inDoubt {
				newcomer.wantAfter(0, "door:1 key:1")
			} else if !errors.Is(newcomer.err, api.ErrUnavailable) {
				t.Errorf("without the time, it was shown %v", newcomer.values)
			}
			first.wantAfter(time.Second, "door:1 key:1")
		})
	}
}

// endless is a sequenced place that always has another page.
type endless struct {
	backlogged
	pages atomic.Int64
}

func (e *endless) Do(_ api.Request, done func(api.Result)) {
	name := fmt.Sprint("{p}/", e.pages.Add(1))
	page := api.Receipt{Objects: []api.Object{{Name: name, Version: api.Version{1}}}, After: name, Cursor: api.Cursor{Log: 1}}
	time.AfterFunc(trip, func() { done(api.Result{Receipt: &page}) })
}

func TestALoadEndsWithItsLastWatcher(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		place := &endless{}
		v := scene{t: t, hub: watch.NewHub(place)}.view()
		time.Sleep(3 * trip / 2)
		v.watch.Stop()
		if time.Sleep(time.Hour); place.pages.Load() > 2 {
			t.Errorf("%d pages were read", place.pages.Load())
		}
	})
}
