package watch_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

// These tests run on synctest's clock, so their times are exact and cost nothing.

// distant is a store whose reads look at once and answer after a delay.
type distant struct {
	agreed bool // an index finds every version on a whole quorum
	*frontendtest.Store
	mu    sync.Mutex
	delay func(n int) time.Duration
	reads int
	down  bool
}

func (d *distant) Do(req api.Request, done func(api.Result)) {
	d.mu.Lock()
	d.reads++
	delay, down := d.delay(d.reads), d.down
	d.mu.Unlock()
	d.Store.Do(req, func(res api.Result) {
		if down {
			res = api.Result{Err: api.ErrUnavailable}
		}
		time.AfterFunc(delay, func() { done(res) })
	})
}

func (d *distant) put(value string) {
	d.Apply(api.Request{Op: api.Put, Name: "x", Value: []byte(value)})
}

func (d *distant) readsDuring(wait time.Duration) int {
	d.mu.Lock()
	before := d.reads
	d.mu.Unlock()
	time.Sleep(wait)
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.reads - before
}

type scene struct {
	*distant
	t   *testing.T
	hub *watch.Hub
}

func play(t *testing.T, delay func(n int) time.Duration, script func(scene)) {
	bubble.Test(t, func(t *testing.T) {
		store := &distant{Store: frontendtest.NewStore(), delay: delay}
		t.Cleanup(func() {
			if time.Sleep(5 * time.Second); store.readsDuring(5*time.Second) > 0 {
				t.Error("still reading with no watchers")
			}
		})
		script(scene{store, t, watch.NewHub(store)})
	})
}

func always(d time.Duration) func(int) time.Duration { return func(int) time.Duration { return d } }

// watch returns a function that lists the events so far.
func (s scene) watch(rate int) func() []string {
	var mu sync.Mutex
	var events []string
	stop, err := s.hub.Watch("x", rate, nil, func(event *api.Result) {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case errors.Is(event.Err, api.ErrNotFound):
			events = append(events, "absent")
		case event.Err != nil:
			events = append(events, "ended")
		default:
			events = append(events, string(event.Value))
		}
	})
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(stop)
	return func() []string {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(events)
	}
}

func (s scene) want(events func() []string, want ...string) {
	s.t.Helper()
	time.Sleep(time.Second)
	if got := events(); !slices.Equal(got, want) {
		s.t.Errorf("got %v, want %v", got, want)
	}
}

func TestAHotObjectReachesEachWatcherAtItsRateInOrder(t *testing.T) {
	uneven := func(n int) time.Duration { return time.Duration(80+n*7%30) * time.Millisecond }
	play(t, uneven, func(s scene) {
		s.put("00000")
		watchers := map[int]func() []string{30: s.watch(0), 5: s.watch(5)}
		for i := 1; i <= 20_000; i++ {
			s.put(fmt.Sprintf("%05d", i))
			time.Sleep(500 * time.Microsecond)
		}
		time.Sleep(time.Second)
		for rate, events := range watchers {
			got := events()
			if len(got) < rate*10-6 || len(got) > rate*10+4 || !slices.IsSorted(got) || got[len(got)-1] != "20000" {
				t.Errorf("at %d a second for 10 s, got %d: %v", rate, len(got), got)
			}
		}
		if n := s.readsDuring(10 * time.Second); n > 40 { // the store holds each for 200 ms
			t.Errorf("%d reads of a quiet object", n)
		}
	})
}

func TestANewcomerIsNotGivenWhatAnEarlierReadFound(t *testing.T) {
	play(t, always(100*time.Millisecond), func(s scene) {
		s.put("old")
		first := s.watch(0)
		time.Sleep(50 * time.Millisecond)
		s.put("new")
		s.want(s.watch(0), "new")
		s.want(first, "old", "new")
		s.put("newer")
		s.want(s.watch(0), "newer")
	})
}

func TestAnAbsenceWithoutAVersionIsPlacedByAFreshRead(t *testing.T) {
	firstIsSlow := func(n int) time.Duration {
		if n == 1 {
			return 500 * time.Millisecond
		}
		return time.Millisecond
	}
	t.Run("before a write", func(t *testing.T) {
		play(t, firstIsSlow, func(s scene) {
			first := s.watch(0)
			time.Sleep(50 * time.Millisecond)
			s.put("v")
			s.want(s.watch(0), "v")
			s.want(first, "v")
		})
	})
	t.Run("after a delete", func(t *testing.T) {
		play(t, firstIsSlow, func(s scene) {
			s.put("v")
			first := s.watch(0)
			time.Sleep(50 * time.Millisecond)
			s.Forget("x")
			s.want(s.watch(0), "absent")
			s.want(first, "absent")
			s.put("again")
			s.want(first, "absent", "again")
			s.Forget("x")
			s.want(first, "absent", "again", "absent")
		})
	})
}

func TestWatchersAreToldOnlyOfLastingFailure(t *testing.T) {
	play(t, always(10*time.Millisecond), func(s scene) {
		outage := func(d time.Duration) {
			for _, down := range []bool{true, false} {
				s.mu.Lock()
				s.down = down
				s.mu.Unlock()
				time.Sleep(d)
			}
		}
		events := s.watch(0)
		s.want(events, "absent")
		outage(time.Second)
		s.put("v")
		s.want(events, "absent", "v")
		outage(5 * time.Second)
		s.want(events, "absent", "v", "ended")
	})
}

// A write and a delete in the pause would have left no trace either.
func TestAWatchEndsIfATombstoneWentDuringALongPause(t *testing.T) {
	play(t, always(time.Millisecond), func(s scene) {
		setDelay := func(d time.Duration) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.delay = always(d)
		}
		s.put("v")
		s.Apply(api.Request{Op: api.Delete, Name: "x"})
		events := s.watch(0)
		s.want(events, "absent")
		setDelay(20 * time.Second)
		time.Sleep(10 * time.Second)
		setDelay(time.Millisecond)
		s.Forget("x")
		time.Sleep(20 * time.Second)
		s.want(events, "absent", "ended")
	})
}
