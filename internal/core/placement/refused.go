package placement

import (
	"encoding/binary"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// Refused lists the shards that a server has long been unable to take. The plan sends them elsewhere.
// It is a string, of two bytes a shard, so that it can be compared, and gossiped as it is.
type Refused string

// MaxRefused shards are listed at a time.
const MaxRefused = 32

// With adds a shard, if there is room.
func (r Refused) With(shard quorum.Shard) Refused {
	return (r + Refused(binary.BigEndian.AppendUint16(nil, uint16(shard)))).Within(2 * MaxRefused)
}

// Within leaves out the shards that don't fit in so many bytes.
func (r Refused) Within(bytes int) Refused { return r[:max(min(len(r), bytes), 0)&^1] }

// Shards is the list.
func (r Refused) Shards() (shards []quorum.Shard) {
	for ; len(r) >= 2; r = r[2:] {
		shards = append(shards, quorum.Shard(binary.BigEndian.Uint16([]byte(r[:2]))))
	}
	return shards
}

// refusers lists, by shard, the servers that refuse it.
func refusers(servers []Server) map[quorum.Shard]quorum.Set {
	by := map[quorum.Shard]quorum.Set{}
	for _, s := range servers {
		for _, shard := range s.Refused.Shards() {
			by[shard] = append(by[shard], s.ID)
		}
	}
	return by
}

// openTo reports whether h is free to become a member.
func (b *bundle) openTo(h *holder) bool { return !b.has(h) && !b.refusers.Has(h.ID) }
