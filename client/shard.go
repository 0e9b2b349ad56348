package client

import "bytes"

// shardOf is the cluster's function from names to shards, which proto/client.proto specifies.
func shardOf(name []byte, shards int) int {
	_, rest, _ := bytes.Cut(name, []byte("{"))
	if tag, _, closed := bytes.Cut(rest, []byte("}")); closed && len(tag) > 0 {
		name = tag
	}
	h := uint64(14695981039346656037)
	for _, b := range name {
		h = (h ^ uint64(b)) * 1099511628211
	}
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	h ^= h >> 31
	return int(h >> 32 * uint64(shards) >> 32)
}
