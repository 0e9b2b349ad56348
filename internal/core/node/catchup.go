package node

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/plant"
)

// This file is diskCheck's part in the catch-up of an unproven disk. reconfig/catchup.go has the protocol.

// catchUpRound is one pass over the muted shards.
type catchUpRound struct {
	*diskCheck
	room    int        // for further pulls, in entries of their listings
	unheard quorum.Set // servers whose views are needed
	waiting bool       // some copy has not caught up
}

// newCatchUpRound bounds the listings that are asked for at once. The values are paced by package background.
func (c *diskCheck) newCatchUpRound() *catchUpRound {
	r := &catchUpRound{diskCheck: c, room: 4 * c.limits.Comparisons * c.limits.ListingPage}
	for _, s := range c.shards.all {
		if s.CatchUp.Pulling() {
			r.room -= r.listingCost(s)
		}
	}
	return r
}

func (r *catchUpRound) listingCost(s *shard) int {
	page := r.limits.ListingPage
	return min(max(s.Copy().Names(), page/4, 1), page)
}

// catchUp takes a muted shard's next step, and reports whether it may be woken.
func (r *catchUpRound) catchUp(s *shard) bool {
	if s.Record().Since == 0 {
		return s.Copy() != nil || r.knowsView(s) // an orphan never votes
	}
	if r.awaitsRecovery(s) && plant.Bug != "an only heir catches up from nobody" {
		return false
	}
	pulled := s.CatchUp.Pulling()
	terms := reconfig.CatchUpTerms{Excused: r.excusedIn(s), MayPull: r.room > 0}
	if r.host.TimeConfirmed() {
		terms.Time = r.host.Time()
	}
	done := s.CatchUp.Step(terms)
	if !pulled && s.CatchUp.Pulling() {
		r.room -= r.listingCost(s)
	}
	r.waiting = r.waiting || !done
	return done
}

// awaitsRecovery is for a copy on an unproven disk. A cluster that keeps one copy has nothing to catch up from in any case.
func (c *diskCheck) awaitsRecovery(s *shard) bool {
	return s.IsOldOnlyHeir() && c.shards.config.Copies() > 1
}

// IsLoneHeir reports whether every shard awaits a recovery, and no peer has checked the disk. Its views name no peer to wait for.
func (n *Status) IsLoneHeir() bool {
	c := n.diskCheck
	return n.shards.started() && c.unproven && !c.voting && !slices.ContainsFunc(n.shards.all, func(s *shard) bool { return !c.awaitsRecovery(s) })
}

// catchUpIsSynced is asked once every shard is awake. A copy without a seat has only learnt a view, or that it has
// missed deletes. If a crash undid that on a disk that is proven, the next start would trust the old copy.
func (c *diskCheck) catchUpIsSynced() bool {
	shards := len(c.shards.all)
	if c.syncingCatchUp != shards {
		c.syncingCatchUp = shards
		c.AfterSync(func() {
			c.syncedCatchUp = shards
			c.wakeShards()
		})
	}
	return c.syncedCatchUp == shards
}

// knowsView reports whether a quorum of a shard has told this server of its views.
// A disk that has forgotten a seat must learn of it before it can take the same seat anew.
func (r *catchUpRound) knowsView(s *shard) bool {
	if s.View().Quorum(r.answered) {
		return true
	}
	for _, id := range s.View().Members() {
		if !r.answered(id) {
			r.unheard.Add(id)
		}
	}
	return false
}

// ownWait describes this server's seats that have yet to catch up.
func (c *diskCheck) ownWait() (w Wait) {
	if !c.unproven || c.allWorking {
		return w
	}
	for _, s := range c.shards.all {
		if !s.Muted() || s.Record().Since == 0 {
			continue
		}
		w.Shards = append(w.Shards, s.id)
		if c.awaitsRecovery(s) {
			w.For.Add(c.id)
		}
		excused := c.excusedIn(s)
		for id := range s.View().Others(c.id) {
			if absent := !c.answered(id) || c.members.Gone(id) || c.host.Peer(id).Suspect || s.rescue.ForgottenBy(id); absent && !excused.Has(id) {
				w.For.Add(id)
			}
		}
	}
	return w
}

