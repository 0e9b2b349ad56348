package watch

import (
	"container/list"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// indexCost is the requests that the check for a new watcher counts as, beside one for each name.
const indexCost = 10

var (
	errStopped    = fmt.Errorf("%w: the watch was stopped", api.ErrUnavailable)
	errLookedAway = fmt.Errorf("%w: this server was away for so long that it may have missed a change", api.ErrUnavailable)
	errTooSlow    = fmt.Errorf("%w: the watcher has fallen too far behind", api.ErrUnavailable)
)

// PlaceWatch is one watcher of a place. It takes batches at its own pace. One that keeps
// up shares them with the others, and one that doesn't gets only the latest of each object.
type PlaceWatch struct {
	place *place
	pass  *auth.Pass
	wake  func()

	needsAll atomic.Bool // see NeedEveryChange

	// The crowd's mutex guards these.
	inLine   *list.Element // nil once it has left
	joined   moment
	hasState bool
	memory   memory

	mu     sync.Mutex
	queue  []*Batch         // shared with other watchers only if it has just one batch
	missed map[string]Entry // what came while the queue wasn't empty
	share  int              // of the cost of reading each of those
	err    error
	awake  bool // wake has been called, or will be, and Next hasn't returned nil since
}

// WatchPlace starts a watch of every object whose name starts with prefix, charged to pass.
// It calls wake when there is something to take: call Next then, until that returns no
// batch. wake must not block or call the hub, and may be called before WatchPlace returns.
func (h *Hub) WatchPlace(prefix string, pass *auth.Pass, wake func()) (*PlaceWatch, error) {
	if err := api.ValidatePlace(prefix); err != nil {
		return nil, err
	}
	if err := pass.StartWatch(prefix); err != nil {
		return nil, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	p, err := h.places[prefix], pass.MayList()
	if err == nil && p == nil && len(h.places) >= maxPlaces {
		err = errFull
	}
	if err != nil {
		pass.EndWatch()
		return nil, err
	}
	if p == nil {
		p = newPlace(h, prefix)
		h.places[prefix] = p
		defer func() { go p.run() }()
	}
	pass.ChargeListing(indexCost)
	w := &PlaceWatch{place: p, pass: pass, wake: wake}
	p.crowd.add(w)
	p.inbox.news.Wake()
	return w, nil
}

// NeedEveryChange has the watch end if an object may have come and gone unseen. Other watchers
// lose nothing by that, since they are promised only each object's last state.
func (w *PlaceWatch) NeedEveryChange() {
	w.needsAll.Store(true)
	w.place.needsAll.Store(true)
}

// releasePlace forgets p, unless it has watchers.
func (h *Hub) releasePlace(p *place) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !p.crowd.empty() {
		return false
	}
	delete(h.places, p.prefix)
	return true
}

// Next returns the next batch, or nil if there is none yet. It never blocks. An error is final.
func (w *PlaceWatch) Next() (*Batch, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return nil, w.err
	}
	if len(w.queue) == 0 && len(w.missed) > 0 {
		w.queue, w.missed = split(slices.Collect(maps.Values(w.missed)), w.share), nil
	}
	if len(w.queue) == 0 {
		w.queue, w.awake = nil, false
		return nil, nil
	}
	b := w.queue[0]
	if err := w.pass.Deliver(w.place.prefix, b.charge); errors.Is(err, api.ErrUnavailable) {
		time.AfterFunc(timing.Tick, w.wake) // a watcher that is over its byte rate is just a slow one
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if len(w.queue) > 1 {
		w.queue[0] = nil // or the watcher would keep the encodings of a whole state, which nobody is charged for
	}
	w.queue = w.queue[1:]
	return b, nil
}

// Stop ends the watch. It must be called, even after an error.
func (w *PlaceWatch) Stop() {
	w.mu.Lock()
	w.awake = true // its owner needn't be told
	w.mu.Unlock()
	w.place.crowd.dismissOne(w, errStopped)
	w.place.inbox.news.Wake()
}

// unsent is the bytes of the values that the watcher has yet to take.
func (w *PlaceWatch) unsent() (bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, b := range w.queue {
		bytes += b.bytes
	}
	for _, e := range w.missed {
		bytes += len(e.Value)
	}
	return bytes
}

func (w *PlaceWatch) keepsUp() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.missed) == 0
}

func (w *PlaceWatch) offer(batches []*Batch, share int) error {
	w.mu.Lock()
	w.share = share
	if len(w.queue) == 0 && len(w.missed) == 0 {
		if w.queue = batches; len(batches) > 1 {
			w.queue = slices.Clone(batches)
		}
	} else {
		if w.missed == nil {
			w.missed = map[string]Entry{}
		}
		for _, b := range batches {
			for _, e := range b.Entries {
				w.missed[e.Name] = e
			}
		}
	}
	if len(w.missed) > 2*api.MaxPlaceObjects { // of deletions, which nothing else bounds
		w.mu.Unlock()
		return errTooSlow
	}
	w.unlockAndWake()
	return nil
}

// end is called once, as the watcher leaves its crowd.
func (w *PlaceWatch) end(err error) {
	_ = w.memory.set(w.pass, 0)
	w.pass.EndWatch()
	w.mu.Lock()
	w.err, w.queue, w.missed = err, nil, nil
	w.unlockAndWake()
}

func (w *PlaceWatch) unlockAndWake() {
	asleep := !w.awake
	w.awake = true
	w.mu.Unlock()
	if asleep {
		w.wake()
	}
}
