package reconfig

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Any copy may turn out to be the last, whatever its role, and however little of the shard it has.
// Gossip, a timeout and a new view can all be older than the loss of every member.
//
// Invariant: a copy that has objects is dropped only on the members' answers to questions that it has asked since it last
// took in data. local.drop asserts that. A drain ends only when its copies have been dropped, or handed on (rescue/handoff.go).
//
// spec/release.pml models this.

// mayDrop is the one test of whether a copy may go.
func (lv *leaver) mayDrop() bool {
	view := lv.record.View
	switch {
	case lv.is(roleWarming, roleCandidate):
		return lv.copy.Names() == 0 || plant.Bug == "a warm-up is dropped unasked"
	case lv.AwaitsQuorum():
		return (view.Quorum(lv.installed.Has) || plant.Bug == "an orphan goes on the word of one member" && len(lv.installed) > 0) && !lv.owesData()
	case lv.role == roleRemoved:
		return view.Current.Majority(lv.installed.Has) && !lv.owesData()
	}
	return lv.role == roleRetiring // it has passed as a removed copy, in this view
}

// AwaitsQuorum reports whether the copy is an orphan that a quorum can release. One with amnesia must withdraw first.
func (l *local) AwaitsQuorum() bool {
	return l.role == roleOrphan || plant.Bug == "a copy with amnesia is dropped like any orphan" && l.Orphaned() && !l.record.View.Has(l.self)
}

// owesData reports whether the copy may have something that a working majority is no proof of.
func (lv *leaver) owesData() bool {
	if plant.Bug == "a far copy leaves on the word of the home" || plant.Bug == "an orphan goes on the word of the home" && lv.Orphaned() {
		return lv.hasUnsaved()
	}
	return lv.hasUnsaved() || lv.keptForItsRegion()
}

// hasUnsaved reports whether the copy has values that it must first write to the shard under other names.
func (lv *leaver) hasUnsaved() bool {
	if plant.Bug == "an overruled orphan goes once the new members answer" && lv.Orphaned() ||
		plant.Bug == "an overruled member's copy goes once the new members answer" && !lv.Orphaned() {
		return lv.saved.Owed()
	}
	return lv.salvage.Overruled() || lv.saved.Owed()
}

// forgetAnswers is for a copy that is about to take in data, of which they say nothing.
func (lv *leaver) forgetAnswers() { lv.installed, lv.refreshed, lv.refreshID = nil, nil, 0 }

func (s *Shard) mayDrop() bool { return s.leaver.mayDrop() }

// expectData is called before a salvage adds to the copy.
func (s *Shard) expectData() {
	if s.Orphaned() {
		s.leaver.forgetAnswers()
		s.sifter.cancel()
	}
}

// ReleaseOrphan drops an orphan if the members that have answered its probe allow that, and otherwise asks for what is missing.
// It asks no member that is draining: that may be the very server whose copy this is, and which has said that it can be killed.
func (s *Shard) ReleaseOrphan(answered, draining quorum.Set) {
	if s.leaver.installed = slices.Clone(answered); s.mayDrop() {
		s.abandon()
	} else if s.record.View.Quorum(answered.Has) {
		s.leaver.askForRefresh(slices.DeleteFunc(slices.Clone(s.record.View.Current.Members), draining.Has))
	}
}

// GiveUp ends a warm-up. What it has copied may be all that is left, so that goes only as an orphan does.
func (nc *Newcomer) GiveUp() {
	if nc.parent.mayDrop() {
		nc.abandon()
	} else {
		nc.orphanWarmUp()
	}
}
