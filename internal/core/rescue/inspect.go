package rescue

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/region"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Copies are merged object by object, so those that survive may have only part of a transaction between them.
//
// Invariant: a recovery lets a sequenced place serve only if it has proved it whole. Any other is held back (update/hold.go).
//
// So once the copies are merged, the first heir reads an outline of each (outline.go), and judges those (proof.go).

// inspect is the requester's side. Its id stands for the merges, and it returns one that stands for the verdict too.
func (r *Recovery) inspect(s *Shard, lost quorum.Set, heir quorum.ServerID, id uint64) (next uint64, done bool) {
	if !s.host.Space().Transactions {
		return id, true
	}
	var witnesses quorum.Set
	for _, c := range r.sources(s, lost) {
		if c.Disk == 0 && c.Server != heir && !r.fleet.Gone(c.Server) && witnesses.Add(c.Server) {
			id = idAfter(id, uint64(c.Server))
		}
	}
	knowsRefusals := r.knowsRefusals(s, lost)
	if knowsRefusals {
		id = idAfter(id, 1)
	}
	own := reconfig.Source{Server: heir}
	v := s.salvageWithID(reconfig.ForInspection, own, heir, id)
	v.witnesses, v.knowsRefusals = witnesses, knowsRefusals
	return idAfter(id, v.nonce), s.salvage(reconfig.ForInspection, own, heir, id) == salvaged
}

// knowsRefusals reports whether the survivors have every proposal after which a client was told that its commit failed.
//
// In a space that survives a region, such an answer waits until two regions hold the proposal. So a whole and proven member
// has it, if all the lost servers are of one other region. A lost server with no seat counts too, as it may have got one unknown to the survivors.
func (r *Recovery) knowsRefusals(s *Shard, lost quorum.Set) bool {
	view, isLost := s.shard.View(), r.lostTo(s, lost)
	gone := slices.DeleteFunc(slices.Concat(view.Members(), lost), func(id quorum.ServerID) bool { return !isLost(id) })
	if s.host.Space().Survive != space.Region || r.waits(s) || len(gone) == 0 {
		return false
	}
	dark := r.fleet.LastRegion(gone[0])
	elsewhere := func(id quorum.ServerID) bool { return region.Differ(r.fleet.LastRegion(id), dark) }
	mayBeElsewhere := func(id quorum.ServerID) bool { return r.fleet.LastRegion(id) == "" || elsewhere(id) }
	vouches := func(id quorum.ServerID) bool { return elsewhere(id) && !view.Current.IsStandIn(id) }
	if plant.Bug == "any space that survives a region trusts its proposals" && slices.ContainsFunc(gone, mayBeElsewhere) {
		return true
	}
	return !slices.ContainsFunc(gone, mayBeElsewhere) && slices.ContainsFunc(view.Current.Members, vouches)
}

// inspection is the heir's side.
type inspection struct {
	id       uint64
	outlines []*outline // nil once they have been judged
	nonce    uint64     // differs for each verdict
	judged   placesState

	knowsRefusals bool
}

// placesState changes if the copy's places do, as when the majority returns between two attempts.
type placesState struct{ sum, gaps uint64 }

func (s *Shard) placesState() placesState {
	return placesState{s.shard.Salvage.PlacesSum(), s.shard.Coverage().Gaps()}
}

// inspectFor begins an inspection, or reports on it.
func (s *Shard) inspectFor(requester quorum.ServerID, m *reconfig.Merge) {
	if s.shard.Coverage() == nil {
		return
	}
	in := s.era().inspection
	if in == nil || in.id != m.ID || in.outlines == nil && in.judged != s.placesState() {
		in = &inspection{id: m.ID, nonce: s.shard.NewID(), knowsRefusals: m.KnowsRefusals}
		for _, id := range append([]quorum.ServerID{s.self}, m.Witnesses...) {
			in.outlines = append(in.outlines, &outline{outlined: outlined{id, id == s.self}, id: s.shard.NewID()})
		}
		s.era().inspection = in
	}
	if in.outlines == nil {
		s.afterSync(func() { s.tell(requester, &reconfig.Merged{ID: m.ID, Source: m.Source, Nonce: in.nonce}) })
		return
	}
	for _, o := range in.outlines {
		s.askForOutline(o)
	}
	s.tell(requester, &reconfig.Merging{ID: m.ID, Source: m.Source})
}

func (s *Shard) hearOutline(from quorum.ServerID, m *reconfig.Outline) {
	in := s.era().inspection
	if in == nil {
		return
	}
	i := slices.IndexFunc(in.outlines, func(o *outline) bool { return o.id == m.ID && o.server == from })
	if i < 0 {
		return
	}
	if s.takeOutline(in.outlines[i], m); !slices.ContainsFunc(in.outlines, func(o *outline) bool { return !o.done }) {
		s.shard.Saved.MarkUnproven(placesToHold(in.outlines, in.knowsRefusals, s.placesWithFallbacks()...))
		in.outlines, in.judged = nil, s.placesState()
	}
}

// placesToHold lists those that may be torn, or have a commit that was refused.
func placesToHold(outlines []*outline, knowsRefusals bool, mixed ...string) []string {
	places := slices.DeleteFunc(append(unprovenPlaces(outlines), mixed...), func(place string) bool { return !update.MayTear(place) })
	if !knowsRefusals {
		if plant.Bug != "a place serves a commit that may not have been chosen" {
			places = append(places, undecidedPlaces(outlines[0])...)
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

// placesWithFallbacks lists those that will get values from before an earlier recovery.
func (s *Shard) placesWithFallbacks() (places []string) {
	if s.vouchedFor().Fence == 0 {
		for _, name := range s.shard.Saved.Fallbacks() {
			places = append(places, space.PlaceOf(name))
		}
	}
	return places
}