// receive sees each message of package reconfig before its shard does.
func (c *diskCheck) receive(from quorum.ServerID, s *shard, epoch quorum.Epoch, m reconfig.Message) {
	switch m := m.(type) {
	case *reconfig.Excuse:
		c.excuse(s, epoch, m.Members)
	case *reconfig.Recall:
		if c.savedLedger[from].Boot != c.ledger[from].Boot {
			c.saveLedgerNow() // or after a crash this server could admit the start that the sender's has replaced
		}
	}
}

// noteCaughtUp comes before an unproven disk's first vote, from when shards rely on it. Its other copies vote only
// once they have caught up too. A catch-up that left a member out is not complete, so then the peers' marks still count.
func (c *diskCheck) noteCaughtUp() {
	if !c.unproven {
		return
	}
	own, forced := c.ledger[c.id], c.shards.all[0].InheritedIn()
	if len(c.excused) == 0 {
		own.Number = max(own.Number, c.start)
	}
	if own.Progress < forced && !slices.ContainsFunc(c.shards.all, func(s *shard) bool { return s.View().Has(c.id) && s.InheritedIn() == 0 }) {
		own.Progress = forced
	}
	if own != c.ledger[c.id] {
		c.ledger[c.id] = own
		c.saveLedgerNow()
	}
}

// HeirOf names the latest recovery that gave the disk all its seats anew while it was unproven, by the
// configuration that it forced on the first shard. It is zero if none has. The host tells peers in each handshake.
func (n *Status) HeirOf() uint64 { return n.diskCheck.ledger[n.id].Progress }

// NoteHeir takes a peer's HeirOf, just before Admit. A server that the recovery has left out drops its mark, since the operator has
// accepted that disk as it was. To refuse it would shut out the only news of the recovery, and this server would go on serving beside it.
func (n *Node) NoteHeir(id quorum.ServerID, forced uint64) {
	if !n.shards.started() || id == n.id {
		return
	}
	first := n.shards.all[0]
	seated := func(s *shard) bool { return s.View().Has(n.id) && s.View().Newest().Number >= quorum.RecoveryLeap } // not in a space that the heir had forgotten
	if first.View().Newest().Number < forced || first.Copy() != nil && first.AsOf() < forced && !slices.ContainsFunc(n.shards.all, seated) {
		if plant.Bug != "a server that a recovery has left out refuses its heir" {
			delete(n.diskCheck.ledger, id)
		}
	}
}

// CaughtUpIn is the latest start in which the disk has caught up, or zero. The host tells peers in each handshake.
func (n *Status) CaughtUpIn() uint64 { return n.diskCheck.ledger[n.id].Number }

// NoteCaughtUp takes a peer's CaughtUpIn, just before Admit. A server with a seat forgives nothing: its mark may be of
// a twin that is still running, and that has consented to join a shard because this server had admitted it.
func (n *Node) NoteCaughtUp(id quorum.ServerID, start uint64) {
	if !slices.ContainsFunc(n.shards.all, func(s *shard) bool {
		return (s.Record().Since != 0 || s.View().Has(n.id)) && plant.Bug != "a member forgives a twin"
	}) {
		n.diskCheck.ledger.Forgive(id, start)
	}
}

// OutlastsRefusal reports whether the disk should stay in use for now, though a peer has refused it for that mark.
// It does if a catch-up has made up for the loss, the peer shares no shard with it, and some shard would stop without it.
//
// That is safe, because the link stays closed: to both ends it is a cut. The peer refuses again at each handshake.
func (n *Node) OutlastsRefusal(by quorum.ServerID, own rollback.Lineage, seen rollback.Mark) bool {
	if !own.LostBefore(seen, n.Status().CaughtUpIn()) {
		return false
	}
	needed := false
	for _, s := range n.shards.all {
		switch view := s.View(); {
		case !view.Has(n.id):
		case view.Has(by):
			return false
		case !s.Muted() && !view.Quorum(func(id quorum.ServerID) bool { return id != n.id && !n.members.peer(id).Suspect }):
			needed = true
		}
	}
	return needed
}

func (c *diskCheck) saveLedgerNow() {
	c.saveAt = 0
	c.saveLedger()
}

// DiskProven reports whether the disk is known to have all that it ever promised. Only then may a witness vouch for it.
func (n *Status) DiskProven() bool {
	return !n.diskCheck.unproven || n.diskCheck.allWorking || plant.Bug == "a disk is proven by its second start"
}

// Seen is how far this server has seen a peer's disk get.
func (n *Status) Seen(id quorum.ServerID) rollback.Mark { return n.diskCheck.ledger[id] }
