package node

import (
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// A home that is dark may be only cut off, and still taking writes. To give its servers up would give its spaces two
// histories. So a recovery can spare whole spaces, and those servers then hold up only the others that they have a seat in.

// SpareAllBut confines the recovery that has begun to these spaces, if any are named. It returns the other shards.
func (n *Operator) SpareAllBut(names []string) ([]quorum.Shard, error) {
	chosen := map[int]bool{}
	for _, name := range names {
		if name == space.Default {
			name = ""
		}
		sp := n.status().Spaces().Named(name)
		if sp == nil {
			return nil, fmt.Errorf("no running server knows of a space %.80q", name)
		}
		chosen[sp.Number] = true
	}
	return n.spare(func(number int) bool { return len(names) > 0 && !chosen[number] }), nil
}

// SpareForDarkHomes keeps Forget from the spaces that a dark home holds up. It returns their shards.
func (n *Operator) SpareForDarkHomes(destroyed quorum.Set) []quorum.Shard {
	seats := n.seatsOf(slices.DeleteFunc(n.inDarkHomes(n.status().Health()), destroyed.Has))
	return n.spare(func(number int) bool { return seats[number] != 0 })
}

func (n *Operator) spare(spared func(number int) bool) (shards []quorum.Shard) {
	for _, s := range n.shards.all {
		if spared(s.space.Number) {
			shards = append(shards, s.id)
		}
	}
	if n.recovery != nil {
		n.recovery.Spared = shards
	}
	return shards
}

// inDarkHomes lists the servers that are down with their home. A member of a shard there counts if nothing says where it was.
func (n *Operator) inDarkHomes(h Health) (ids quorum.Set) {
	for _, id := range h.Lost {
		s := n.shards.all[id]
		for _, member := range s.View().Members() {
			if h.Spaces[s.space.Number].HomeDark && n.members.Gone(member) && n.members.LastRegion(member) == "" {
				ids.Add(member)
			}
		}
	}
	for _, sp := range h.Spaces {
		for _, s := range h.Servers {
			if sp.HomeDark && sp.Lost > 0 && s.LastRegion() == sp.ActingHome() && n.members.Gone(s.ID) {
				ids.Add(s.ID)
			}
		}
	}
	return ids
}

// seatsOf gives, by a space's number, one of these servers that has a seat there.
func (n *Operator) seatsOf(servers quorum.Set) map[int]quorum.ServerID {
	seats := map[int]quorum.ServerID{}
	for _, id := range servers {
		for _, s := range n.shards.all {
			if s.View().Has(id) {
				seats[s.space.Number] = id
			}
		}
	}
	return seats
}

// checkDarkHomes refuses if one of these servers may have newer data in a space that is not spared.
func (n *Operator) checkDarkHomes(servers quorum.Set) error {
	seats := n.seatsOf(servers)
	for _, sp := range n.status().Spaces().All() {
		if id := seats[sp.Number]; id != 0 && !n.recovery.Spares(quorum.Shard(sp.First)) {
			return fmt.Errorf("server %v is down too, and may have newer data of the space %v. It is in a dark home, which may be only cut off: "+
				"use --spaces to leave out the spaces with that home, and name it as lost only if you give up its copies in the others", id, sp)
		}
	}
	return nil
}
