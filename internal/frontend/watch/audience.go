package watch

import (
	"math"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/wait"
)

type watcher struct {
	sink   Sink
	pass   *auth.Pass
	memory memory
	period time.Duration
	index  int         // in watchers; -1 once it has left
	after  uint64      // reads up to this one began too early for its first value
	last   *api.Result // what it was last sent
	due    time.Time   // when it may be sent more
}

// audience is the part of an object that watchers' own goroutines touch.
type audience struct {
	changed wait.Signal // wakes the object's loop

	mu       sync.Mutex
	watchers []*watcher
	reads    uint64 // how many have begun

	// A watcher that leaves before its first event pays for the reads that it caused.
	unpaid int        // bytes read since anyone was sent an event, or paid
	debtor *auth.Pass // of the last watcher to leave, if it was such a one
}

func (a *audience) add(w *watcher) {
	a.mu.Lock()
	defer a.mu.Unlock()
	w.index, w.after = len(a.watchers), a.reads
	a.watchers = append(a.watchers, w)
	a.changed.Wake()
}

func (a *audience) remove(w *watcher) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if w.index >= 0 {
		a.drop(w)
	}
}

// drop needs the mutex.
func (a *audience) drop(w *watcher) {
	_ = w.memory.set(w.pass, 0)
	w.pass.EndWatch()
	if a.debtor = nil; w.last == nil {
		w.pass.ChargeUnsent(a.unpaid)
		a.debtor, a.unpaid = w.pass, 0
	}
	n := len(a.watchers) - 1
	moved := a.watchers[n]
	a.watchers[w.index], moved.index = moved, w.index
	a.watchers[n], w.index = nil, -1
	if a.watchers = a.watchers[:n]; n == 0 {
		a.changed.Wake()
	}
}

// numberRead must be called before the read begins.
func (a *audience) numberRead() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.reads++
	return a.reads
}

func (a *audience) noteRead(bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unpaid += bytes
}

// needs is what a sweep found.
type needs struct {
	watchers int
	period   time.Duration // the shortest
	read     uint64        // a new watcher waits for a read with this number or a higher one
	next     time.Time     // when a watcher that is behind may be sent more
}

// sweep sends latest to everyone who is due it. It is at least as new as what
// the read numbered confirmed returned.
func (a *audience) sweep(latest *api.Result, confirmed uint64, now time.Time) needs {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := len(a.watchers) - 1; i >= 0; i-- {
		w := a.watchers[i]
		if err := w.memory.set(w.pass, int(size(latest))); err != nil {
			a.drop(w)
			w.sink(&api.Result{Err: err})
		}
	}
	n := needs{watchers: len(a.watchers), period: time.Second}
	for _, w := range a.watchers {
		n.period = min(n.period, w.period)
		switch {
		case confirmed <= w.after:
			n.read = max(n.read, w.after+1)
		case w.last == latest:
		case now.Before(w.due):
			n.next = sooner(n.next, w.due)
		default:
			// Counting from when it was due keeps small delays from lowering its rate.
			if now.Sub(w.due) > w.period {
				w.due = now
			}
			w.last, w.due = latest, w.due.Add(w.period)
			a.unpaid = 0
			w.sink(latest)
		}
	}
	return n
}

// dismiss ends every watch.
func (a *audience) dismiss(err error) { a.dismissBefore(math.MaxUint64, err) }

// dismissBefore ends the watches that began before the read with this number.
func (a *audience) dismissBefore(read uint64, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := len(a.watchers) - 1; i >= 0; i-- {
		if w := a.watchers[i]; w.after < read {
			a.drop(w)
			w.sink(&api.Result{Err: err})
		}
	}
}

// sooner returns the earlier time, of those that are set.
func sooner(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
