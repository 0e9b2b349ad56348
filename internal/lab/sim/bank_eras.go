package sim

import (
	"maps"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// restartPlace begins a place's sequence of commits anew, from what these members have, after a recovery or a write-off.
func (w *world) restartPlace(o *place, members []quorum.ServerID) {
	for n := range len(o.commits) + 1 {
		o.earlier = append(o.earlier, o.stateAfter(n))
	}
	o.lastProposed = o.proposedStates()
	o.earlier = append(o.earlier, o.lastProposed...)
	o.first, o.commits, o.passed, o.inherited, o.unjudged = w.stateOn(o, members...), nil, 0, 0, false
	for _, v := range o.first {
		o.inherited = max(o.inherited, v.Tag.Time)
	}
	for _, c := range w.trades {
		if c.place == o { // a survivor's proposal may have a commit that the lost majority went on without
			c.since, c.refused, c.flushed, c.spansEras = 0, false, false, true
			if c.made != nil && c.made.Revision() > o.inherited {
				c.made = nil
			}
		}
	}
	for _, p := range w.running() {
		maps.DeleteFunc(p.droppedOthers, func(name string, _ register.Tag) bool { return w.placeOf(name) == o })
	}
}

// noteFallback is for a value from before an earlier recovery, with which an heir fills a gap.
func (w *world) noteFallback(p *process, o *place, name string, v register.Version) {
	if v.Tag.Less(o.first[name].Tag) {
		return // the proposal has a later one
	}
	if o.first[name] = v; !o.isHeldOn(p.disk) {
		w.failf("%v adds %q from an earlier era to a place that it doesn't hold back", p, name)
	}
}

// checkRecoveredPlace requires that the heirs' disks make a whole state of a place, unless all of them hold it back.
func (w *world) checkRecoveredPlace(o *place, heirs []quorum.ServerID) (held bool) {
	held = !slices.ContainsFunc(heirs, func(id quorum.ServerID) bool { return !o.isHeldOn(w.disks[id]) })
	switch whole := o.isWhole(w.stateOn(o, heirs...), w.latestTime); {
	case !held && !whole:
		w.failf("%q is recovered as %v, which has part of a transaction", o.prefix, w.stateOn(o, heirs...))
	case !held:
		w.mark("a whole place is served")
	case whole:
		w.mark("a whole place is held back")
	default:
		w.mark("a torn place is held back")
	}
	return held
}

// stateOn is what a place would be if these servers were its heirs.
func (w *world) stateOn(o *place, heirs ...quorum.ServerID) placeState {
	state, proposal := placeState{}, register.Tag{}
	take := func(name string, v register.Version) {
		if w.placeOf(name) == o && state[name].Tag.Less(v.Tag) {
			state[name] = v
		}
	}
	for _, id := range heirs {
		for name, v := range w.disks[id].others {
			take(name, v.Version)
		}
		proposal = proposal.Max(w.disks[id].others[update.PlaceProposals+o.prefix].Tag)
	}
	for _, v := range slices.Concat(o.proposed[proposal].commits...) {
		take(v.Name, v.Version)
	}
	return state
}

// isWhole reports whether a state is that after some transaction. A recovery may choose a proposal that no quorum had.
func (o *place) isWhole(state placeState, now uint64) bool {
	same := func(other placeState) bool {
		other = other.live(now)
		maps.DeleteFunc(other, func(name string, _ register.Version) bool { return !strings.HasPrefix(logs.Owner(name), o.prefix) }) // saved values
		return maps.EqualFunc(state.live(now), other, sameVersion)
	}
	return o.was(0, same) || slices.ContainsFunc(o.proposedStates(), same) || slices.ContainsFunc(o.earlier, same)
}

// proposedStates lists the state after each commit of each proposal, chosen or not.
func (o *place) proposedStates() (states []placeState) {
	for _, t := range o.proposed {
		state := o.stateAfter(o.upTo(t.base))
		for _, commit := range t.commits {
			state = maps.Clone(state)
			for _, v := range commit {
				state[v.Name] = v.Version
			}
			if commit.Revision() > o.inherited {
				states = append(states, state)
			}
		}
	}
	return states
}

func (s placeState) live(now uint64) placeState {
	s = maps.Clone(s)
	maps.DeleteFunc(s, func(_ string, v register.Version) bool {
		return v.Value.Deleted || v.Value.Expires != 0 && v.Value.Expires <= now
	})
	return s
}

// isHeldOn reports whether a disk has a hold, or the marker that becomes one.
func (o *place) isHeldOn(d *disk) bool {
	for name, v := range d.others {
		if update.IsHold(v.Tag) && strings.HasSuffix(name, space.PlaceOf(o.prefix)) {
			return true
		}
	}
	return false
}
