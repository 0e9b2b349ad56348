package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// A GetMany shows each of its answers only when the last has come, so later calls on its objects could overtake it.
// A later get gives the GetMany its own answer. A later write can't, since the GetMany must show the state before it.
// So from then on the calls on that object take effect as usual, but return after the GetMany.

// batchRead is a GetMany's read of one object. The order's mutex guards what changes.
type batchRead struct {
	name  string
	start func()        // makes the read unless it has been made, and returns once it has its place in the order
	over  chan struct{} // closed once the GetMany has returned
	pin   *pin          // only the read touches it while it runs, and otherwise the GetMany

	joined    bool
	followers int           // calls that have joined since
	closed    bool          // to later calls' answers, as one of those calls may change the object, or bring no value
	shown     bool          // its answer has been noted
	ended     bool          // over is closed
	lastHeld  chan struct{} // the gone of the latest call that waits for it

	ahead  []claim // its own places behind earlier calls of GetMany
	shows  *state  // what its answer tells of the object
	object Object
	err    error
	from   int // the follower whose answer that is, or 0
}

type batchReadKey struct{}

// ticket is what a call on an object keeps beside its request.
type ticket struct {
	cached   Object     // the value of the version that the request knows, if the client has it
	owner    *Ownership // whose put it is
	pin      *pin
	joined   moment // when it took its place in the order, or zero if it took none
	deadline time.Time

	ahead   []claim
	heldPin *pin // events wait for an answer that waits for a GetMany
	// Calls that have waited leave one by one, or they would all be woken at once, in any order.
	before, gone chan struct{}
}

// leave lets the next call that has waited go on.
func (k *ticket) leave() {
	if k.gone != nil {
		close(k.gone)
		k.gone = nil
	}
}

// claim is a call's place behind a GetMany that hasn't returned.
type claim struct {
	read   *batchRead
	number int
	waits  bool
}

// addBatch gives all the reads their places at one instant. So two calls of GetMany never wait for each other.
func (o *order) addBatch(reads []*batchRead) (joined moment) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.batches == nil {
		o.batches = map[string][]*batchRead{}
	}
	for _, r := range reads {
		o.batches[r.name] = append(o.batches[r.name], r)
		o.busy.count(r.name, 1)
		r.pin = o.pinEarly(r.name)
	}
	return o.record.now()
}

func (o *order) removeBatch(reads []*batchRead) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range reads {
		r.ended = true
		close(r.over)
		o.busy.count(r.name, -1)
		if o.batches[r.name] = slices.DeleteFunc(o.batches[r.name], func(other *batchRead) bool { return other == r }); len(o.batches[r.name]) == 0 {
			delete(o.batches, r.name)
		}
	}
}

// hasBatchesIn reports whether a GetMany of any of the names is under way.
func (o *order) hasBatchesIn(names scope) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for name := range o.batches {
		if names.covers(name) {
			return true
		}
	}
	return false
}

// batchesAhead returns the reads of a name that come before a call. own is set if that is such a read itself.
func (o *order) batchesAhead(name string, own *batchRead) []*batchRead {
	reads := o.batches[name]
	if i := slices.Index(reads, own); i >= 0 {
		return reads[:i]
	}
	return reads
}

// startBatches has those reads join their queue. It needs the mutex, and reports whether it had to let go of it.
func (o *order) startBatches(name string, own *batchRead) (unlocked bool) {
	for reads := o.batchesAhead(name, own); len(reads) > 0 && !reads[len(reads)-1].joined; reads = o.batchesAhead(name, own) {
		last := reads[len(reads)-1]
		o.mu.Unlock()
		last.start()
		o.mu.Lock()
		last.joined, unlocked = true, true // even if its name is invalid
	}
	return unlocked
}

// followBatches is for a call that is about to join. It needs the mutex, but lets go of it to start a read that is due first.
func (o *order) followBatches(ctx context.Context, req api.Request, k *ticket) {
	own, _ := ctx.Value(batchReadKey{}).(*batchRead)
	o.startBatches(req.Name, own)
	if own != nil {
		own.joined = true
	}
	for _, r := range o.batchesAhead(req.Name, own) {
		r.followers++
		r.closed = r.closed || req.Op != api.Get || len(req.Known) > 0 && len(k.cached.Version) == 0
		k.ahead = append(k.ahead, claim{r, r.followers, r.closed})
		if r.closed && k.gone == nil {
			k.before, k.gone = r.lastHeld, make(chan struct{})
		}
		if r.closed {
			r.lastHeld = k.gone
		}
	}
	if k.gone != nil && (mayRead(req) || req.Op == api.Add) {
		k.heldPin = o.pinEarly(req.Name)
	}
	k.deadline, _ = ctx.Deadline()
}

// showAfterBatches is called before a call shows a state. It returns false if the call's time is up first. The call must then show nothing.
func (o *order) showAfterBatches(ctx context.Context, k *ticket, s state) bool {
	ctx, cancel := context.WithDeadline(ctx, k.deadline)
	defer cancel()
	for _, c := range k.ahead {
		if c.waits {
			select {
			case <-c.read.over:
			case <-ctx.Done():
			}
		}
	}
	if k.before != nil {
		select {
		case <-k.before:
		case <-ctx.Done():
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return !slices.ContainsFunc(k.ahead, func(c claim) bool { return c.waits && !c.read.ended })
}

// share gives an answer to the reads that it overtakes. That is only as it is shown, or they could show it ahead of older answers that wait. It needs the mutex.
func share(ahead []claim, s state) {
	for _, c := range ahead {
		switch r := c.read; {
		case r.shown:
		case c.number > r.from && s.absent:
			r.object, r.err, r.from, r.shows = Object{}, ErrNotFound, c.number, new(s)
		case c.number > r.from:
			r.object, r.err, r.from = s.Object.clone(), nil, c.number
			r.shows = &state{Object: r.object, asked: s.asked, answered: s.answered}
		}
	}
}

// found keeps the answer to a GetMany's own read, which is noted only as the GetMany returns.
func (o *order) found(r *batchRead, s state, ahead []claim) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if r.from == 0 {
		r.shows, r.ahead = &s, ahead
	}
}

// statesOf is what a GetMany would show now. It needs the mutex.
func statesOf(reads []*batchRead) map[string]state {
	states := make(map[string]state, len(reads))
	for _, r := range reads {
		if r.shows != nil {
			states[r.name] = *r.shows
		}
	}
	return states
}

// behindBatch is the error of a call that couldn't wait for a GetMany.
func behindBatch(ctx context.Context, wrote bool) error {
	kind := ErrUnavailable
	if wrote {
		kind = ErrUnknown
	}
	return fmt.Errorf("%w: an earlier GetMany of the object was still under way: %w", kind, cmp.Or(ctx.Err(), context.DeadlineExceeded))
}
