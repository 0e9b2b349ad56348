package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// No client can write the catalogue's object, so a member does that if the value or its proposal stays damaged.
//
// A value that no member can read is made again from the servers' own copies. Every server that runs or has a seat
// must first have given its own. If only other servers knew of a space, it yields to any that is made later (catalogue.Entry.Era).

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
		ch.swapIf(update.IfUnreadable, value.Tag, c.known.Next(), func() { ch.end(nil) })
	})
}

func (c *cataloguer) everyoneIn(answered quorum.Set) bool {
	all := c.shards.members(func(*shard) bool { return true })
	for _, m := range c.members.running {
		if m.Cluster == c.node.Cluster() {
			all.Add(m.ID)
		}
	}
	return !slices.ContainsFunc(all, func(id quorum.ServerID) bool { return !answered.Has(id) })
}
