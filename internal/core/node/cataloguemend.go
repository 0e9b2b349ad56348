package node

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/plant"
)

// No client can write the catalogue's object, so a member does that if the value or its proposal stays damaged.
//
// A value that no member can read is made again from the servers' own copies. Every server that runs or has a seat
// must first have given its own.
//
// Invariant: only an operator replaces the value by a catalogue that may lack some of it. A space
// that only absent servers knew of then yields to any that is made later (catalogue.Entry.Era).

// mender is a member's attempt at that.
type mender struct {
	damagedAt time.Duration // when the damage was first seen, or the last attempt ended; zero if there is none
	change    *spaceChange  // outside the queue, whose first may be waiting for a read
}

// mendIfDamaged runs at each tick. It leaves time for an ordinary repair, and for the calls that read the value before its damage.
func (c *cataloguer) mendIfDamaged() {
	s, m := c.shard(), &c.mender
	if !s.Serves() || s.Copy().Damaged() == 0 || m.change != nil {
		m.damagedAt = 0
		return
	}
	value, proposal := s.Copy().Entry(register.CatalogueName), s.Copy().Entry(update.ProposalRecord(register.CatalogueName))
	if !value.Damaged && !proposal.Damaged {
		m.damagedAt = 0
		return
	}
	if m.damagedAt = cmp.Or(m.damagedAt, c.Now()); c.Now()-m.damagedAt < timing.Gossip {
		return
	}
	writeAgain := func(ch *spaceChange) { ch.swap(ch.base.Next(), func() { ch.end(nil) }) }
	ch := &spaceChange{cataloguer: c, decide: writeAgain, done: func(error) { m.change = nil }}
	m.change = ch
	c.After(timing.Gossip, func() { ch.end(nil) })
	if !value.Damaged {
		ch.try()
		return
	}
	ch.poll(false, c.everyoneIn, func(quorum.Set) {
		if c.includes(value.Tag) || plant.Bug == "a catalogue is mended from older copies" {
			ch.replaceUnreadable(value.Tag)
		}
	})
}

func (ch *spaceChange) replaceUnreadable(tag register.Tag) {
	ch.swapIf(update.IfUnreadable, tag, ch.known.Next(), func() { ch.end(nil) })
}

// PutBackCatalogue is PutBack for the catalogue, which gets all that the servers know, though none may have this version.
func (n *Operator) PutBackCatalogue(unreadable register.Tag, done func(Reply)) {
	defer n.finishEvent()
	reply := status(register.Unavailable)
	if !n.shards.started() {
		done(reply)
		return
	}
	ch := &spaceChange{cataloguer: n.cataloguer, decide: func(ch *spaceChange) { ch.end(ErrSpaceRefused) }} // it has been read
	m := &n.cataloguer.mender
	if m.change != nil {
		m.change.end(ErrSpaceUnanswered)
	}
	m.change = ch
	ch.done = func(err error) {
		if m.change = nil; err == nil {
			reply.Status, reply.Verdict = register.OK, update.Applied
		} else if errors.Is(err, ErrSpaceRefused) {
			reply.Status, reply.Verdict = register.OK, update.ConditionFailed
		}
		done(reply)
	}
	n.After(timing.Gossip, func() { ch.end(ErrSpaceUnanswered) })
	ch.poll(false, ch.everyoneIn, func(quorum.Set) { ch.replaceUnreadable(unreadable) })
}

func (c *cataloguer) everyoneIn(answered quorum.Set) bool {
	all := c.shards.members(func(*shard) bool { return true })
	for _, m := range c.members.running {
		if m.Cluster == c.node.Status().Cluster() {
			all.Add(m.ID)
		}
	}
	return !slices.ContainsFunc(all, func(id quorum.ServerID) bool { return !answered.Has(id) })
}
