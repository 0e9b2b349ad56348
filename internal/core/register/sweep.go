package register

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// A sweep deletes many expired objects in one round trip, with one write each. It is a
// first phase of Paxos for all of them at once, and it needs no second phase.
//
// The danger is an update that renews a version while a sweep deletes it. Both would make
// that version's successor. Two rules keep them apart:
//
//  1. No ballot is open. A sequencer closes its ballot when it is idle, and a quorum has stored
//     all that it proposed. A sweep names the last ballot that it knows of, which must be closed.
//     A member objects if it has a later version, or knows of a later ballot. A ballot that can
//     already propose has promises from a quorum, so one member of the sweep's quorum objects.
//  2. Every later ballot makes the same delete. A member that agrees raises Horizon.Expired
//     first, and sends that with its promises. A sequencer deletes a version that expires by
//     then before it applies any update, and under the same tag.
//
// Once a quorum of one view has agreed, the tombstone is therefore the only possible
// successor, and anyone may store it. Package reconfig sends the messages (reconfig/sweep.go).
// spec/sweep.pml models this.

// closeAfter is how long a sequencer is idle before it closes its ballot.
const closeAfter = 250 * time.Millisecond

// closed is the promise that stands for a closed ballot. It is above that ballot and below every
// later one. It is a fact about the ballot, so a copy may be given it by any other.
func closed(ballot Tag) Tag {
	ballot.RMW = 1
	return ballot
}

func isOpen(ballot Tag) bool { return !ballot.IsZero() && ballot != closed(ballot) }

// closeWhenIdle is called when all of a sequencer's proposals so far are chosen and stored.
func (r *Replica) closeWhenIdle(o *object, s *sequencer) {
	if s.current.Value.Expires == 0 { // no sweep will ask
		return
	}
	last := s.last
	r.later(closeAfter, o, func(o *object) {
		if o.updates().sequencer != s || s.last != last || s.busy() {
			return
		}
		o.consensus.sequencer = nil
		promise, v := r.activate(promisePrefix+o.name), Version{closed(s.ballot), Value{Deleted: true}}
		r.keepInternal(promise.name, v)
		for _, id := range r.view.Members() {
			if id != r.self {
				r.send(promise, id, Message{Kind: Store, Tag: v.Tag, Value: v.Value})
			}
		}
	})
}

// lastBallot is the highest ballot that this copy knows of for the named object, as closed if it is.
func (r *Replica) lastBallot(name string) Tag {
	return higher(r.known.Get(promisePrefix+name).latest, ballotOf(r.known.Get(proposalPrefix+name).latest))
}

// Batch is the versions that one sweep would delete.
type Batch struct {
	Entries []Entry
	Ballots []Tag  // for each entry, the last ballot, which is closed or zero
	Expired uint64 // the latest expiry among them
}

// QuorumRoundTrip is how long a sweep takes if nothing is queued.
func (r *Replica) QuorumRoundTrip() time.Duration {
	return r.roundTrip(r.nearestQuorum(nil, nil, r.view, func(quorum.ServerID) bool { return false }))
}

// Due takes up to limit objects from the schedule for a sweep, and reports whether more are due.
// key picks the order in which the members take their turns.
func (r *Replica) Due(key uint64, limit int) (b Batch, more bool) {
	q, now := &r.expiries.toSweep, r.host.Time()
	if q.next() > now {
		return b, false
	}
	until := now
	if !r.Followed() { // or else watchers are waiting for this very copy
		until -= min(now, uint64(r.Turn(key).Microseconds()))
	}
	for ; limit > 0 && q.next() <= until; limit-- {
		e := (*q)[0]
		ballot := r.lastBallot(e.name)
		if isOpen(ballot) {
			r.contend(e)
			continue
		}
		e.postpone(now, ExpiryTimeout)
		b.Entries = append(b.Entries, Entry{Name: e.name, Tag: r.known.Get(e.name).latest})
		b.Ballots, b.Expired = append(b.Ballots, ballot), max(b.Expired, e.expires)
	}
	return b, q.next() <= until
}

// ObjectsToSweep reports whether this copy has an objection to a sweep of e. It has one if the
// version in e may have a successor other than its tombstone, given the sweep's last ballot.
// The caller must raise Horizon.Expired in the same event.
func (r *Replica) ObjectsToSweep(e Entry, ballot Tag) bool {
	s := r.known.Get(e.Name)
	if s.deleted && s.latest == r.tombstoneAfter(e.Tag).Tag {
		return false
	}
	return e.Tag.Less(s.latest) || ballot.Less(r.lastBallot(e.Name))
}

// Contend leaves a version to Expire, because a member has objected to its sweep.
func (r *Replica) Contend(swept Entry) {
	if e := r.expiries.byName[swept.Name]; e != nil && r.known.Get(e.name).latest == swept.Tag {
		r.contend(e)
	}
}

// Swept deletes a version whose sweep a quorum has agreed to.
func (r *Replica) Swept(e Entry) {
	if v := r.tombstoneAfter(e.Tag); r.known.Get(e.Name).latest.Less(v.Tag) {
		r.Keep(e.Name, v)
	}
}
