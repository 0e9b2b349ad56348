package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// spoilProposal makes the record of a counter's last update unreadable on every disk.
func (s scene) spoilProposal(o *counter) {
	name := proposalOf(o)
	for _, m := range s.machines {
		record := m.disk.others[name]
		s.require(!record.Tag.IsZero() && !record.Value.Deleted, "there is no record to damage")
		record.damaged = true
		m.disk.others[name] = record
	}
	for _, m := range s.machines { // which empties its caches
		s.stop(m)
		s.heal(m)
		s.runFor(2 * time.Second)
	}
}

// An update that meets the lost record opens a ballot, and no sweep can delete the object until that is closed.
func TestALostRecordOfAFinishedUpdateStopsNothing(t *testing.T) {
	for _, copies := range []int{3, 5} {
		for at := range quorum.ServerID(copies) {
			for _, oneDown := range []bool{false, true} {
				m := plain
				m.Replicas, m.Servers = copies, copies
				playWith(t, m, func(s scene) {
					o := s.mortal(20 * time.Second)
					s.runFor(time.Second)
					s.spoilProposal(o)
					if oneDown {
						s.stop(s.machines[(int(at)+1)%copies])
						s.runFor(2 * time.Second)
					}
					p, add := s.listener(at+1), s.newCounterCall(o, addTo)
					s.attemptAt(p, add, 2*time.Second)
					s.runFor(25 * time.Second)
					listed, gone := false, false
					p.run(func() {
						p.do(node.Request{Op: node.Scan, Name: o.name, Limit: 10, Timeout: time.Second}, func(r node.Reply) {
							listed = r.Status == register.OK && !slices.Contains(r.Names, o.name)
						})
						p.do(node.Request{Op: node.Read, Name: o.name, Timeout: time.Second}, func(r node.Reply) {
							gone = r.Status == register.OK && (r.Version.Value.Deleted || r.Version.Tag.IsZero())
						})
					})
					s.runFor(2 * time.Second)
					s.require(listed, "the listing has failed, or shows an overdue object")
					s.require(gone, "the read has failed, or shows an overdue object")
					s.require(add.succeeded, "the add has failed")
				})
			}
		}
	}
}

// lists reports whether a listing that begins at o succeeds.
func (s scene) lists(o *counter) (ok bool) {
	p := s.listener(1)
	p.run(func() {
		p.do(node.Request{Op: node.Scan, Name: o.name, Limit: 10, Timeout: 5 * time.Second}, func(r node.Reply) { ok = r.Status == register.OK })
	})
	s.runFor(6 * time.Second)
	return ok
}

// Every server is killed once the update is acknowledged, before its ballot is closed. All of them come back.
func TestALostRecordOfAnOpenBallotStopsNoListing(t *testing.T) {
	play(t, func(s scene) {
		o := s.mortal(20 * time.Second)
		s.awaitDone(time.Second, "the update", func() bool {
			return !o.told.IsZero() && !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.disk.others[proposalOf(o)].Tag.IsZero() })
		})
		for _, m := range s.machines {
			s.stop(m)
		}
		s.spoilProposal(o)
		s.require(s.lostOpenProposal(o), "the ballot has been closed")
		s.runFor(5 * time.Minute)
		s.require(s.lists(o), "a listing fails, minutes after the object fell due and with every member up")
		s.require(s.succeedsAt(s.listener(1), s.newCounterCall(o, writeCounter)), "a plain write has failed")
		s.require(s.lists(o), "a listing fails after a plain write")
	})
}
