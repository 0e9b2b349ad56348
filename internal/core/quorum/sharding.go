package quorum

import "strings"

// Sharding maps names to shards. Names with the same hash tag share a shard.
// The count is fixed when a cluster is created.
type Sharding struct{ Count int }

// Of returns the shard that holds a name.
func (s Sharding) Of(name string) Shard {
	if shard, ok := s.OfPrefix(name); ok {
		return shard
	}
	return ShardOf(name, s.Count)
}

// OfPrefix returns the shard that holds every name with this prefix, if one shard does.
func (s Sharding) OfPrefix(prefix string) (shard Shard, ok bool) {
	tag := HashTag(prefix)
	if tag == "" {
		return 0, false
	}
	return ShardOf(tag, s.Count), true
}

// HashTag is the text between a name's first "{" and the first "}" after it, as in
// Redis Cluster. It is empty if the name is in no place.
func HashTag(name string) string {
	_, rest, _ := strings.Cut(name, "{")
	tag, _, closed := strings.Cut(rest, "}")
	if !closed {
		return ""
	}
	return tag
}
