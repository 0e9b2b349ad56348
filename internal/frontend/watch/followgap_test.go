package watch_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
)

type countsFollows struct {
	*distant
	follows *atomic.Int32
}

func (c countsFollows) Follow(prefix string, cursor api.Cursor, timeout time.Duration, done func(api.Hints)) {
	c.follows.Add(1)
	c.distant.Follow(prefix, cursor, timeout, done)
}

func TestABusyPlaceIsFollowedAsOftenAsItsFastestWatcherNeeds(t *testing.T) {
	play(t, always(time.Millisecond), func(s scene) {
		var follows atomic.Int32
		hub := watch.NewHub(countsFollows{s.distant, &follows})
		for _, c := range []struct {
			rate        uint32
			least, most int32
		}{{20, 60, 70}, {60, 190, 210}} {
			w, _ := hub.WatchPlaceWith("{p}/", watch.PlaceOptions{Rate: c.rate}, nil, func() {})
			defer w.Stop()
			time.Sleep(time.Second)
			follows.Store(0)
			for range 1000 {
				s.set("busy", "x")
				time.Sleep(time.Millisecond)
				synctest.Wait()
				w.Next()
			}
			if n := follows.Load(); n < c.least || n > c.most {
				t.Errorf("%d requests for changes in a second, at a rate of %d", n, c.rate)
			}
		}
	})
}
