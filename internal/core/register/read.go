package register

import (
	"slices"
	"time"
)

// Read finds the named object's value. If its tag is known, the result is
// Unchanged and has only its expiry. The value may be Overdue. done must not call back into the copy.
func (r *Replica) Read(name string, known Tag, deadline time.Duration, done func(Result)) {
	o := r.activate(name)
	o.noteRead()
	if known != o.latest {
		r.load(o) // while the query is on its way
	}
	r.join(o, &o.reads, caller{known, done}, nil, deadline)
}

// advanceRead returns a value that is at least as new as the query's result,
// once a quorum holds that value's tag and the version is confirmed.
func (r *Replica) advanceRead(op *operation, settled Tag) {
	o := op.object
	if !r.view.Has(r.self) {
		r.end(op, Result{Status: Moved}) // no inquiry would ask this copy what it had returned
		return
	}
	if r.Withholds(o.name) {
		r.end(op, Result{Status: Moved})
		return
	}
	if !op.queried {
		return
	}
	if settled.Less(op.highest) {
		r.propagate(op, op.highest)
		return
	}
	op.callers = slices.DeleteFunc(op.callers, func(c caller) bool {
		unchanged := c.known == op.highest && !c.known.IsZero()
		if !unchanged || o.damaged { // a tag that came alone has no expiry to report
			return false
		}
		expires, ok := r.expiryOf(o, c.known) // without it, the caller has to be given the value
		if ok {
			c.done(Result{Version: Version{c.known, Value{Expires: expires}}, Unchanged: true})
		}
		return ok
	})
	next := o.after(settled)
	newest := next - 1
	for newest >= 0 && !o.recent[newest].Tag.Less(op.highest) && !r.confirmed(op, &o.recent[newest]) {
		newest--
	}
	op.unconfirmed = newest < next-1
	switch {
	case len(op.callers) == 0:
		r.end(op, Result{})
	case newest >= 0 && !o.recent[newest].Tag.Less(op.highest):
		r.end(op, Result{Version: o.recent[newest].Version})
	case o.loading:
	case next < len(o.recent):
		r.propagate(op, o.recent[next].Tag) // what it found is overwritten, so it takes the next
	case !o.latest.Less(op.highest):
		r.load(o)
	}
	if op.unconfirmed && !op.ended {
		r.askToConfirm(o, &o.recent[newest+1])
	}
}

// waiter is a read that has not begun, because its caller has the latest value, or that value is about to be swept.
type waiter struct {
	caller
	deadline time.Duration
}

// Await is Read, put off until this copy holds a version other than known. It
// doesn't wait long, because a copy can miss a write that a query would find.
func (r *Replica) Await(name string, known Tag, deadline time.Duration, done func(Result)) {
	o := r.activate(name)
	if known != o.held {
		r.Read(name, known, deadline, done)
		return
	}
	wait := min(AwaitFor, (deadline-r.host.Now())/2)
	if expires, now := r.expiries.of(name), r.host.Time(); expires != 0 && expires < now+uint64(wait.Microseconds()) {
		// If the sweep is late, the read hastens it, and so watched objects go first.
		wait = min(wait, time.Duration(expires-min(expires, now))*time.Microsecond+expiryStagger)
	}
	r.putOff(o, &waiter{caller{known, done}, deadline}, wait, func(name string, known Tag, deadline time.Duration, done func(Result)) {
		if !r.ReadAfterSweep(name, known, deadline, done) {
			r.Read(name, known, deadline, done)
		}
	})
}

// putOff has a read begin when the object changes. If it hasn't changed within wait, the read is left to otherwise.
func (r *Replica) putOff(o *object, w *waiter, wait time.Duration, otherwise func(string, Tag, time.Duration, func(Result))) {
	o.waiting = append(o.waiting, w)
	r.host.After(wait, func() {
		if o.activity == nil {
			return
		}
		if i := slices.Index(o.waiting, w); i >= 0 {
			o.waiting = slices.Delete(o.waiting, i, i+1)
			otherwise(o.name, w.known, w.deadline, w.done)
		}
	})
}

// wake begins the reads that were waiting for the object to change.
func (r *Replica) wake(o *object) {
	waiting := o.waiting
	o.waiting = nil
	for _, w := range waiting {
		r.Read(o.name, w.known, w.deadline, w.done)
	}
}
