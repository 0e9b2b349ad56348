package client

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// The client can't import the core, so it has its own copy of the function.
func FuzzShardOfAgreesWithTheServers(f *testing.F) {
	for _, name := range []string{"plaza/ball", "{plaza}/ball", "a{}{b}", "a{{b}}", "a}{b", "{\xff\x00}é"} {
		f.Add(name, uint16(2047))
		f.Add(name, uint16(6))
	}
	f.Fuzz(func(t *testing.T, name string, last uint16) {
		sharding := quorum.Sharding{Count: int(last) + 1}
		if got, want := shardOf([]byte(name), sharding.Count), int(sharding.Of(name)); got != want {
			t.Errorf("%q is in shard %d, but the servers put it in %d", name, got, want)
		}
	})
}
