package reconfig

import (
	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// filler takes a joint view to the install of its new configuration.
type filler struct {
	*local
	puller    *Puller
	repeater  *repeater
	successor *successor

	filling      bool // in this era, as are the others
	filled       quorum.Set
	fillsSkipped int // by a stand-in
}

func (fl *filler) endEra() { fl.filling, fl.filled, fl.fillsSkipped = false, nil, 0 }

// maxFillsSkipped is how many rounds a stand-in leaves a fill to the complete members.
const maxFillsSkipped = 4

// fill pulls from a sealed majority of the old members, counting this server if it
// is one. Every write that was acknowledged in the old view is on a majority of
// them, and two majorities overlap, so this copy then has every such write.
func (fl *filler) fill() {
	invariant.Check(fl.record.View.Joint() && fl.Serves(), "a fill is a member's, in a joint view")
	view := fl.record.View
	if fl.filled.Has(fl.self) || plant.Bug == "a stand-in passes for filled" && !fl.Complete() {
		fl.tellAll(view.Members(), &IsFilled{})
		return
	}
	if fl.repeater.hasRepeated() { // the proposer has told them once
		fl.tellAll(view.Members(), &Notice{})
	}
	if fl.filling || !view.Next.Has(fl.self) || fl.leavesFillToOthers() {
		return
	}
	fl.filling = true
	fl.puller.gather(&gather{
		paced: !fl.Complete(), fills: true,
		enough: func(pulled quorum.Set) bool {
			return view.Current.Majority(pulled.Has) ||
				plant.Bug == "the old state is copied without a seal" || plant.Bug == "a fill takes one old member for a majority" && len(pulled) > 0
		},
		done: func(ok bool) {
			if !ok {
				return
			}
			fl.successor.endSuccession()
			fl.markComplete()
			fl.afterSync(func() { // syncs what it pulled, and its own seal
				fl.host.Reached(Filled)
				fl.tellAll(view.Members(), &IsFilled{})
			})
		},
	})
}

// countFilled installs the new configuration once a majority of it is filled.
func (fl *filler) countFilled(from quorum.ServerID) {
	view := fl.record.View
	fl.filled.Add(from)
	if view.Joint() && (view.Next.Majority(fl.filled.Has) || plant.Bug == "one filled member installs the successor") {
		fl.parent.Learn(quorum.View{Current: view.Next})
	}
}

// leavesFillToOthers reports whether a stand-in should sit out this round of a fill.
// Its fill would copy the whole shard, which the installation seldom needs.
//
// After a second death the complete members may be too few. An earlier stand-in then
// fills, since it has least left to copy. Every stand-in fills after several rounds.
func (fl *filler) leavesFillToOthers() bool {
	if fl.Complete() {
		return false
	}
	current, next := fl.record.View.Current, fl.record.View.Next
	fl.fillsSkipped++
	return fl.fillsSkipped <= maxFillsSkipped && next.Majority(func(id quorum.ServerID) bool {
		earlier := current.Has(id) && !current.Has(fl.self)
		return id != fl.self && (earlier || !next.IsStandIn(id)) && !fl.host.Peer(id).Suspect
	})
}
