package reconfig

import (
	"math"

	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A recovery forces a configuration whose number is a multiple of quorum.RecoveryLeap. Its heirs save that number as
// Horizon.Recovered, and every later member inherits it with the horizon. A shard's number can pass such a multiple
// unaided too, so only what a copy has saved tells which recoveries it has been through.
//
// Invariant: a copy that has been through a recovery hears no message from before it.

// Force starts the sequence of configurations anew with members, without agreement. It breaks the
// promises for whatever only the lost members knew, so only an operator may ask
// for it.
func (s *Shard) Force(members []quorum.ServerID, nonce uint64) {
	s.unmute()
	s.past = Past{}
	s.Leap(members, nonce)
}

// Leap is Force for a shard whose members can still catch up with each other. A muted copy stays so until it has.
func (s *Shard) Leap(members []quorum.ServerID, nonce uint64) {
	s.Learn(quorum.View{Current: quorum.Config{Number: s.LeapTo(members, nonce), Members: members}})
}

// redraw is the unit of a nonce's highest byte, which counts the nonces that the copy had drawn before in the same view.
const redraw = 1 << 56

// Nonce draws the copy's Record.Nonce, unless it has since the server started, and so makes it an heir. It must be synced before another server hears it.
func (sa *Salvage) Nonce() uint64 {
	r := &sa.record
	if r.Nonce == 0 || !sa.madeHeir && r.Nonce/redraw < math.MaxUint8 && plant.Bug != "a copy of an heir's disk keeps its nonce" {
		boot, _ := sa.host.Unique() // differs in each start
		r.Heir, r.Nonce = true, (r.Nonce/redraw+min(r.Nonce, 1))*redraw+max(boot%redraw, 1)
		sa.save()
	}
	sa.madeHeir = true
	return r.Nonce
}

// LeapTo is the number that a recovery would force. The nonce is the first heir's.
//
// Rival recoveries must not give one epoch to two views, or neither would ever give way. Nor may a recovery that is made
// again from a copy of the heir's disk. But one that is repeated at another server, as the heir never heard of it, must not give way to the first.
// It is the same view. If the heir has restarted, its disk may be such a copy, so it is another view, and a higher one.
func (s *Shard) LeapTo(members []quorum.ServerID, nonce uint64) uint64 {
	spread, draws := nonce, nonce/redraw
	if plant.Bug == "a recovery that is made again has the same number" {
		spread = 0
	}
	if plant.Bug == "an heir's later nonce may force a lower number" {
		draws = 0
	}
	for _, id := range members {
		spread = quorum.Mix(spread + uint64(id))
	}
	return (max(s.record.View.Newest().Number, s.LeapsAbove)/quorum.RecoveryLeap + 2 + draws*quorum.RecoveryLeap + spread%quorum.RecoveryLeap) * quorum.RecoveryLeap
}

// forgotRecovery reports whether a server that has just started has a seat beyond a recovery, with a copy that was no heir of that.
// Its disk has then gone back, to a copy that was given up, or to one that lacks what was merged.
func (l *local) forgotRecovery(view quorum.View) bool {
	r := l.record
	return l.Muted() && r.Since != 0 && !r.Heir && view.Has(l.self) && view.Current.Number > r.View.Newest().Number+quorum.RecoveryLeap
}

// IsOldOnlyHeir reports whether a recovery from before this start has left the copy its shard's only member. If its disk
// has gone back, the shard may have grown since, and no member can say so. Only another recovery overrules those later members.
func (l *local) IsOldOnlyHeir() bool {
	view := l.record.View
	return len(view.Members()) == 1 && view.Has(l.self) && view.Current.Number >= quorum.RecoveryLeap && view.Current.Number != l.inheritedIn
}

// InheritedIn is the configuration into which a recovery has forced the copy since the server started, or zero.
func (l *local) InheritedIn() uint64 { return l.inheritedIn }

// DateRecovery replaces a date that the heir had only guessed, once the time is confirmed.
func (l *local) DateRecovery() {
	if h := l.record.Horizon; h.RecoveryIsUndated() && l.copy != nil && l.host.TimeConfirmed() {
		l.raiseHorizon(register.Horizon{RecoveredAt: register.RecoveryDate(max(l.host.Time(), h.RecoveredAt+1), true)})
	}
}

// inherit is for an heir that is about to enter its first view after a recovery, which may be later than the forced one.
func (s *Shard) inherit(view quorum.View) {
	r, forced := &s.record, view.Current.Number/quorum.RecoveryLeap*quorum.RecoveryLeap
	if forced <= r.View.Newest().Number {
		return // the copy is merely ancient
	}
	if s.madeHeir {
		s.inheritedIn = forced
	}
	if plant.Bug != "a recovery holds nothing back" {
		s.Saved.holdUnproven()
	}
	if plant.Bug != "what a late merge refused stays refused" {
		s.Saved.settleDeferred(s.Salvage.Vouched())
	}
	s.Saved.settleFallbacks(s.Salvage.Vouched().Fence != 0)
	s.copy.Inherit()
	h := register.Horizon{RecoveredAt: s.host.Time(), Fence: forced - 1}
	if plant.Bug == "an heir hears messages from before its recovery" {
		h.Fence = 0
	}
	if len(view.Members()) == 1 {
		if plant.Bug != "a sole heir creates objects at its whole source's Collected" {
			h.Collected = r.Horizon.Floor // which is above all that any of its sources had collected
		}
	}
	r.Horizon, r.Vouched, r.Heir = r.Horizon.Max(h), Vouched{}, false
	r.Horizon.RecoveredAt = register.RecoveryDate(r.Horizon.RecoveredAt, s.host.TimeConfirmed())
	if plant.Bug != "an heir doesn't record its recovery" {
		r.Horizon.Recovered = forced // all heirs must agree on it, whatever a set-aside disk has brought
	}
	r.Horizon.Bumped = forced
	invariant.Check(r.Horizon.Fence < view.Current.Number, "an heir's fence shuts out no other heir")
	s.copy.SetHorizon(s.copyHorizon())
	if plant.Bug == "an heir's empty vote log passes for complete" {
		s.copy.Log.NoteSeen(r.Horizon.Floor)
		return
	}
	s.copy.Log.ForgotUntil(max(s.copy.Log.Seen(), r.Horizon.Floor)) // the votes for its versions are lost, so no retry may take them for uncast
}
