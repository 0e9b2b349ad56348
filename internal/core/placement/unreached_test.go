package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func TestAMemberThatCannotBeDialledGetsNoFurtherSeat(t *testing.T) {
	m := newModel(t, 6, 3, 3, 64)
	a := m.inRegion("a")
	hidden, dead := m.Servers[a[0]].ID, m.Servers[a[1]].ID
	m.Servers[a[0]].Stranded, m.Servers[a[0]].Unreached = true, Everyone
	for _, members := range FirstMembers(m.Cluster, space.Space{Name: "new", Number: 1, First: 64, Shards: 16}) {
		if slices.Contains(members, hidden) {
			t.Fatal("it founds a space")
		}
	}
	m.Servers[a[1]].State = Absent
	for shard := range m.Views {
		if slices.Contains(StandIns(m.Cluster, quorum.Shard(shard), dead), hidden) {
			t.Fatal("it may stand in")
		}
	}
	before := m.loads()[hidden]
	if m.pass(time.Minute); m.loads()[hidden] > before {
		t.Errorf("it went from %d shards to %d", before, m.loads()[hidden])
	}
}
