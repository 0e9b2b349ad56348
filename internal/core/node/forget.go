package node

import (
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/plant"
)

// This file ends the wait of a catch-up for a server that will never answer. See journal/forget.md.

// Forget is Recover for servers whose processes are dead and whose disks are destroyed. It accepts no loss, so it forces
// no view and only ends waits. It returns the shards that it has left alone because their other members are no quorum.
//
// Nothing remembers that a server was forgotten, beyond the catch-ups that are under way.
func (n *Operator) Forget(destroyed quorum.Set) (lost []quorum.Shard, err error) {
	defer n.finishEvent()
	for _, id := range destroyed {
		if !n.members.Gone(id) && plant.Bug != "forget takes a running server for destroyed" {
			return nil, fmt.Errorf("server %v is running, or was until a moment ago", id)
		}
	}
	holders := slices.DeleteFunc(slices.Clone(destroyed), func(id quorum.ServerID) bool { return !n.holds(id) })
	if len(holders) == 0 {
		return nil, nil
	}
	if n.recovery != nil {
		n.recovery.SparesLost = true
	}
	if err := n.finishSalvage(holders); err != nil {
		return nil, err
	}
	for _, s := range n.shards.all {
		if n.recovery.HasLostMajority(s.rescue, holders) {
			lost = append(lost, s.id)
		}
	}
	if plant.Bug == "forget ends a wait in a shard that has lost its majority" {
		n.excuse(holders, slices.Sorted(slices.Values(n.recovery.Spared)))
		return lost, nil
	}
	n.excuse(holders, slices.Sorted(slices.Values(slices.Concat(lost, n.recovery.Spared))))
	return lost, nil
}

// KnowsPeers reports whether the server has been up for long enough to take a census for Forget. That is before it is Ready, which may be what the wait delays.
func (n *Status) KnowsPeers() bool { return n.shards.started() && n.diskCheck.voting }

// Excuse lets the copies of all running servers catch up without the lost ones, wherever this server's views name those, except in
// the given shards. It must follow Recover or Forget, for their census. Messages may be lost, so see Awaits.
func (n *Operator) Excuse(lost quorum.Set, except []quorum.Shard) {
	defer n.finishEvent()
	n.excuse(lost, except)
}

// Awaits reports whether Excuse must be repeated.
func (n *Operator) Awaits(lost quorum.Set, except []quorum.Shard) bool {
	concerned := func(id quorum.Shard) bool {
		_, excepted := slices.BinarySearch(except, id)
		return !excepted && int(id) < n.status().Shards() && slices.ContainsFunc(lost, n.status().View(id).Has)
	}
	return slices.ContainsFunc(n.status().Waits(), func(w Wait) bool {
		return slices.ContainsFunc(w.For, lost.Has) && slices.ContainsFunc(w.Shards, concerned)
	})
}

func (n *Operator) excuse(lost quorum.Set, except []quorum.Shard) {
	for _, s := range n.shards.all {
		if _, excepted := slices.BinarySearch(except, s.id); excepted {
			continue
		}
		for _, id := range lost {
			if !s.View().Has(id) {
				continue
			}
			for _, waiter := range s.rescue.CatchingUp() {
				if waiter != n.id {
					s.Tell(waiter, &reconfig.Excuse{Members: []quorum.ServerID{id}})
				}
			}
			n.diskCheck.excuse(s, s.View().Epoch(), []quorum.ServerID{id})
		}
	}
}

// excuse holds from the view in which it was given. A disk that has gone back may still be in an older one, from before the lost
// server left the shard. Without that server it would never hear of the handover, and could form a quorum with a member that missed it.
func (c *diskCheck) excuse(s *shard, given quorum.Epoch, lost []quorum.ServerID) {
	if !c.unproven || !s.Muted() || s.View().Epoch() < given {
		return
	}
	excused := c.excused[s.id]
	for _, id := range lost {
		excused.Add(id)
	}
	c.excused[s.id] = excused
}

// excusedIn leaves out a named server that is running after all, unless it has amnesia in the shard.
func (c *diskCheck) excusedIn(s *shard) quorum.Set {
	excused := slices.Clone(c.excused[s.id])
	if plant.Bug == "an excuse holds in every shard and view" {
		excused = slices.Concat(c.excused[0], c.excused[1])
	}
	return slices.DeleteFunc(excused, func(id quorum.ServerID) bool { return !c.members.Gone(id) && !s.rescue.ForgottenBy(id) })
}
