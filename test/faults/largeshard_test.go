package faults

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// The shard has several pages of names, so its copies are compared by their recent changes. The deletes start a tombstone GC.
func TestALargeShardOutlivesItsServers(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := start(t, cluster.Options{Servers: 6, Shards: 1, RTT: nearRegions, Flags: []string{"--eager-tombstone-gc"}})
	l := startLoad(t, c.Target(), traffic{clients: 9, size: 64, hotWrites: 60, mixed: 100, fresh: 100})
	resting := span(firstFresh/2, 3*limits.Default.ListingPage)
	l.insist(l.clients[0], history.Put, resting...)
	for i, old := range c.Servers() {
		l.insist(l.clients[0], history.Delete, resting[100*i:][:100]...)
		c.add(old.Region)
		if i%2 == 0 {
			old.Kill()
			must(t, old.Remove())
		} else {
			c.retire(old)
		}
		c.settle()
		l.flow()
	}
	l.finish()
}
