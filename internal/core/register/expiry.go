package register

import (
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// An object expires by a delete, which is ordered like any update. No server ever hides a
// version because of its own clock. A clock therefore decides only when an object goes, and
// never the order of what clients see. Whichever of these comes first makes the delete:
//
//   - A sweep deletes all of a shard's due objects in one round (sweep.go).
//   - An update that finds its base overdue deletes that first (Replica.decide).
//   - A read of an overdue version hastens its sweep (hasten.go), or else waits for an update that deletes it (Settle).
//   - A member runs such an update for each object that a sweep had to leave (Expire).
//
// Every member keeps its own schedule. The members act in turn, expiryStagger apart, so
// that usually only the first has anything to do.
const (
	expiryStagger = 300 * time.Millisecond
	// ExpiryTimeout is how long a member waits for a sweep or an expiry before it tries again.
	ExpiryTimeout = 2 * time.Second
)

// Overdue reports whether v's time to live is over. A client must not be shown such a value.
func (r *Replica) Overdue(v Value) bool { return v.Expires != 0 && v.Expires <= r.host.Time() }

// ExpiresBy reports whether the named object's latest version here expires at time or before.
func (r *Replica) ExpiresBy(name string, time uint64) bool {
	expires := r.expiries.of(name)
	return expires != 0 && expires <= time
}

// expiryOf reports false if this copy can't tell when the version with this tag expires.
func (r *Replica) expiryOf(o *object, tag Tag) (expires uint64, ok bool) {
	if tag.RMW == 0 { // a plain write has no expiry
		return 0, true
	}
	if tag == o.latest {
		return r.expiries.of(o.name), true
	}
	if i := o.after(tag) - 1; i >= 0 && o.recent[i].Tag == tag {
		return o.recent[i].Value.Expires, true
	}
	return 0, false
}

// Settle finishes a read that has found an Overdue value. It deletes the object unless its expiry
// has changed, and returns the version that is current then. done must not call back into the copy.
func (r *Replica) Settle(name string, overdue Value, deadline time.Duration, done func(Result)) {
	r.Update(name, deleteIfExpiresAt(overdue.Expires), deadline, func(res Result) {
		switch {
		case res.Status == Unknown && !r.view.Has(r.self): // the caller has asked for no change, so nothing is in doubt
			res = Result{Status: Moved}
		case res.Status == Unknown:
			res = Result{Status: Unavailable}
		case res.Status == OK && res.Verdict == Applied:
			res.Version.Value = Value{Deleted: true}
		}
		done(Result{Status: res.Status, Version: res.Version})
	})
}

func deleteIfExpiresAt(expires uint64) *Update {
	return &Update{Action: Delete, Condition: IfExpiresAt, Version: Tag{Time: expires}}
}

// tombstoneAfter is the version that follows an expired one. Sweeps and sequencers must agree on it.
func (r *Replica) tombstoneAfter(expired Tag) Version {
	expired.RMW = max(expired.RMW, r.leastRMW()) + 1
	return Version{expired, Value{Deleted: true}}
}

// NextExpiry is the Host.Time at which this copy next has something to expire.
func (r *Replica) NextExpiry() uint64 {
	return min(r.expiries.toSweep.next(), r.expiries.contended.next(), r.expiries.records.next())
}

// Expiring counts the updates that Expire and ExpireRecords have started, and that have not finished.
func (r *Replica) Expiring() int {
	r.expiries.underWay = slices.DeleteFunc(r.expiries.underWay, func(o *object) bool {
		return o.activity == nil || o.consensus == nil || !o.consensus.busy()
	})
	return len(r.expiries.underWay)
}

// Expire starts an update for up to limit objects that a sweep had to leave. The copy must be a voting member.
func (r *Replica) Expire(limit int) (started int) {
	if len(r.expiries.contended) == 0 { // as in most shards, and the clock is not free to read
		return 0
	}
	for now := r.host.Time(); started < limit && r.expiries.contended.next() <= now; started++ {
		e := r.expiries.contended[0]
		e.postpone(now, ExpiryTimeout)
		if r.Withholds(e.name) {
			continue
		}
		r.expiries.underWay = append(r.expiries.underWay, r.activate(e.name))
		r.Update(e.name, deleteIfExpiresAt(e.expires), r.host.Now()+ExpiryTimeout, func(Result) {})
	}
	return started
}

// ExpireRecords starts to delete up to limit proposals and pages of outcomes that are no
// longer needed. The copy must be a voting member.
func (r *Replica) ExpireRecords(limit int) (started int) {
	for now := r.host.Time(); started < limit && r.expiries.records.next() <= now && r.mayForget(); {
		e := r.expiries.records[0]
		// The wait counts from now. In a backlog, each member thus starts with its own share.
		if wait := r.Turn(quorum.HashName(e.name)); wait > 0 && !e.waiting {
			e.waiting = true
			e.postpone(now, wait)
			continue
		}
		started++
		e.postpone(now, ExpiryTimeout)
		r.expireRecord(e.name)
	}
	return started
}

// Turn is how long this member leaves a task to those that are up and come before it. key picks their order.
func (r *Replica) Turn(key uint64) (wait time.Duration) {
	rank := func(id quorum.ServerID) uint64 { return quorum.Mix(key ^ uint64(id)) }
	for _, id := range r.view.Current.Members {
		if rank(id) < rank(r.self) && !r.suspect(id) {
			wait += expiryStagger
		}
	}
	return wait
}

func (r *Replica) expireRecord(name string) {
	object, isProposal := strings.CutPrefix(name, proposalPrefix)
	if !isProposal {
		tag := r.known.Get(name).latest
		tag.RMW++ // a page has no other writer, so this needs no agreement
		r.keepInternal(name, Version{tag, Value{Deleted: true}})
		return
	}
	// Only a new ballot is late enough to retire the state. A rival that has just
	// prepared one is left to finish.
	rival := r.known.Get(promisePrefix+object).latest.Time+uint64(ExpiryTimeout.Microseconds()) > r.host.Time()
	if o := r.activate(object); !rival && (o.consensus == nil || !o.consensus.busy()) {
		r.expiries.underWay = append(r.expiries.underWay, o)
		r.startSequencer(o)
		r.sequence(o, request{update: &Update{Action: retire}, origin: r.self}, r.host.Now()+ExpiryTimeout, nil)
	}
}

func (c *consensus) busy() bool {
	return len(c.submitted) > 0 || c.sequencer != nil && c.sequencer.busy()
}
