package watch_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

// refusing counts requests, and ends them with an error while it has one.
type refusing struct {
	watch.Source
	err       atomic.Pointer[error]
	onlyReads bool // it answers every Index and Follow
	asked     atomic.Int64
}

func (r *refusing) refuses(fail func(error)) bool {
	err := r.err.Load()
	if r.asked.Add(1); err != nil {
		time.AfterFunc(10*time.Millisecond, func() { fail(*err) })
	}
	return err != nil
}

func (r *refusing) Do(req api.Request, done func(api.Result)) {
	if !r.refuses(func(err error) { done(api.Result{Err: err}) }) {
		r.Source.Do(req, done)
	}
}

func (r *refusing) Index(prefix, after string, known []api.Hint, timeout time.Duration, done func(api.Hints)) {
	if r.onlyReads || !r.refuses(func(err error) { done(api.Hints{Err: err}) }) {
		r.Source.Index(prefix, after, known, timeout, done)
	}
}

func (r *refusing) Follow(prefix string, cursor api.Cursor, timeout time.Duration, done func(api.Hints)) {
	if r.onlyReads || !r.refuses(func(err error) { done(api.Hints{Err: err}) }) {
		r.Source.Follow(prefix, cursor, timeout, done)
	}
}

// emptyLog is a log that has had no entry.
type emptyLog struct{ watch.Source }

func (emptyLog) Do(_ api.Request, done func(api.Result)) {
	at := api.Cursor{Log: 1}
	time.AfterFunc(trip, func() { done(api.Result{Receipt: &api.Receipt{Cursor: at, Log: &api.LogPage{First: 1, Cursor: at}}}) })
}

// A watcher reports whether it has had its first event, and why it has ended.
type watcher func() (served bool, err error)

func watchObject(t *testing.T, hub *watch.Hub) watcher {
	var last atomic.Pointer[api.Result]
	stop, _ := hub.Watch("{p}/a", 0, nil, last.Store)
	t.Cleanup(stop)
	return func() (bool, error) {
		if event := last.Load(); event != nil {
			return event.Err == nil, event.Err
		}
		return false, nil
	}
}

func watchPlace(t *testing.T, hub *watch.Hub) watcher {
	v := scene{t: t, hub: hub}.view()
	return func() (bool, error) { v.take(); return v.hasState, v.err }
}

func followLog(t *testing.T, hub *watch.Hub) watcher {
	f, _ := hub.Follow("l", api.LogRange{}, nil, func() {})
	t.Cleanup(f.Stop)
	served := false
	return func() (bool, error) {
		page, err := f.Next()
		served = served || page != nil
		return served, err
	}
}

// look has a watcher take what there is for a while, as its frontend would.
func (w watcher) look(d time.Duration) (served bool, err error) {
	for end := time.Now().Add(d); time.Now().Before(end) && err == nil; time.Sleep(10 * time.Millisecond) {
		served, err = w()
	}
	return served, err
}

func TestAnOverloadNeitherEndsAWatchNorHurriesIt(t *testing.T) {
	store := func() watch.Source {
		s := frontendtest.NewStore()
		s.Apply(api.Request{Op: api.Put, Name: "{p}/a", Value: []byte("1")})
		return s
	}
	for name, kind := range map[string]struct {
		source    func() watch.Source
		watch     func(*testing.T, *watch.Hub) watcher
		reads     int64 // the kinds that it makes
		onlyReads bool
	}{
		"an object":         {store, watchObject, 1, false},
		"a place":           {store, watchPlace, 2, false},
		"a place's objects": {store, watchPlace, 1, true},
		"a sequenced place": {func() watch.Source { return &backlogged{} }, watchPlace, 2, false},
		"a log":             {func() watch.Source { return emptyLog{} }, followLog, 2, false},
	} {
		for _, overload := range []error{api.ErrOverloaded, api.ErrCongested} {
			for _, calm := range []time.Duration{0, time.Second} {
				t.Run(fmt.Sprint(name, "/", overload, "/after ", calm), func(t *testing.T) {
					bubble.Test(t, func(t *testing.T) {
						t.Cleanup(func() { time.Sleep(10 * time.Second) })
						source, refusal := &refusing{Source: kind.source(), onlyReads: kind.onlyReads}, fmt.Errorf("%w: %w", api.ErrUnavailable, overload)
						if calm == 0 {
							source.err.Store(&refusal)
						}
						w := kind.watch(t, watch.NewHub(source))
						_, _ = w.look(calm)
						source.err.Store(&refusal)
						source.asked.Store(0)
						if _, err := w.look(30 * time.Second); err != nil {
							t.Fatalf("the overload ends the watch: %v", err)
						}
						if n := source.asked.Load(); n > 21*kind.reads { // a quiet object is read every 1.5 s
							t.Errorf("%d requests in 30 s of overload", n)
						}
						source.err.Store(nil)
						if served, err := w.look(5 * time.Second); !served || err != nil {
							t.Fatalf("after the overload, served is %v: %v", served, err)
						}
						if kind.onlyReads {
							return
						}
						source.err.Store(&api.ErrUnavailable)
						source.asked.Store(0)
						if _, err := w.look(4 * time.Second); err == nil || source.asked.Load() > 7*kind.reads {
							t.Errorf("a server that is cut off makes %d requests, and ends the watch with %v", source.asked.Load(), err)
						}
					})
				})
			}
		}
	}
}
