package node

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// rivals keeps apart the followers of two recoveries that knew nothing of each other, as when a snapshot has forgotten the first.
// Nothing shows which was the later, so neither side learns the other's views, and an operator chooses (giveway.go). See journal/rival-recoveries.md.
//
// Invariant: a server hears a peer only if it follows all of that peer's recoveries, which it saves ahead of any view that they bring.
//
// A side that is serving goes on beside rivals that have only just started. In any other meeting both halt. A halted
// server hears nobody and takes no call. That lasts while its rival is away, or a cut would let both sides serve.
type rivals struct {
	*env
	diskCheck  *diskCheck
	cataloguer *cataloguer

	met     map[quorum.ServerID]rollback.Standing // as each last said
	wayOut  rollback.Word
	clash   bool
	yielded bool
	halted  bool
	tellAt  time.Duration
}

var errHalted = errors.New("this server has met the followers of a rival recovery: see 'theseus status'")

func (r *rivals) standing() rollback.Standing {
	switch {
	case r.yielded:
		return rollback.Yielded
	case r.diskCheck.unopposed:
		return rollback.Serving
	default:
		return rollback.Starting
	}
}

func (r *rivals) side() rollback.Side {
	side := rollback.Side{Recoveries: r.shards.config.Recoveries, Standing: r.standing(), Halted: r.halted}
	if entries := r.cataloguer.known.Entries; len(side.Recoveries) > 0 {
		side.EarlierSpaces = max(0, len(entries)-rollback.MaxSpaceIDs)
		for _, e := range entries[side.EarlierSpaces:] {
			side.SpaceIDs = append(side.SpaceIDs, e.ID)
		}
	}
	return side
}

func (r *rivals) meet(id quorum.ServerID, theirs rollback.Side) (mayLink bool) {
	if r.shards.config.Recoveries.Rivals(theirs.Recoveries) {
		r.met[id], r.wayOut, r.clash = theirs.Standing, r.shards.config.Recoveries.WayOut(theirs.Recoveries), r.side().Clashes(theirs)
		r.yielded = r.yielded || theirs.Standing == rollback.Serving && r.standing() == rollback.Starting
	} else {
		delete(r.met, id)
	}
	r.halted = r.yielded
	for _, standing := range r.met {
		r.halted = r.halted || standing.Halts(r.standing()) && plant.Bug != "rivals serve beside each other"
	}
	_, isRival := r.met[id]
	return !isRival && !r.halted && !theirs.Halted
}

// follow saves recoveries that are new to this server. The host then tells its peers, ahead of any further message.
func (r *rivals) follow(recoveries ...rollback.Recovery) {
	if config := &r.shards.config; r.shards.started() && !config.Recoveries.Include(recoveries) {
		config.Recoveries = config.Recoveries.With(recoveries...)
		r.wrote(r.host.SaveClusterConfig(*config))
	}
}

// review has a halted server greet every other, so that all its rivals know of it, and it learns when they yield.
func (r *rivals) review() {
	maps.DeleteFunc(r.met, func(id quorum.ServerID, standing rollback.Standing) bool {
		return r.members.Gone(id) && !r.halted && !standing.Halts(r.standing())
	})
	if r.halted && r.Now() >= r.tellAt {
		r.tellAt = r.Now() + timing.Stall
		for _, m := range r.members.running {
			if m.ID != r.id {
				r.host.Connect(m.ID)
			}
		}
	}
}

// hasYielded reports whether a server is a rival that no start need wait for.
func (r *rivals) hasYielded(id quorum.ServerID) bool { return r.met[id] == rollback.Yielded }

// Side is what the host tells peers in each handshake. It must shake hands again on open links whenever
// Disk.SaveClusterConfig brings other Recoveries, before it sends anything more.
func (n *Status) Side() rollback.Side { return n.rivals.side() }

// Meet takes a peer's Side, first of all in a handshake. If it reports false, the host must refuse
// the link without checking the peer's disk: a rival's may have gone back, and yet be the one to keep.
func (n *Node) Meet(id quorum.ServerID, theirs rollback.Side) bool { return n.rivals.meet(id, theirs) }

// Follow takes the recoveries of a peer that has passed Meet and Admit.
func (n *Node) Follow(theirs rollback.Recoveries) { n.rivals.follow(theirs...) }

// Follows reports whether the node may be given the messages of a peer that has told of these recoveries.
// One with no cluster takes them from the cluster config, with its first views.
func (n *Node) Follows(theirs rollback.Recoveries) bool {
	return len(theirs) == 0 || !n.shards.started() || n.shards.config.Recoveries.Include(theirs)
}

// Rivals lists the servers that follow a rival recovery, and reports whether this server has halted for them.
func (n *Status) Rivals() (ids []quorum.ServerID, halted bool) {
	return slices.Sorted(maps.Keys(n.rivals.met)), n.rivals.halted
}
