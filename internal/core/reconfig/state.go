package reconfig

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// This file has every state of a server's copy of a shard, and every change of state.
//
// A copy has a Role, which says what the copy is to the shard, and a voice, which says whether
// this process may speak for it. The usual life is the top row:
//
//	none ─▶ warming ─▶ candidate ─▶ member ─────▶ removed ─▶ retiring ─▶ none
//	 │         │        ▲    │       ▲  │          ▲   ▲
//	 ▼         │        │    ▼       │  ▼          │   │
//	orphan ◀───┘        │  stand-in ─┘ voted out ──┘   │
//	 ▲                  │                ▲  │          │
//	 │                  │                │  ▼          │
//	amnesia             └────────────── reclaiming ────┘
//
// The picture leaves out the other ways to none and to orphan, and the jumps of a server that
// hears of a view late, or of a recovery. The table of transitions has them all.

// Role is what a server's copy is to its shard.
type Role uint8

// A role marked * is kept only in memory, and ends with the view. The others follow from the Record.
const (
	roleNone       Role = iota // there is no copy; the server only knows the view
	roleWarming                // * a newcomer is copying the shard, and can still give up (warm.go)
	roleCandidate              // it has consented to be a member, and awaits the decision (agree.go)
	roleMember                 // the view names it, and it has the shard's data
	roleStandIn                // the view names it, but it has yet to copy the old data (standin.go)
	roleVotedOut               // a stand-in has its seat; it is kept until the stand-in has the data
	roleReclaiming             // * voted out, and copying what it has missed, to take its seat back (reclaim.go)
	roleRemoved                // it has no seat, and is kept until the members say that they don't need it (leave.go)
	roleRetiring               // * they have said so, and it waits for its own operations to end
	roleOrphan                 // it belongs to no configuration, and is kept for a recovery (orphan.go)
	roleAmnesia                // an orphan that the shard may still be counting on (amnesia.go)
)

var roleNames = [...]string{"none", "warming", "candidate", "member", "stand-in", "voted out", "reclaiming", "removed", "retiring", "orphan", "amnesia"}

func (r Role) String() string { return roleNames[r] }

// transitions lists the roles that may follow each role. A view may come from any peer and skip any number of
// others, so whatever enterView can lead to is here. No message can make the check fail.
var transitions = [...][]Role{
	roleNone: {
		roleWarming, // the plan or an invitation has picked this server
		roleOrphan,  // a salvage needs a copy to merge another into
	},
	roleWarming: {
		roleCandidate, // it has consented
		roleNone,      // the view has changed, or the plan has
		roleOrphan,    // the shard has lost its majority, or has been recovered without this copy
	},
	roleCandidate: {
		roleMember, roleStandIn, // it was chosen
		roleRemoved, roleVotedOut, // another was, or it has lost the seat again before it heard
		roleNone, // another was chosen, and this copy was only to stand in
	},
	roleMember: {
		roleRemoved,  // a handover has ended without it
		roleVotedOut, // the same, with a stand-in in its seat
	},
	roleStandIn: {
		roleMember,                // it has been backfilled or filled, or has caught up
		roleRemoved, roleVotedOut, // as for a member
	},
	roleVotedOut: {
		roleReclaiming,          // its server is well again
		roleRemoved,             // the stand-in has the data
		roleOrphan,              // a draining server needs a keeper for its own copy
		roleMember, roleStandIn, // a recovery has chosen it
	},
	roleReclaiming: {
		roleCandidate, // it has consented
		roleVotedOut,  // the attempt has failed, or the view has changed
		roleRemoved,   // it has missed a tombstone GC, or the stand-in has the data
		roleOrphan,    // as when it was voted out
		roleMember,    // a recovery has chosen it
	},
	roleRemoved: {
		roleRetiring,            // a majority has synced the install, and nobody needs its values
		roleVotedOut,            // a later view has a stand-in in its seat
		roleOrphan,              // a draining server needs a keeper for its own copy
		roleMember, roleStandIn, // a recovery has chosen it
	},
	roleRetiring: {
		roleNone,                                           // it is idle
		roleRemoved, roleVotedOut, roleMember, roleStandIn, // a later view has come first
	},
	roleOrphan: {
		roleNone,   // a quorum has answered, so the shard works without it
		roleMember, // a recovery has chosen it
	},
	roleAmnesia: { // only a start finds a copy in this role
		roleOrphan, // it has withdrawn from the shard
	},
}

