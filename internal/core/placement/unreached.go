package placement

import "github.com/theseus-mem/theseus/internal/core/quorum"

// Unreached is the servers to which a stranded server has no working link, as a Bloom filter that fits in gossip.
// It may also name others. The hash depends on its owner, so two owners seldom make the same mistake.
type Unreached uint64

// Everyone is the filter of a server that peers can't dial.
const Everyone Unreached = 0

func (s Server) undialable() bool { return s.Stranded && s.Unreached == Everyone }

// With adds a server to owner's filter.
func (u Unreached) With(owner, id quorum.ServerID) Unreached {
	return u | 1<<(quorum.Mix(quorum.Mix(uint64(owner))^uint64(id))%64)
}

func (u Unreached) has(owner, id quorum.ServerID) bool {
	return u == Everyone || u.With(owner, id) == u
}

// reaches reports whether, for all that it has said, h has links to a majority of b.
func (h *holder) reaches(b *bundle) bool {
	return !h.Stranded || b.count(func(m *holder) bool { return m.State.Up() && !h.Unreached.has(h.ID, m.ID) }) > len(b.members)/2
}
