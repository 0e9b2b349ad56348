package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/theseus-mem/theseus/internal/api"
)

// A wide call is one on several names: a Commit, a Snapshot, or the end of a SnapshotPlace. It joins the queues of its whole
// footprint at one instant, so every queue has its calls in the order in which they were made, and no two wait for each other.
//
// A scope has too many names for a queue each. The call joins those that exist, and is put first in any that is made while it lasts.

type wideCall struct {
	footprint
	waiting context.Context // for its turns
	joined  moment
	turns   []*turn     // the order's mutex guards it
	asked   atomic.Bool // it no longer waits for other calls
}

// turn is a wide call's place in one name's queue.
type turn struct {
	ticket
	name   string
	waiter *waiter // nil if it had the turn at once
}

// busyEntries counts, by log and then by name, the queues and the reads of a GetMany.
type busyEntries map[scope]map[string]int

func (b *busyEntries) count(name string, change int) {
	log, isEntry := logOf(name)
	if !isEntry {
		return
	}
	if *b == nil {
		*b = busyEntries{}
	}
	if (*b)[log] == nil {
		(*b)[log] = map[string]int{}
	}
	entries := (*b)[log]
	if entries[name] += change; entries[name] == 0 {
		delete(entries, name)
	}
	if len(entries) == 0 {
		delete(*b, log)
	}
}

// exclusively runs ask once the earlier calls on the footprint have their answers, and has the later ones wait until it has returned.
// The call's joined is zero if the client keeps no order.
func (c *Client) exclusively(ctx context.Context, f footprint, ask func(context.Context, *wideCall) error) error {
	if c.opts.unordered {
		announceJoined(ctx)
		return ask(ctx, &wideCall{footprint: f})
	}
	waiting, cancel := bounded(ctx)
	defer cancel()
	call := &wideCall{footprint: f, waiting: waiting}
	turns := c.turns.joinAll(call)
	defer c.turns.leaveAll(call)
	announceJoined(ctx)
	for _, t := range turns {
		if t.waiter != nil && !c.turns.await(waiting, t.waiter) {
			return t.waiter.err
		}
		if len(t.ahead) > 0 && !c.turns.showAfterBatches(waiting, &t.ticket, state{partial: true}) {
			return behindBatch(waiting, false)
		}
		ctx = c.turns.markIfLate(ctx, t.waiter)
	}
	return ask(ctx, call)
}

// joinAll returns the turns to wait for. In a queue that is made later, only wide calls are ahead, and those are ahead in one of these too.
func (o *order) joinAll(call *wideCall) []*turn {
	o.mu.Lock()
	defer o.mu.Unlock()
	var names []string
	for unlocked := true; unlocked; {
		names, unlocked = o.namesIn(call.footprint), false
		for _, name := range names {
			unlocked = o.startBatches(name, nil) || unlocked
		}
	}
	for _, name := range names {
		t := &turn{name: name}
		o.followBatches(call.waiting, t.request(), &t.ticket)
		o.seatWideCalls(name)
		o.seat(call, t)
	}
	if call.joined = o.record.now(); o.spanning == nil {
		o.spanning = map[scope][]*wideCall{}
	}
	for _, s := range call.scopes {
		o.spanning[s] = append(o.spanning[s], call)
	}
	return slices.Clone(call.turns)
}

// namesIn lists a footprint's names, with those of its scopes that have calls under way.
func (o *order) namesIn(f footprint) []string {
	names := slices.Clone(f.names)
	for _, s := range f.scopes {
		if names = append(names, s.standIn()); s.isLog {
			names = slices.AppendSeq(names, maps.Keys(o.busy[s]))
			continue
		}
		// Few calls span a place, and an index of places would cost every call.
		busy := slices.AppendSeq(slices.Collect(maps.Keys(o.queues)), maps.Keys(o.batches))
		names = append(names, slices.DeleteFunc(busy, func(name string) bool { return !s.covers(name) })...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// seatWideCalls comes before any call joins a name's queue. If there is none yet, the wide calls that span the name begin it.
func (o *order) seatWideCalls(name string) {
	if _, exists := o.queues[name]; !exists {
		for _, call := range o.spanningCalls(name) {
			o.seat(call, &turn{name: name})
		}
	}
}

// spanningCalls returns the wide calls whose scopes cover a name, in order.
func (o *order) spanningCalls(name string) []*wideCall {
	if len(o.spanning) == 0 {
		return nil
	}
	log, _ := logOf(name)
	calls := slices.Concat(o.spanning[log], o.spanning[placeOf(name)])
	slices.SortFunc(calls, func(a, b *wideCall) int { return cmp.Compare(a.joined, b.joined) })
	return calls
}

func (o *order) seat(call *wideCall, t *turn) {
	t.waiter, _ = o.enqueue(call.waiting, t.request(), nil, nil)
	if call.turns = append(call.turns, t); o.lastWide == nil {
		o.lastWide = map[string]*wideCall{}
	}
	o.lastWide[t.name] = call
}

// pinEarly is for a call that is about to join. It needs the mutex.
func (o *order) pinEarly(name string) *pin {
	behind := o.lastWide[name]
	if behind == nil {
		if calls := o.spanningCalls(name); len(calls) > 0 {
			behind = calls[len(calls)-1]
		}
	}
	return o.record.pinEarly(name, behind)
}

// request stands for the wide call in the queue. It is never merged, and is in no chain.
func (t *turn) request() api.Request { return api.Request{Op: api.Commit, Name: t.name} }

// leaveAll takes a wide call out of all its queues at one instant, however it has ended.
func (o *order) leaveAll(call *wideCall) {
	o.mu.Lock()
	defer o.mu.Unlock()
	call.asked.Store(true)
	for _, s := range call.scopes {
		if o.spanning[s] = slices.DeleteFunc(o.spanning[s], func(other *wideCall) bool { return other == call }); len(o.spanning[s]) == 0 {
			delete(o.spanning, s)
		}
	}
	for _, t := range call.turns {
		if o.lastWide[t.name] == call {
			delete(o.lastWide, t.name)
		}
		switch t.leave(); {
		case t.waiter == nil || t.waiter.phase == hasTurn:
			o.next(t.name, state{partial: true}, nil, 0) // so the reads that wait are made again
		case t.waiter.phase == queued:
			o.dequeue(t.waiter)
		}
	}
}
