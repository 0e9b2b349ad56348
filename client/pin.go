package client

import (
	"context"
	"slices"
	"time"
)

// A pin stands for calls under way whose answers can't be asked for again: adds, reads between
// merged writes, those of a GetMany, and wide calls. An event could be newer than those answers, so it waits for them.
type pin struct {
	name  string
	calls int // that haven't returned. The record's mutex guards it
	done  chan struct{}
}

// pin adds a call to p, or to a new pin if p is nil.
func (r *record) pin(p *pin, name string) *pin {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p == nil {
		if p = (&pin{name: name, done: make(chan struct{})}); r.pins == nil {
			r.pins = map[string][]*pin{}
		}
		r.pins[name] = append(r.pins[name], p)
	}
	p.calls++
	return p
}

func (r *record) unpin(p *pin) {
	if p == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.calls--; p.calls > 0 {
		return
	}
	close(p.done)
	if r.pins[p.name] = slices.DeleteFunc(r.pins[p.name], func(other *pin) bool { return other == p }); len(r.pins[p.name]) == 0 {
		delete(r.pins, p.name)
	}
}

// pinAll pins a wide call's footprint, until its function is called.
func (r *record) pinAll(f footprint) (unpin func()) {
	var ofNames, ofScopes []*pin
	for _, name := range f.names {
		ofNames = append(ofNames, r.pin(nil, name))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.widePins == nil {
		r.widePins = map[*pin]scope{}
	}
	for _, names := range f.scopes {
		p := &pin{done: make(chan struct{})}
		ofScopes, r.widePins[p] = append(ofScopes, p), names
	}
	return func() {
		for _, p := range ofNames {
			r.unpin(p)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, p := range ofScopes {
			delete(r.widePins, p)
			close(p.done)
		}
	}
}

// awaitPins waits for the pins that there are now. A later one's request is sent after the reader's result has
// arrived, and so can't be behind it. For a prefix, concerns says which names matter.
func (v *view) awaitPins(ctx context.Context, concerns func(name string) bool) error {
	var pins []*pin
	v.record.mu.Lock()
	if concerns == nil {
		pins = slices.Clone(v.record.pins[v.name])
	} else {
		for name, ofName := range v.record.pins {
			if v.covers(name) && concerns(name) {
				pins = append(pins, ofName...)
			}
		}
	}
	for p, names := range v.record.widePins {
		if names.covers(v.name) || concerns != nil && names.overlaps(v.scope) {
			pins = append(pins, p)
		}
	}
	// Those calls will often overtake the event. A watch that then always asked again might never show anything.
	v.keeps = v.keeps || v.kind == aWatch && len(pins) > 0
	v.record.mu.Unlock()
	for _, p := range pins {
		select {
		case <-p.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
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
	v.hold.until = time.Now().Add(min(max(2*took, placeHold), maxPlaceHold))
}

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
