package rescue

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A forced view overrules every copy that it doesn't name, also those that the recovery has merged. Were such a
// copy gone through (overruled.go), it would save the values that clients have deleted since the recovery.
// So the recovery tells each source what it has merged, and which configuration it is about to force. The source saves that first.
//
// Invariant: a copy is released only if its clients' objects were as when merged once it was in a view that descends from that
// configuration, and only until another copy is merged into it. What its own reads bring it after that comes from the new members.
//
// A set-aside disk is never released, nor is a copy with a value that could not be read. Neither is one that is silent
// just then. Those are gone through, which may save too much, and never too little.

// tellIncluded must be called until it reports true, before the configuration with this number is forced.
func (r *Recovery) tellIncluded(s *Shard, lost quorum.Set, heirs []quorum.ServerID, config uint64) (done bool) {
	done = true
	for _, c := range r.sources(s, lost) {
		merged := s.findSalvage(reconfig.ForRecovery, c.Source)
		if c.Disk != 0 || slices.Contains(heirs, c.Server) || merged.taken == (register.Digest{}) || r.fleet.Gone(c.Server) {
			continue
		}
		s.salvageWithID(reconfig.ForInclusion, c.Source, c.Server, config).digest = merged.taken
		done = s.salvage(reconfig.ForInclusion, c.Source, c.Server, config) != underWay && done
	}
	return done
}

func (s *Shard) noteIncluded(requester quorum.ServerID, m *reconfig.Merge) {
	s.shard.Salvage.SetIncluded(reconfig.Inclusion{Digest: m.Digest, Config: m.ID})
	s.CheckIncluded()
	s.afterSync(func() { s.tell(requester, &reconfig.Merged{ID: m.ID, Source: m.Source}) })
}

// CheckIncluded is told of each new view, before any message in that is handled.
func (s *Shard) CheckIncluded() {
	in, view := s.shard.Salvage.Included(), s.shard.View()
	switch {
	case in.Config == 0 || view.Newest().Number < in.Config:
	case reconfig.Overrules(view, in.Config) && plant.Bug != "any recovery releases a copy that one has merged",
		!in.Holds && s.shard.Copy().ClientsDigest() != in.Digest,
		plant.Bug == "an update that fails keeps a merged copy from its release" && !in.Holds && s.shard.Copy().Digest() != in.Digest:
		in = reconfig.Inclusion{}
	default:
		in.Holds = true
	}
	s.shard.Salvage.SetIncluded(in)
}

func (s *Shard) releaseIfIncluded() {
	if s.shard.Salvage.Included().Config == 0 || !s.shard.Salvage.Overruled() {
		return
	}
	if s.CheckIncluded(); s.shard.Salvage.Included().Holds { // a crash may have come between the view and the check
		if plant.Bug != "a copy that a recovery has merged is gone through" {
			s.shard.Salvage.Release(s.shard.Copy().Digest())
		}
	}
}
