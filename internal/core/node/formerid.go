package node

import (
	"errors"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// formerIDs runs Forget for the disks that this server has set aside, if a catch-up waits for one of them. Its process
// is dead, and its disk will never vote again, which is all that an operator could say.
//
// That is false if the disk was only a copy, and the original lives. So an id is never forgotten once it has answered this server.
type formerIDs struct {
	*env
	node *Node

	ids      quorum.Set
	tryAt    time.Duration // zero while nobody waits
	lookedAt time.Duration
	counting bool // the node's census is this part's, and no operator's
}

// newFormerIDs is also given the latest, whose disk may have no copy with any objects.
func newFormerIDs(n *Node, latest quorum.ServerID) *formerIDs {
	f := &formerIDs{env: n.env, node: n, ids: quorum.Set{latest}}
	for _, copies := range n.setAside {
		for _, c := range copies {
			f.ids.Add(c.Former)
		}
	}
	f.ids = f.ids.Without(0)
	slices.Sort(f.ids)
	return f
}

// review runs at each tick, and reports whether the next should come soon.
func (f *formerIDs) review() (soon bool) {
	n, now := f.node, f.Now()
	if len(f.ids) == 0 || now-f.lookedAt < timing.SlowPoll {
		return f.counting
	}
	f.lookedAt, f.ids = now, slices.DeleteFunc(f.ids, f.members.TwinIsRunning)
	switch {
	case !f.stopAShard():
		f.endCensus(0)
	case f.tryAt == 0:
		f.tryAt = now + timing.Start // for an original that was only restarting
	case !f.counting && n.recovery == nil && now >= f.tryAt:
		n.BeginRecovery()
		f.counting, f.tryAt = true, now
	case !f.counting:
	case len(n.AskUnheard()) == 0 || now-f.tryAt >= timing.Gossip:
		n.SpareForDarkHomes(f.ids)
		if _, err := n.Forget(f.ids); !errors.Is(err, ErrSalvaging) {
			f.endCensus(now + timing.Gossip) // an excuse may be lost
		}
	}
	return f.counting
}

// stopAShard reports whether some shard has no quorum while a copy waits for one of the ids.
func (f *formerIDs) stopAShard() bool {
	stopped := func(id quorum.Shard) bool {
		return int(id) < len(f.shards.all) && !f.members.hasQuorum(f.shards.all[id])
	}
	return f.node.KnowsPeers() && slices.ContainsFunc(f.node.Waits(), func(w Wait) bool {
		return slices.ContainsFunc(w.For, f.ids.Has) && slices.ContainsFunc(w.Shards, stopped)
	})
}

func (f *formerIDs) endCensus(tryAt time.Duration) {
	if f.counting {
		f.node.EndRecovery()
	}
	f.counting, f.tryAt = false, tryAt
}