// role is the role in which a start finds the copy of server id.
func (r *Record) role(id quorum.ServerID) Role {
	switch {
	case r.Amnesia:
		return roleAmnesia
	case r.Orphan != 0:
		return roleOrphan
	case r.Since == 0:
		return roleNone
	case r.Consent != nil:
		return roleCandidate
	case r.View.Has(id) && r.StandsInFor != 0:
		return roleStandIn
	case r.View.Has(id):
		return roleMember
	case r.View.Newest().StandInFor(id) != 0:
		return roleVotedOut
	}
	return roleRemoved
}

// restsOn reports whether a copy can have role r while its record gives it the role saved.
func (r Role) restsOn(saved Role) bool {
	switch r {
	case roleWarming:
		return saved == roleNone
	case roleReclaiming:
		return saved == roleVotedOut
	case roleRemoved, roleRetiring: // a copy that is too old to reclaim is removed, whatever the view says
		return saved == roleRemoved || saved == roleVotedOut
	}
	return r == saved
}

// become is the one place where a role changes. The record must have been changed already.
func (s *Shard) become(next Role) {
	if next != s.role && !slices.Contains(transitions[s.role], next) {
		invariant.Check(false, "a copy never goes from "+s.role.String()+" to "+next.String())
	}
	s.role = next
	s.checkRole()
}

func (s *Shard) checkRole() {
	invariant.Check(s.role.restsOn(s.record.role(s.self)), "a copy's role agrees with its record")
	invariant.Check(s.role == roleNone || s.copy != nil, "every role but none has a copy")
}

// save is the one place where a record goes to the disk.
func (s *Shard) save() {
	s.checkRole()
	s.host.SaveRecord(s.record)
}

// Role is what this server's copy is to the shard.
func (s *Shard) Role() Role { return s.role }

func (s *Shard) is(roles ...Role) bool { return slices.Contains(roles, s.role) }

// Warming reports whether a Join is still copying, and so can be abandoned.
func (s *Shard) Warming() bool { return s.role == roleWarming }

// Orphaned reports whether this server's copy is an orphan, with or without amnesia.
func (s *Shard) Orphaned() bool { return s.is(roleOrphan, roleAmnesia) }

// HasAmnesia reports whether this server may have forgotten something of the shard, and has yet to withdraw.
func (s *Shard) HasAmnesia() bool { return s.role == roleAmnesia }

// VotedOut reports whether this server has a copy, and a stand-in has its seat. That lasts while it tries to take the seat back.
func (s *Shard) VotedOut() bool {
	return s.is(roleVotedOut, roleReclaiming, roleCandidate) && s.record.View.Newest().StandInFor(s.self) != 0
}

// Complete reports whether this server's copy, if it has one, has the shard's old data. It is
// false from a stand-in's consent until it has been backfilled, even if it loses its seat before that.
func (s *Shard) Complete() bool { return s.record.StandsInFor == 0 }

// votes reports whether the copy answers. Its answers count only in its configRange.
func (s *Shard) votes() bool { return s.record.Since != 0 && s.voice == awake }

// Serves reports whether this server can coordinate operations.
func (s *Shard) Serves() bool {
	return s.voice == awake && (s.role == roleMember || s.role == roleStandIn)
}

// The changes of role follow. Those that begin an era cancel whatever was under way (see InEra).

// enterView takes the record of a later view.
func (s *Shard) enterView(next Record) {
	invariant.Check(next.View.Epoch() > s.record.View.Epoch(), "a server's view never goes back")
	invariant.Check(next.Horizon == s.record.Horizon, "a horizon outlasts every view")
	invariant.Check(next.Consent == nil && next.Proposal == nil, "a consent and an acceptance end with their view")
	s.record = next
	s.beginEra()
	s.become(next.role(s.self))
	s.save()
}

// beginWarming makes a copy without a vote, unless there is one already.
func (s *Shard) beginWarming() {
	invariant.Check(!s.record.View.Joint() && !s.record.View.Has(s.self), "a newcomer warms in a stable view that doesn't name it")
	if s.role == roleWarming {
		s.beginEra() // which ends the earlier warm-up
	} else {
		s.openCopy()
	}
	s.become(roleWarming)
}

