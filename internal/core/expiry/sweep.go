package expiry

import (
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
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
// successor, and anyone may store it.
//
// A member agrees only if it has the very version. A plain write that only a minority has seen may
// yet be moved to another tag by its retry, and then must not have been seen to expire.
//
// Package reconfig sends the messages (reconfig/sweep.go).
// spec/sweep.pml models this.

// Batch is the versions that one sweep would delete.
type Batch struct {
	Entries []register.Entry
	Ballots []register.Tag // for each entry, the last ballot, which is closed or zero
	Expired uint64         // the latest expiry among them
}

// Due takes up to limit objects from the schedule for a sweep, and reports whether more are due.
// key picks the order in which the members take their turns.
func (s *Schedule) Due(key uint64, limit int) (b Batch, more bool) {
	q, now := &s.toSweep, s.host.Time()
	if q.next() > now {
		return b, false
	}
	until := now
	switch {
	case s.feed.Followed(0): // watchers are waiting for this very copy
	case s.Awaited(ForRead):
		until = uint64(ForRead) // the rest of the shard is in no hurry
	default:
		until -= min(now, uint64(s.Turn(key).Microseconds()))
	}
	for ; limit > 0 && q.next() <= until; limit-- {
		e := (*q)[0]
		if e.expires > now && plant.Bug != "what an unconfirmed clock has hastened is swept" { // it was hastened by a clock that has since been set back
			e.moveTo(q, e.expires)
			s.feed.Wake(e.name)
			continue
		}
		ballot, open := s.updates.LastBallot(e.name)
		if open {
			s.contend(e)
			continue
		}
		e.postpone(now, timing.Stall)
		b.Entries = append(b.Entries, register.Entry{Name: e.name, Tag: s.reg.Entry(e.name).Tag})
		b.Ballots, b.Expired = append(b.Ballots, ballot), max(b.Expired, e.expires)
	}
	return b, q.next() <= until
}

// ObjectsToSweep reports whether this copy has an objection to a sweep of e. It has one if it lacks the
// version in e, or if that may have a successor other than its tombstone, given the sweep's last ballot.
// The caller must raise Horizon.Expired in the same event.
func (s *Schedule) ObjectsToSweep(e register.Entry, ballot register.Tag) bool {
	latest := s.reg.Entry(e.Name)
	if latest.Deleted && latest.Tag == s.updates.TombstoneAfter(e.Tag).Tag {
		return false
	}
	last, _ := s.updates.LastBallot(e.Name)
	return latest.Tag != e.Tag && !(plant.Bug == "a member agrees to sweep a version that it lacks" && latest.Tag.Less(e.Tag)) ||
		ballot.Less(last) && plant.Bug != "a sweep ignores later ballots"
}

// Contend leaves a version to Expire, because too many members have objected to its sweep.
func (s *Schedule) Contend(swept register.Entry) {
	if e := s.byName[swept.Name]; e != nil && s.reg.Entry(e.name).Tag == swept.Tag {
		s.contend(e)
	}
}

// Swept deletes a version whose sweep a quorum has agreed to.
func (s *Schedule) Swept(e register.Entry) {
	if v := s.updates.TombstoneAfter(e.Tag); s.reg.Entry(e.Name).Tag.Less(v.Tag) {
		s.reg.Keep(e.Name, v)
	}
}
