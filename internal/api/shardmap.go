package api

import "github.com/theseus-mem/theseus/internal/core/space"

// ShardMap says which servers of one region can coordinate each shard without a
// relay. It is a hint, and may be out of date. It never changes once it is made.
type ShardMap struct {
	Spaces  *space.Table
	Holders [][]*Member // by shard, in order of id; empty if the region has none
	// Relays has the map's own server for each shard that is known to be held only in other regions. It may be nil.
	Relays []*Member
}

// Route is where a client that routes is sent for a shard, or nil. Without a relay it would keep its
// last route, and go on dialling that server after it had retired.
func (m *ShardMap) Route(shard int) *Member {
	if shard >= len(m.Holders) { // of a space that is newer than the map
		return nil
	}
	if holder := m.Holder(shard); holder != nil || m.Relays == nil {
		return holder
	}
	return m.Relays[shard]
}

// Holder is the one server to which the region's clients are sent for a shard, or nil.
// A region with two copies of each shard gives each of their servers half of the shards.
func (m *ShardMap) Holder(shard int) *Member {
	holders := m.Holders[shard]
	if len(holders) == 0 {
		return nil
	}
	return holders[shard%len(holders)]
}
