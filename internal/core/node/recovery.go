package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// recovery restarts the shards that have lost their majority, for an operator who
// accepts that the lost servers' data is gone. It has three steps:
//
//  1. BeginRecovery and AskUnheard take a census. Every running server reports its
//     views, and the copies that it has of shards that don't name it.
//  2. Salvage merges those copies into one server's copy of each lost shard.
//  3. Recover forces a new configuration on each lost shard, without agreement.
//
// Invariant: a recovered object is at the newest version that any running server had,
// whether as a member, a newcomer, a leaver, an orphan or on a set-aside disk. The order
// of the steps keeps it. A forced view overrules all others, and whoever it leaves out
// drops its copy, so nothing may be forced while a copy is unknown or unmerged.
type recovery struct {
	*env
	members *membership
	shards  *shardTable
	handoff *handoff

	// census is nil unless a recovery has begun. Each list is ordered newest first.
	census map[quorum.Shard][]strayCopy
}

// strayCopy is a StrayCopy, as the recovering server has noted it.
type strayCopy struct {
	reconfig.Source
	asOf uint64
}

// strays lists this server's copies of shards that don't name it, or in which it has amnesia.
func (r *recovery) strays() (copies []StrayCopy) {
	for _, s := range r.shards.all {
		if s.Copy() != nil && (!s.View().Has(r.id) || s.HasAmnesia()) {
			copies = append(copies, StrayCopy{Shard: s.id, AsOf: s.AsOf()})
		}
		for _, c := range r.handoff.setAsideCopies(s) {
			copies = append(copies, StrayCopy{Shard: s.id, Disk: c.Disk, AsOf: c.AsOf})
		}
	}
	return copies
}

// caughtUpWith notes that this server has all of a peer's views, and enters the peer's
// copies in the census. Only its first report counts, so that targets don't change.
func (r *recovery) caughtUpWith(peer quorum.ServerID, copies []StrayCopy) {
	s := r.members.servers[peer]
	if s == nil || s.caughtUp {
		return
	}
	if s.caughtUp = true; r.census != nil {
		r.count(peer, copies)
	}
}

func (r *recovery) count(server quorum.ServerID, copies []StrayCopy) {
	for _, c := range copies {
		list := append(r.census[c.Shard], strayCopy{reconfig.Source{Server: server, Disk: c.Disk}, c.AsOf})
		slices.SortFunc(list, func(a, b strayCopy) int {
			return cmp.Or(cmp.Compare(b.asOf, a.asOf), cmp.Compare(a.Disk, b.Disk), cmp.Compare(a.Server, b.Server))
		})
		r.census[c.Shard] = list
	}
}

// lostTo returns a test of whether a server is lost to one shard. A server with amnesia in
// that shard is, since it will never vote. A running server is not lost to its other shards.
func (r *recovery) lostTo(s *shard, lost quorum.Set) func(quorum.ServerID) bool {
	return func(id quorum.ServerID) bool { return s.forgottenBy(id) || lost.Has(id) && r.members.gone(id) }
}

// lostShards lists the shards that have no quorum without the lost servers.
func (r *recovery) lostShards(lost quorum.Set) []*shard {
	return slices.DeleteFunc(slices.Clone(r.shards.all), func(s *shard) bool {
		return s.View().Quorum(func(id quorum.ServerID) bool { return !r.lostTo(s, lost)(id) })
	})
}

// heirs is the configuration that a lost shard restarts with. The first heir takes in
// the stray copies. There is none if no copy at all has survived.
//
// Any surviving member may be alone in having a write, so the only majority of the
// heirs is all those members. Beyond two, lost servers make up the numbers for that,
// and re-replication soon replaces them.
func (r *recovery) heirs(s *shard, lost quorum.Set) []quorum.ServerID {
	view, isLost := s.View(), r.lostTo(s, lost)
	members := slices.DeleteFunc(slices.Clone(view.Members()), isLost)
	survivors := len(members)
	if i := slices.IndexFunc(members, func(id quorum.ServerID) bool { return !view.Newest().IsStandIn(id) && view.Current.Has(id) }); i > 0 {
		members[0], members[i] = members[i], members[0] // only a whole copy can tell which old values were deleted
	}
	if strays := r.census[s.id]; survivors == 0 && len(strays) > 0 {
		return r.soleHeir(s, strays)
	}
	for _, id := range view.Members() {
		if survivors > 2 && len(members) < 2*survivors-1 && isLost(id) {
			members = append(members, id)
		}
	}
	return members
}

