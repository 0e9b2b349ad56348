package expiry

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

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
)

// Awaited reports whether this copy's most urgent object is awaited for that reason.
func (s *Schedule) Awaited(u Urgency) bool { return s.toSweep.next() == uint64(u) }

// Hasten has an overdue object swept soon, whichever member's turn it is. It reports false
// if the object isn't overdue here, or if only an update can delete it.
func (s *Schedule) Hasten(name string, u Urgency) bool {
	e := s.byName[name]
	if e == nil || e.queue != &s.toSweep || e.expires > s.host.Time() {
		return false
	}
	if e.at <= e.expires { // or else its sweep is under way
		e.moveTo(e.queue, min(e.at, uint64(u)))
	}
	return true
}

// AboutToSweep hastens an overdue object for a read, and reports whether the read should wait for its tombstone.
func (s *Schedule) AboutToSweep(name string) bool {
	return !s.updates.Sequenced() && (s.Hasten(name, ForRead) || s.syncingSwept(name))
}

// ReadAfterSweep is Read, put off until a sweep has deleted the object or has had to leave it.
func (s *Schedule) ReadAfterSweep(name string, known register.Tag, deadline time.Duration, done func(register.Result)) {
	s.feed.Await(name, min(timing.Stall, (deadline-s.host.Now())/2), func() { s.reg.Read(name, known, deadline, done) })
}

// syncingSwept reports whether the object's tombstone may be a sweep's, and isn't on disk
// yet. Until it is, this copy's vote in a read is for the overdue version.
func (s *Schedule) syncingSwept(name string) bool {
	e := s.reg.Entry(name)
	return e.Deleted && e.Tag.RMW != 0 && s.reg.Held(name) != e.Tag && !s.updates.Active(name)
}

// contend leaves an object to Expire, and lets the reads go on that were waiting for its sweep.
func (s *Schedule) contend(e *expiry) {
	e.moveTo(&s.contended, e.expires)
	s.feed.Wake(e.name)
}

// Patience shortens the time for which a watcher would wait for an object to change, if the
// object is about to expire. If its sweep is late, the watcher's read then hastens it.
func (s *Schedule) Patience(name string, wait time.Duration) time.Duration {
	if e, now := s.byName[name], s.host.Time(); e != nil && e.expires < now+uint64(wait.Microseconds()) {
		return min(wait, time.Duration(e.expires-min(e.expires, now))*time.Microsecond+timing.SweepStagger)
	}
	return wait
}
