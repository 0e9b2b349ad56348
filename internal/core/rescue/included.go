package rescue

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A forced view overrules every copy that it doesn't name, also those that the recovery has merged. Were such a
// copy gone through (overruled.go), it would save the values that clients have deleted since the recovery.
// So the recovery tells each source what it has merged, and which configuration it is about to force.
//
// Invariant: a copy is released only if its clients' objects were as when merged once it was in a view that descends from that
// configuration, and only until another copy is merged into it. What its own reads bring it after that comes from the new members.
//
// A set-aside disk is never released, nor is a copy with a value that could not be read. Neither is one that misses
// the message, or restarts. Those are gone through, which may save too much, and never too little.

// inclusion says that a copy with this ClientsDigest is part of the configuration with this number.
type inclusion struct {
	digest register.Digest
	config uint64
	holds  bool // this copy had that digest in such a view
}

// tellIncluded is called just before the configuration with this number is forced.
func (r *Recovery) tellIncluded(s *Shard, lost quorum.Set, heirs []quorum.ServerID, config uint64) {
	for _, c := range r.sources(s, lost) {
		v := s.findSalvage(reconfig.ForRecovery, c.Source)
		if c.Disk != 0 || slices.Contains(heirs, c.Server) || v == nil || v.taken == (register.Digest{}) {
			continue
		}
		if m := (&reconfig.Included{Digest: v.taken, Config: config}); c.Server == s.self {
			s.NoteIncluded(m)
		} else {
			s.host.Tell(c.Server, m)
		}
	}
}

// NoteIncluded takes in an Included, which is true in any epoch: the forced view may overtake it.
func (s *Shard) NoteIncluded(m *reconfig.Included) {
	s.included = inclusion{digest: m.Digest, config: m.Config}
	s.CheckIncluded()
}

// CheckIncluded is told of each new view, before any message in that is handled.
func (s *Shard) CheckIncluded() {
	in, view := &s.included, s.shard.View()
	switch {
	case in.config == 0 || view.Newest().Number < in.config:
	case reconfig.Overrules(view, in.config) || s.shard.Copy() == nil || !in.holds && s.shard.Copy().ClientsDigest() != in.digest:
		*in = inclusion{}
	default:
		in.holds = true
	}
}

func (s *Shard) releaseIfIncluded() {
	if s.included.holds && s.shard.Salvage.Overruled() {
		s.shard.Salvage.Release(s.shard.Copy().Digest())
	}
}
