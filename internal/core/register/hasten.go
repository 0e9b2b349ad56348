package register

import "time"

// A read that finds an overdue value must have it deleted first. An update would do that, at ten
// times the cost of the read, and in a mass expiry those updates would overload the servers. So a read
// of an overdue object moves it to the front of the next sweep, and begins once it has been deleted.
//
// Invariant: this changes only when a read begins and when a sweep does, and so needs no argument about safety.

// Urgency is why an overdue object should be swept before others. The urgencies take
// the place of the object's time in the schedule, and are earlier than any real time.
type Urgency uint64

const (
	ForRead Urgency = iota
	ForListing
	Unhurried
)

// Urgency is that of this copy's most urgent object.
func (r *Replica) Urgency() Urgency { return min(Urgency(r.expiries.toSweep.next()), Unhurried) }

// Hasten has an overdue object swept soon, whichever member's turn it is. It reports false
// if the object isn't overdue here, or if only an update can delete it.
func (r *Replica) Hasten(name string, u Urgency) bool {
	e := r.expiries.byName[name]
	if e == nil || e.queue != &r.expiries.toSweep || e.expires > r.host.Time() || isOpen(r.lastBallot(name)) {
		return false
	}
	if e.at <= e.expires { // or else its sweep is under way
		e.moveTo(e.queue, min(e.at, uint64(u)))
	}
	return true
}

// ReadAfterSweep is Read, put off until a sweep has deleted the object or has had to leave it.
// It reports false, and does nothing, if no sweep is about to.
func (r *Replica) ReadAfterSweep(name string, known Tag, deadline time.Duration, done func(Result)) bool {
	if !r.Hasten(name, ForRead) && !r.syncingSwept(name) {
		return false
	}
	r.putOff(r.activate(name), &waiter{caller{known, done}, deadline}, min(ExpiryTimeout, (deadline-r.host.Now())/2), r.Read)
	return true
}

// syncingSwept reports whether the object's tombstone may be a sweep's, and isn't on disk
// yet. Until it is, this copy's vote in a read is for the overdue version.
func (r *Replica) syncingSwept(name string) bool {
	o := r.objects[name]
	return o != nil && o.activity != nil && o.deleted && o.latest.RMW != 0 && o.held != o.latest && o.consensus == nil
}

// contend leaves an object to Expire, and lets the reads go on that were waiting for its sweep.
func (r *Replica) contend(e *expiry) {
	e.moveTo(&r.expiries.contended, e.expires)
	if o := r.objects[e.name]; o != nil && o.activity != nil {
		r.wake(o)
	}
}