// soleHeir is for a shard with no surviving member. It prefers the server with the newest copy.
// A server with amnesia won't do, because it could not tell the forced view from one of its past.
func (r *recovery) soleHeir(s *shard, strays []strayCopy) []quorum.ServerID {
	for _, c := range strays {
		if !s.forgottenBy(c.Server) {
			return []quorum.ServerID{c.Server}
		}
	}
	for _, m := range r.members.running {
		if m.State == placement.Live && !s.forgottenBy(m.ID) {
			return []quorum.ServerID{m.ID}
		}
	}
	return nil
}

// salvage merges a shard's stray copies into its first heir, one at a time and newest first.
func (r *recovery) salvage(s *shard, lost quorum.Set) (done bool, err error) {
	for _, c := range r.census[s.id] {
		heirs := r.heirs(s, lost)
		if len(heirs) == 0 {
			return false, fmt.Errorf("every running server has lost its record of shard %d: add a new server to take it over", s.id)
		}
		heir := heirs[0]
		switch state := s.Salvage(reconfig.Recovery, c.Source, heir); {
		case r.members.gone(heir):
			return false, fmt.Errorf("server %v, which has a copy of shard %d, has stopped: start it, or try again without it", heir, s.id)
		case state == reconfig.Salvaged:
		case r.members.gone(c.Server):
			return false, fmt.Errorf("server %v, which has a copy of shard %d, has stopped: start it, or try again without it", c.Server, s.id)
		default:
			return false, nil
		}
	}
	return true, nil
}

// BeginRecovery starts a census. Salvage and Recover refuse until every running
// server has answered it.
func (n *Node) BeginRecovery() {
	r := n.recovery
	for _, s := range n.members.servers {
		s.caughtUp = false
	}
	for _, s := range n.shards.all {
		s.CancelSalvage(reconfig.Recovery)
	}
	r.census = map[quorum.Shard][]strayCopy{}
	r.count(r.id, r.strays())
}

// AskUnheard asks the servers that have not answered the census, and lists them. A server that
// has no cluster yet is waited for too. It is about to join, and may have a set-aside disk.
func (n *Node) AskUnheard() (unheard []quorum.ServerID) {
	for _, m := range n.members.running {
		if m.ID != n.env.id && (m.Cluster == n.Cluster() || m.Cluster == 0) && !n.members.servers[m.ID].caughtUp {
			n.directory.askForViews(m.ID)
			unheard = append(unheard, m.ID)
		}
	}
	return unheard
}

// Salvage merges the stray copies of the shards that Recover would restart. It must be
// called again and again until no shard is pending.
func (n *Node) Salvage(lost quorum.Set) (pending int, err error) {
	defer n.env.finishEvent()
	if err := n.checkLoss(lost); err != nil {
		return 0, err
	}
	for _, s := range n.recovery.lostShards(lost) {
		done := len(n.recovery.census[s.id]) == 0
		if pending < maxSalvages {
			if done, err = n.recovery.salvage(s, lost); err != nil {
				return 0, err
			}
		}
		if !done {
			pending++
		}
	}
	return pending, nil
}

// Recover forces a new start on every shard that has no quorum without the lost servers.
func (n *Node) Recover(lost quorum.Set) (recovered []quorum.Shard, err error) {
	defer n.env.finishEvent()
	if pending, err := n.Salvage(lost); err != nil {
		return nil, err
	} else if pending > 0 {
		return nil, fmt.Errorf("%w, for %d shards", ErrSalvaging, pending)
	}
	for _, s := range n.recovery.lostShards(lost) {
		s.Force(n.recovery.heirs(s, lost))
		recovered = append(recovered, s.id)
	}
	n.recovery.census = nil
	return recovered, nil
}

// ErrSalvaging is how Recover refuses until Salvage has finished.
var ErrSalvaging = errors.New("the surviving copies are still being merged")

// checkLoss refuses a recovery that could throw away data which the operator has not given up.
func (n *Node) checkLoss(lost quorum.Set) error {
	if n.recovery.census == nil {
		return errors.New("another recovery has just finished: look at the status, and try again if need be")
	}
	if silent := n.AskUnheard(); len(silent) > 0 {
		return fmt.Errorf("server %v has not said what it knows: try again, or stop it", silent[0])
	}
	h := n.Health()
	for _, id := range lost {
		if h.Load[id] == 0 {
			return fmt.Errorf("server %v holds no shard", id)
		}
		if n.members.servers[id].running && h.Forgotten[id] == 0 {
			return fmt.Errorf("server %v is running", id)
		}
	}
	// A server that is down may be alone in knowing of a move, and in having its data.
	for _, s := range h.Servers {
		if h.Load[s.ID] > 0 && !n.members.servers[s.ID].running && !lost.Has(s.ID) {
			return fmt.Errorf("server %v is down too, and may have newer data: start it, or name it as lost", s.ID)
		}
	}
	return nil
}
