package watch_test

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
)

// expiring is a store whose objects all fall due at one time, and whose reads are slow. Only a read deletes an object that is overdue.
type expiring struct {
	deaf
	due time.Time
}

func (e expiring) Do(req api.Request, done func(api.Result)) {
	if time.Now().After(e.due) {
		e.Apply(api.Request{Op: api.Delete, Name: req.Name})
	}
	res := e.Apply(req)
	time.AfterFunc(5*trip, func() {
		if res.Err == nil {
			res.TTL = max(time.Until(e.due), time.Microsecond) // as a server reports it
		}
		done(res)
	})
}

// The first watcher's read finds the object in time, and ends after it is due. That is no answer for a watcher who came after then.
func TestAPlaceDoesNotShowWhatExpiredDuringAnEarlierRead(t *testing.T) {
	play(t, always(trip), func(s scene) {
		s.hub = watch.NewHub(expiring{deaf{s.distant}, time.Now().Add(2 * trip)})
		s.set("a", "1")
		s.view()
		time.Sleep(3 * trip)
		late := s.view()
		for range 100 {
			if time.Sleep(trip / 4); len(late.take()) > 0 {
				t.Fatal("a watcher that came after the object's time was shown it")
			}
		}
		late.wantAfter(0, "")
	})
}
