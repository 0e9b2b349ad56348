package placement

import "github.com/theseus-mem/theseus/internal/core/quorum"

// Unreached is the servers to which a stranded server has no working link, as a Bloom filter that fits in gossip.
// It may also name others. The hash depends on its owner, so two owners seldom make the same mistake.
// It is zero if the owner's build doesn't say, and then it names every server.
type Unreached uint64

// With adds a server to owner's filter.
func (u Unreached) With(owner, id quorum.ServerID) Unreached {
	return u | 1<<(quorum.Mix(quorum.Mix(uint64(owner))^uint64(id))%64)
}

func (u Unreached) has(owner, id quorum.ServerID) bool { return u == 0 || u.With(owner, id) == u }

// reaches reports whether, for all that it has said, h has links to a majority of b.
func (h *holder) reaches(b *bundle) bool {
	return !h.Stranded || b.count(func(m *holder) bool { return m.State.Up() && !h.Unreached.has(h.ID, m.ID) }) > len(b.members)/2
}
