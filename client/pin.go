package client

import (
	"bytes"
	"context"
	"slices"
	"time"
)

// A pin stands for calls under way whose answers can't be asked for again: adds, reads between
// merged writes, those of a GetMany, and wide calls. An event could be newer than those answers, so it waits for them.
type pin struct {
	name   string
	names  *scope    // if it is for more than that name
	early  bool      // its call may not have had its turn yet, or that of all its names
	behind *wideCall // the latest that was ahead of an early one, if any
	since  moment
	answer *state // that waits to be shown, if it has come
	calls  int    // that haven't returned. The record's mutex guards it
	done   chan struct{}
}

// isLeaving reports whether the pin's call has all of its answers.
func (p *pin) isLeaving() bool { return p.answer != nil && !p.early }

// isUnasked reports whether the pin's call is behind a wide call that has yet to be sent. It will ask after that, or check its answer.
func (p *pin) isUnasked() bool { return p.behind != nil && !p.behind.asked.Load() }

// manyNames is where the pins of places are kept. No object has this name. A log's are under its stand-in.
const manyNames = ""

// pin adds a call to p, or to a new pin if p is nil.
func (r *record) pin(p *pin, name string) *pin {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.addPin(p, name)
}

// pinEarly is pin for a call that is only now joining the order.
func (r *record) pinEarly(name string, behind *wideCall) *pin {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.addPin(nil, name)
	p.early, p.behind = true, behind
	return p
}

// pinFound replaces a GetMany's early pin with one that has the answer, though others are yet to come.
func (r *record) pinFound(early *pin, s state) *pin {
	defer r.unpin(early)
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.addAnswer(early.name, s, early.since)
	p.early = true
	return p
}

// pinAll pins the footprint of a wide call that is about to be sent.
func (r *record) pinAll(call *wideCall) (pins []*pin) {
	r.mu.Lock()
	defer r.mu.Unlock()
	call.asked.Store(true)
	for _, name := range call.names {
		pins = append(pins, r.addPin(nil, name))
	}
	for _, names := range call.scopes {
		name := manyNames
		if names.isLog {
			name = names.standIn()
		}
		p := r.addPin(nil, name)
		p.names, pins = &names, append(pins, p)
	}
	return pins
}

// pinAnswers is for answers that have come, and must wait. It takes the place of their calls' other pins, so that a batch can see which is older.
func (r *record) pinAnswers(states map[string]state, joined moment, replaced ...*pin) (pins []*pin) {
	defer r.unpin(replaced...)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holding.Add(int32(len(states)))
	for name, s := range states {
		pins = append(pins, r.addAnswer(name, s, joined))
	}
	return pins
}

func (r *record) addAnswer(name string, s state, joined moment) *pin {
	p := r.addPin(nil, name)
	p.since, p.answer = joined, &state{Object: Object{Version: bytes.Clone(s.Version)}, absent: s.absent}
	if r.isHolding() {
		for v := range r.byPrefix {
			if v.mayCloseCycle(p) {
				v.lift()
			}
		}
	}
	return p
}

func (r *record) addPin(p *pin, name string) *pin {
	if p == nil {
		if p = (&pin{name: name, since: r.now(), done: make(chan struct{})}); r.pins == nil {
			r.pins = map[string][]*pin{}
		}
		r.pins[name] = append(r.pins[name], p)
	}
	p.calls++
	return p
}

// unpin takes a call from each pin that isn't nil.
func (r *record) unpin(pins ...*pin) {
	for _, p := range pins {
		if p != nil {
			r.release(p)
		}
	}
}

func (r *record) release(p *pin) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.calls--; p.calls > 0 {
		return
	}
	if close(p.done); p.isLeaving() {
		r.holding.Add(-1)
	}
	if r.pins[p.name] = slices.DeleteFunc(r.pins[p.name], func(other *pin) bool { return other == p }); len(r.pins[p.name]) == 0 {
		delete(r.pins, p.name)
	}
}

