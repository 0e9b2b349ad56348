package quorum

import (
	"strings"

	"github.com/theseus-mem/theseus/internal/core/space"
)

// Sharding maps the plain names of one space to its shards. Names with the same hash tag
// share a shard. It is fixed when the space is created.
type Sharding struct {
	First Shard
	Count int
}

// ShardingOf is a space's Sharding.
func ShardingOf(s *space.Space) Sharding { return Sharding{Shard(s.First), s.Shards} }

// Locate returns the shard of a qualified name, and the plain name that it has there, if the table has its space.
func Locate(t *space.Table, qualified string) (shard Shard, name string, ok bool) {
	in, name := space.Split(qualified)
	s := t.Named(in)
	if s == nil {
		return 0, name, false
	}
	return ShardingOf(s).Of(name), name, true
}

// Of returns the shard that holds a name.
func (s Sharding) Of(name string) Shard {
	if shard, ok := s.OfPrefix(name); ok {
		return shard
	}
	return s.First + ShardOf(name, s.Count)
}

// OfPrefix returns the shard that holds every name with this prefix, if one shard does.
func (s Sharding) OfPrefix(prefix string) (shard Shard, ok bool) {
	tag := HashTag(prefix)
	if tag == "" {
		return 0, false
	}
	return s.First + ShardOf(tag, s.Count), true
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
