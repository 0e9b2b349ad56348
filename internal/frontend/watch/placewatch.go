package watch

import (
	"bytes"
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/api/operation"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

const (
	// indexCost is the requests that the check for a new watcher counts as, beside one for each name.
	indexCost = 10
	// A watcher shares its batches with others until it has maxShared offers waiting.
	maxShared = 2
	// catchUpBytes is as much as a slow watcher takes at a time. The rest may yet be replaced by something newer.
	catchUpBytes = 16 << 10
)

var (
	errStopped    = fmt.Errorf("%w: the watch was stopped", api.ErrUnavailable)
	errLookedAway = fmt.Errorf("%w: this server was away for so long that it may have missed a change", api.ErrUnavailable)
	errTooSlow    = fmt.Errorf("%w: the watcher has fallen too far behind", api.ErrUnavailable)
)

// PlaceWatch is one watcher of a place. It takes batches at its own pace. One that keeps
// up shares them with the others, and one that doesn't gets only the latest of each object.
type PlaceWatch struct {
	place  *place
	pass   *auth.Pass
	wake   func()
	period time.Duration

	needsAll  atomic.Bool // see NeedEveryChange
	throttled atomic.Bool // it is over its byte rate, and will be woken

	// The crowd's mutex guards these.
	inLine   *list.Element // nil once it has left
	joined   moment
	hasState bool
	tier     *tier // once it has
	memory   memory

	mu     sync.Mutex
	held   func(*Entry) bool      // see PlaceOptions
	first  []*Batch               // what is left of the state, or of changes that are whole
	queue  []*Batch               // shared with other watchers
	offers int                    // since the queue was last empty
	missed backlog                // in place of the queue, once that has grown too long
	ahead  map[string]api.Version // what the state had, and its tier has yet to send
	whole  bool
	tookAt time.Time // when it last took a batch
	share  int       // of the cost of reading each change
	err    error
	awake  bool // wake has been called, or will be, and Next hasn't returned nil since
}

// PlaceOptions changes the watch of a place.
type PlaceOptions struct {
	// Rate is the most changes of each object in a second, or 0 for the default.
	Rate uint32
	// Held, if it is set, has the entries left out of the state for which it reports true. Next calls it.
	Held func(*Entry) bool
}

// WatchPlace starts a watch of every object whose name starts with prefix, charged to pass.
// It calls wake when there is something to take: call Next then, until that returns no
// batch. wake must not block or call the hub, and may be called before WatchPlace returns.
func (h *Hub) WatchPlace(prefix string, pass *auth.Pass, wake func()) (*PlaceWatch, error) {
	return h.WatchPlaceWith(prefix, PlaceOptions{}, pass, wake)
}

// WatchPlaceWith is WatchPlace with options.
func (h *Hub) WatchPlaceWith(prefix string, opts PlaceOptions, pass *auth.Pass, wake func()) (*PlaceWatch, error) {
	if err := api.ValidatePlace(prefix); err != nil {
		return nil, err
	}
	if err := pass.StartWatch(operation.WatchPlace, prefix); err != nil {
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
	w := &PlaceWatch{place: p, pass: pass, wake: wake, held: opts.Held}
	w.period = time.Second / time.Duration(min(cmp.Or(opts.Rate, DefaultPlaceRate), MaxPlaceRate))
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
func (w *PlaceWatch) Next() (*Batch, error) { return w.NextBeside(nil) }

// NextBeside is Next for an owner that is still sending a Large batch. It returns only what may overtake that one.
// The owner must call Next when it has finished, as it won't be woken for the rest.
func (w *PlaceWatch) NextBeside(large *Batch) (*Batch, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return nil, w.err
	}
	if len(w.first) == 0 {
		w.first = w.choose(large)
	}
	if len(w.first) == 0 {
		w.awake = false
		return nil, nil
	}
	b := w.first[0]
	if b.State && w.held != nil {
		b = b.without(w.held)
	}
	if err := w.pass.Deliver(w.place.prefix, b.charge); errors.Is(err, api.ErrUnavailable) {
		if !w.throttled.Swap(true) { // a watcher that is over its byte rate is just a slow one
			time.AfterFunc(timing.Tick, func() { w.throttled.Store(false); w.wake() })
		}
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if w.first = slices.Delete(w.first, 0, 1); !b.More {
		w.held = nil
	}
	w.tookAt = time.Now()
	return b, nil
}

// choose takes what is to be sent next.
func (w *PlaceWatch) choose(beside *Batch) []*Batch {
	if beside != nil {
		w.fallBehind()
	}
	if len(w.queue) > 0 {
		n := 1 + slices.IndexFunc(w.queue, func(b *Batch) bool { return !b.More })
		next := append(w.first, w.queue[:n]...)
		if w.queue = slices.Delete(w.queue, 0, n); len(w.queue) == 0 {
			w.offers = 0
		}
		return next
	}
	all := func(*Entry) bool { return true }
	switch {
	case len(w.missed.order) == 0:
		return w.first
	case w.whole:
		return deal(w.missed.take(math.MaxInt, all), w.share, true)
	case beside == nil && w.missed.latest[w.missed.order[0]].alone != nil:
		return append(w.first, w.missed.take(1, all)[0].alone)
	}
	small := func(e *Entry) bool { return e.alone == nil && (beside == nil || e.Name != beside.Entries[0].Name) }
	return split(w.missed.take(catchUpBytes, small), w.share)
}

// fallBehind moves the queue to the backlog.
func (w *PlaceWatch) fallBehind() {
	for _, b := range w.queue {
		for _, e := range b.Entries {
			version, had := w.ahead[e.Name]
			if delete(w.ahead, e.Name); !had || !bytes.Equal(version, e.Version) {
				w.missed.add(e)
			}
		}
	}
	w.queue, w.offers = nil, 0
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
	for _, b := range slices.Concat(w.first, w.queue) {
		bytes += b.bytes
	}
	for _, e := range w.missed.latest {
		bytes += len(e.Value)
	}
	return bytes
}

func (w *PlaceWatch) keepsUp() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.missed.order) == 0 && w.offers <= 1 || !w.throttled.Load() && time.Since(w.tookAt) < timing.Follow
}

// begin gives the watcher its state.
func (w *PlaceWatch) begin(state []*Batch, ahead map[string]api.Version) {
	w.mu.Lock()
	w.first, w.whole, w.ahead = slices.Clone(state), state[0].Whole, ahead
	w.unlockAndWake()
}

func (w *PlaceWatch) offer(batches []*Batch, share int) error {
	w.mu.Lock()
	w.share, w.queue = share, append(w.queue, batches...)
	if w.offers++; w.offers > maxShared || len(w.missed.order)+len(w.ahead) > 0 {
		w.fallBehind()
	}
	if len(w.missed.order) > 2*api.MaxPlaceObjects { // of deletions, which nothing else bounds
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
	w.err, w.first, w.queue, w.missed, w.ahead = err, nil, nil, backlog{}, nil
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
