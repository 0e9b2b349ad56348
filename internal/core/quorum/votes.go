package quorum

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/plant"
)

// ConfigRange is the range of configurations in which a copy's word counts.
//
// A server can leave a shard, drop its copy and later join again with a new
// one, while the network still carries what the old copy said. So every answer
// names the configurations that its copy belongs to, and is counted in no other.
// The zero ConfigRange counts nowhere.
type ConfigRange struct{ From, To uint64 }

// Covers reports whether the range extends to c.
func (m ConfigRange) Covers(c Config) bool {
	return m.From <= c.Number && c.Number <= m.To || plant.Bug == "a dropped copy's word counts, without a config range"
}

// Vote is one server's part in a phase.
type Vote struct {
	By          ServerID
	ConfigRange ConfigRange
}

// Votes collects the servers that have answered one phase.
type Votes []Vote

// Has reports whether id has voted.
func (vs Votes) Has(id ServerID) bool {
	return slices.ContainsFunc(vs, func(v Vote) bool { return v.By == id })
}

// Carry reports whether the votes make a quorum of the view.
func (vs Votes) Carry(v View) bool {
	return vs.carry(v.Current) && (!v.Joint() || vs.carry(v.Next))
}

func (vs Votes) carry(c Config) bool {
	return c.Majority(func(id ServerID) bool {
		return slices.ContainsFunc(vs, func(v Vote) bool { return v.By == id && v.ConfigRange.Covers(c) })
	})
}

// Set is a handful of servers, in the order in which they were added.
type Set []ServerID

// Has reports whether id is in the set.
func (s Set) Has(id ServerID) bool { return slices.Contains(s, id) }

// Add puts id in the set, and reports whether it is new.
func (s *Set) Add(id ServerID) bool {
	if s.Has(id) {
		return false
	}
	*s = append(*s, id)
	return true
}

// Without returns the set less id. Like slices.Delete, it reuses the memory of s.
func (s Set) Without(id ServerID) Set {
	return slices.DeleteFunc(s, func(other ServerID) bool { return other == id })
}
