package node

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// maxSalvages bounds the shards that one server has salvaged at once.
const maxSalvages = 32

// SetAsideCopy is a shard's copy on a disk that this server's data folder has set aside.
type SetAsideCopy struct {
	Disk    uint64          // not zero; Disk.LoadSetAside is given it back
	Former  quorum.ServerID // whose disk it was, or zero if that is unknown
	Cluster uint64          // or zero if that is unknown
	AsOf    uint64          // see reconfig.Record.AsOf
}

// handoff keeps the last copies of a shard that has lost its majority from being
// thrown away when their servers are replaced.
//
// Such a shard cannot reconfigure, so no newcomer can take a draining server's seat.
// The draining server has its copy salvaged into an orphan on a live server instead
// (reconfig/orphan.go). The orphan moves on in the same way until an operator recovers
// the shard, or its majority comes back.
//
// A vote cannot be handed on. The majority may only be cut off, and no timeout can show
// otherwise. So a server that has a vote goes on voting after its copy is safe, until
// it is killed or the shard works again. An orphan or a set-aside disk has no vote.
//
// Invariant: a drain ends only when the server has no vote in any shard, and each of its
// other copies is either not needed or synced in full on another server.
type handoff struct {
	*env
	members  *membership
	shards   *shardTable
	setAside map[quorum.Shard][]SetAsideCopy
}

// setAsideCopies lists the shard's copies on this server's set-aside disks.
func (h *handoff) setAsideCopies(s *shard) []SetAsideCopy {
	foreign := func(c SetAsideCopy) bool { return c.Cluster != 0 && c.Cluster != h.shards.config.Cluster() }
	return slices.DeleteFunc(slices.Clone(h.setAside[s.id]), foreign)
}

// tick lets go of orphans that are no longer needed, and hands copies on if the
// server is leaving. It reports whether it has anything under way.
func (h *handoff) tick(leaving bool) (busy bool) {
	active := 0
	for _, s := range h.shards.all {
		switch {
		case !leaving && !s.Orphaned():
		case h.members.hasQuorum(s):
			s.CancelSalvage(reconfig.Handoff)
			s.ProbeQuorum()
		case leaving && active < maxSalvages:
			if source, ok := h.nextSource(s); ok {
				h.handOn(s, source)
				active++
			}
		}
	}
	return active > 0
}

// nextSource is the first of this server's copies of s that has yet to be handed on.
func (h *handoff) nextSource(s *shard) (reconfig.Source, bool) {
	if own := (reconfig.Source{Server: h.id}); s.Copy() != nil && !h.handedOn(s, own) {
		return own, true
	}
	for _, c := range h.setAsideCopies(s) {
		if source := (reconfig.Source{Server: h.id, Disk: c.Disk}); !h.handedOn(s, source) {
			return source, true
		}
	}
	return reconfig.Source{}, false
}

func (h *handoff) handedOn(s *shard, source reconfig.Source) bool {
	target, state := s.SalvageOf(reconfig.Handoff, source)
	return state == reconfig.Salvaged && !h.members.gone(target)
}

// handOn stays with its target while that answers, and otherwise tries the next.
func (h *handoff) handOn(s *shard, source reconfig.Source) {
	target, state := s.SalvageOf(reconfig.Handoff, source)
	if state != reconfig.UnderWay {
		s.ForgetSalvage(reconfig.Handoff, source)
		targets := h.targets(s)
		if len(targets) == 0 {
			return
		}
		target = targets[(slices.Index(targets, target)+1)%len(targets)]
	}
	s.Salvage(reconfig.Handoff, source, target)
}

// targets lists the servers that could keep an orphan of s, those in this region first.
func (h *handoff) targets(s *shard) (ids []quorum.ServerID) {
	for _, m := range h.members.running {
		if m.State == placement.Live && m.ID != h.id && !s.View().Has(m.ID) {
			ids = append(ids, m.ID)
		}
	}
	rank := func(id quorum.ServerID) uint64 {
		r := quorum.Mix(uint64(id)+quorum.Mix(uint64(h.id)+uint64(s.id))) >> 1
		if h.members.servers[id].region != h.region {
			r |= 1 << 63
		}
		return r
	}
	slices.SortFunc(ids, func(a, b quorum.ServerID) int { return cmp.Compare(rank(a), rank(b)) })
	return ids
}

// twinIsRunning reports whether another server is using a set-aside disk's id. The disk
// was then the losing copy of two, and the shards that name that id are on the winner.
func (h *handoff) twinIsRunning(former quorum.ServerID) bool {
	if former == 0 || h.members.gone(former) {
		return false
	}
	h.host.Connect(former)
	return slices.Contains(h.host.Linked(), former) && !h.members.peer(former).Suspect
}

// TwinIsRunning reports whether another server is using the id of a set-aside disk.
func (n *Node) TwinIsRunning(former quorum.ServerID) bool { return n.handoff.twinIsRunning(former) }

func (h *handoff) outstanding() (shards, handedOn int) {
	for _, s := range h.shards.all {
		view, copies := s.View(), h.setAsideCopies(s)
		named := slices.ContainsFunc(copies, func(c SetAsideCopy) bool { return view.Has(c.Former) && !h.twinIsRunning(c.Former) })
		if s.Copy() == nil && !named && (len(copies) == 0 || h.members.hasQuorum(s)) {
			continue
		}
		switch _, unsent := h.nextSource(s); {
		case unsent:
			shards++
		case s.Copy() != nil && !s.Orphaned():
			shards++
			handedOn++
		}
	}
	return shards, handedOn
}

// Outstanding counts the shards that depend on the node's data folder, through its own
// disk or one that was set aside. A draining node can be wiped once there are none.
// handedOn counts those of them that need only its vote, as their data is safe elsewhere.
func (n *Node) Outstanding() (shards, handedOn int) {
	if !n.shards.started() {
		return len(n.handoff.setAside), 0
	}
	return n.handoff.outstanding()
}

// Depart ends a drain that has nothing Outstanding. No recovery can make the node an heir after that.
func (n *Node) Depart() {
	for _, s := range n.shards.all {
		s.Depart()
	}
}
