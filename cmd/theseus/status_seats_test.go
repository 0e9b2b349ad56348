package main

import (
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func TestStatusNamesAServerThatKeepsRefusing(t *testing.T) {
	out := passedOverServers([]client.ServerStatus{{Member: api.Member{ID: "1"}, RefusedShards: []int{7, 9}}, {Member: api.Member{ID: "2"}}})
	if !strings.Contains(out, "Server 1 keeps refusing 2 shards (7 9)") || strings.Contains(out, "erver 2") {
		t.Error(out)
	}
}

func TestStatusDoesNotCallSafeWhatAnUndialableServerHolds(t *testing.T) {
	for shards := range 2 {
		s := client.Status{Cluster: "c", Settled: true, Servers: []client.ServerStatus{{Undialable: true, Shards: shards}}}
		if out := statusVerdict(s); strings.Contains(out, "is safe") != (shards == 0) {
			t.Errorf("with %d shards: %s", shards, out)
		}
	}
}