// awaitPins waits for the pins of the calls that have begun. A later one's request is sent after the reader's result has
// arrived, and so can't be behind it. For a prefix, matters says which to wait for.
func (v *view) awaitPins(ctx context.Context, matters func(*pin) bool) error {
	return v.afterPins(ctx, matters, func() {})
}

// afterPins is awaitPins, and then calls show in the step that finds no more, under the record's mutex.
func (v *view) afterPins(ctx context.Context, matters func(*pin) bool, show func()) error {
	arrived := v.record.now()
	try := func() []*pin {
		v.record.mu.Lock()
		defer v.record.mu.Unlock()
		pins := v.pinsBefore(arrived, matters)
		if len(pins) == 0 {
			show()
		}
		return pins
	}
	for pins := try(); len(pins) > 0; pins = try() {
		if err := awaitAll(ctx, pins); err != nil {
			return err
		}
	}
	return nil
}

func awaitAll(ctx context.Context, pins []*pin) error {
	for _, p := range pins {
		select {
		case <-p.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// hasPins reports whether awaitPins would wait.
func (v *view) hasPins(matters func(*pin) bool) bool {
	v.record.mu.Lock()
	defer v.record.mu.Unlock()
	return len(v.pinsBefore(v.record.now(), matters)) > 0
}

// pinsBefore needs the record's mutex.
func (v *view) pinsBefore(arrived moment, matters func(*pin) bool) (pins []*pin) {
	if v.kind == aWatch {
		pins = slices.Concat(v.record.pins[v.name], v.record.pins[manyNames])
		if log, isEntry := logOf(v.name); isEntry {
			pins = append(pins, v.record.pins[log.standIn()]...)
		}
		pins = slices.DeleteFunc(pins, func(p *pin) bool { return p.name != v.name && (p.names == nil || !p.names.covers(v.name)) })
	} else {
		for name, ofName := range v.record.pins {
			for _, p := range ofName {
				if p.names == nil && v.covers(name) || p.names != nil && p.names.overlaps(v.scope) {
					pins = append(pins, p)
				}
			}
		}
	}
	pins = slices.DeleteFunc(pins, func(p *pin) bool {
		return p.since > arrived || p.isUnasked() || p.names == nil && matters != nil && !matters(p)
	})
	// Those calls will often overtake the event. A watch that then always asked again might never show anything.
	v.keeps = v.keeps || v.kind == aWatch && len(pins) > 0
	return pins
}

// hold keeps back what could overtake a place's first state again.
type hold struct {
	over  chan struct{} // closed once the state has been shown
	until time.Time     // for whatever begins to wait now
}

// holdOthers is for a place whose first state has been overtaken, or a listing whose end has. A busy client's writes, events and listings would overtake the next one too,
// for ever. So they wait until it has been shown. Writes may, as they show no value, and the others are checked afterwards. It needs the record's mutex.
func (v *view) holdOthers(took time.Duration) {
	if v.hold.over == nil {
		v.hold.over = make(chan struct{})
	}
	v.hold.until = time.Now().Add(holdFor(took))
}

func holdFor(took time.Duration) time.Duration { return min(max(2*took, placeHold), maxPlaceHold) }

func (v *view) releaseOthers() {
	if v.hold.over != nil {
		close(v.hold.over)
		v.hold = hold{}
	}
}

// awaitHolds is called before a successful write is noted, or an event or a page is checked. A prefix concerns the places within it too.
func (r *record) awaitHolds(ctx context.Context, name string, isPrefix bool) {
	var holds []hold
	r.mu.Lock()
	for v := range r.byPrefix {
		if v.hold.over != nil && (v.covers(name) || isPrefix && v.overlaps(under(name))) {
			holds = append(holds, v.hold)
		}
	}
	r.mu.Unlock()
	for _, hold := range holds {
		select {
		case <-hold.over:
		case <-time.After(time.Until(hold.until)):
		case <-ctx.Done():
		}
	}
}
