package rescue

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Copies are merged object by object, so those that survive may have only part of a transaction between them.
//
// Invariant: a recovery restarts a shard with sequenced places only if it has proved each of them whole, or
// the operator accepts parts. Any other is held back: it is left as it is, without a quorum.
//
// So once the copies are merged, it reads an outline of each (outline.go), and judges those (proof.go).

// Unproven is a shard that may have parts of transactions.
type Unproven struct {
	Shard  quorum.Shard
	Places []string
}

// mayTear reports whether the shard has transactions, and is to be restarted.
func (r *Recovery) mayTear(s *Shard, lost quorum.Set) bool {
	return s.host.Space().Transactions && !r.SparesLost && !s.HasQuorum(func(id quorum.ServerID) bool { return !r.lostTo(s, lost)(id) })
}

// inspection is the requester's side of that. It lasts for a series of calls (series.go).
type inspection struct {
	of       []outlined
	sources  []StrayCopy // that had been merged when it began
	outlines []*outline  // nil once they have been judged
	unproven []string
}

// inspect must be called until it reports that the shard has been judged.
func (r *Recovery) inspect(s *Shard, lost quorum.Set) (done bool) {
	heirs, sources := r.heirs(s, lost), r.sources(s, lost)
	var of []outlined
	for _, id := range slices.DeleteFunc(slices.Clone(heirs), r.lostTo(s, lost)) {
		of = append(of, outlined{id, true})
	}
	for i, c := range sources {
		sources[i] = StrayCopy{Source: c.Source, Sum: s.firstSum(c)}
		if c.Disk == 0 && !slices.Contains(heirs, c.Server) && !r.fleet.Gone(c.Server) {
			of = append(of, outlined{c.Server, false})
		}
	}
	slices.SortFunc(sources, func(a, b StrayCopy) int { return cmp.Or(cmp.Compare(a.Server, b.Server), cmp.Compare(a.Disk, b.Disk)) })
	in := s.era().inspection
	if in == nil || !slices.Equal(in.of, of) || !slices.Equal(in.sources, sources) {
		in = &inspection{of: of, sources: sources}
		for _, c := range of {
			in.outlines = append(in.outlines, &outline{outlined: c, id: s.shard.NewID()})
		}
		s.era().inspection = in
	}
	for _, o := range in.outlines {
		s.askForOutline(o)
	}
	return in.outlines == nil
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
		in.unproven, in.outlines = unprovenPlaces(in.outlines), nil
	}
}

// holdsBack is asked just before a shard would be restarted, when Salvage has nothing pending.
func (r *Recovery) holdsBack(s *Shard, lost quorum.Set) bool {
	if !r.mayTear(s, lost) || len(s.era().inspection.unproven) == 0 {
		return false
	}
	r.Unproven = append(r.Unproven, Unproven{s.id, s.era().inspection.unproven})
	return !r.AcceptsPartial
}

// disowns reports whether a merge must leave a version out, because this copy holds its place's commits from that time and doesn't have it.
func (s *Shard) disowns(o reconfig.Object) bool {
	c, tag := s.shard.Coverage(), o.Version.Tag
	return c != nil && c.Disowns(o.Name, tag) && !reconfig.IsSaved(o.Name, tag) && !reconfig.Overrules(s.shard.View(), s.shard.AsOf())
}

// differsInPlace reports whether this copy has another version of a place's object or proposal than its source.
func (s *Shard) differsInPlace(o reconfig.Object) bool {
	return reconfig.InPlace(register.Entry{Name: o.Name, Tag: o.Version.Tag}) && s.shard.Copy().Entry(o.Name).Tag != o.Version.Tag
}