// recordConsent promises to be one of members if those are chosen. standsInFor is zero for a complete copy.
func (s *Shard) recordConsent(members []quorum.ServerID, standsInFor quorum.ServerID) {
	invariant.Check(s.is(roleWarming, roleReclaiming) && !s.record.View.Joint(), "a newcomer consents once, with a copy, in a stable view")
	invariant.Check(slices.Contains(members, s.self), "a newcomer proposes itself")
	s.record.Since = cmp.Or(s.record.Since, s.record.View.Current.Number+1) // a reclaimed copy keeps its own
	s.record.Consent, s.record.StandsInFor = members, standsInFor
	s.become(roleCandidate)
	s.copy.SetHorizon(s.copyHorizon())
	s.save()
}

// markComplete records that this copy is no longer a stand-in's. The disk applies changes
// in order, so that record can't be durable before the copied values are.
func (s *Shard) markComplete() {
	if !s.Complete() {
		invariant.Check(s.role == roleStandIn, "a copy becomes complete only while it has a seat")
		s.record.StandsInFor = 0
		s.become(roleMember)
		s.save()
		s.host.Reached(Backfilled)
	}
}

func (s *Shard) beginReclaiming() { s.become(roleReclaiming) }
func (s *Shard) pauseReclaiming() { s.become(roleVotedOut) }
func (s *Shard) giveUpSeat()      { s.become(roleRemoved) }
func (s *Shard) beginRetiring()   { s.become(roleRetiring) }

// openOrphan makes an empty orphan.
func (s *Shard) openOrphan() {
	s.record = Record{View: s.record.View, Orphan: s.record.View.Newest().Number + 1}
	s.openCopy()
	s.become(roleOrphan)
	s.save()
	s.host.Reached(Orphaned)
}

// Orphan keeps what a warm-up has copied so far, where Abandon would drop it. The
// members that it came from may be gone.
func (s *Shard) Orphan() {
	invariant.Check(s.role == roleWarming, "only a warm-up is turned into an orphan")
	s.record = Record{View: s.record.View, Orphan: s.AsOf(), Horizon: s.record.Horizon}
	s.record.Horizon.Fence = 0 // only a whole copy may have one (rescue/merge.go)
	s.beginEra()
	s.become(roleOrphan)
	s.save()
	s.host.Reached(Orphaned)
}

// orphanFormerMember gives up the vote of a copy that has no seat.
func (s *Shard) orphanFormerMember() {
	r := s.record
	if !s.Complete() || r.MissedDeletes {
		r.Horizon.Fence = 0 // as above
	}
	s.record, s.rangeEnd = Record{View: r.View, Orphan: s.record.AsOf(s.self), Horizon: r.Horizon}, 0
	s.beginEra()
	s.become(roleOrphan)
	s.copy.SetView(r.View, s.configRange())
	s.save()
	s.host.Reached(Orphaned)
}

// Abandon drops a copy that has never had a seat.
func (s *Shard) Abandon() {
	s.drop()
	s.host.Reached(Abandoned)
}

// drop forgets the copy. The record goes first, so that a crash can't leave a
// vote without its objects.
func (s *Shard) drop() {
	invariant.Check(!s.record.View.Has(s.self), "a member keeps its copy")
	s.record = Record{View: s.record.View}
	s.beginEra()
	s.become(roleNone)
	s.save()
	s.host.DropObjects()
	s.copy.Close()
	s.copy = nil
	s.endCopy()
}

// voice says whether this process may speak for its copy. It only moves forward:
//
//	muted ─▶ awake ─▶ departed
//	  └─────────────────▲
type voice uint8

const (
	muted    voice = iota // after a start, until peers have checked the disk and, if it may be old, it has caught up (catchup.go)
	awake                 // the copy does what its role says
	departed              // the server is about to exit, or its disk has been found to be old
)

// unmute reports whether the copy was muted, and so is now awake.
func (s *Shard) unmute() bool {
	if s.voice != muted {
		return false
	}
	s.voice = awake
	return true
}

// Depart ends this server's part in the shard for the life of the process. It is for a
// server that is about to exit, whose orphan must not become a member's copy meanwhile.
func (s *Shard) Depart() { s.voice = departed }

// Muted reports whether the shard is still waiting for Wake, or has departed.
func (s *Shard) Muted() bool { return s.voice != awake }

// Departed reports whether Depart has been called.
func (s *Shard) Departed() bool { return s.voice == departed }
