package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestPlansComeToRestAroundRefusals(t *testing.T) {
	for _, servers := range []int{6, 9, 30} {
		m := newModel(t, servers, 3, 3, 1024)
		m.afterMove = func(shard quorum.Shard) {
			for _, id := range m.Views[shard].Current.Members {
				if slices.Contains(m.Server(id).Refused.Shards(), shard) {
					t.Fatalf("shard %d goes to a server that refuses it", shard)
				}
			}
		}
		for range 10 {
			m.replace(Leaving)
			newcomer := &m.Servers[slices.IndexFunc(m.Servers, func(s Server) bool { return s.State == Live && s.For == 0 })]
			for range MaxRefused {
				newcomer.Refused = newcomer.Refused.With(quorum.Shard(m.rand.IntN(len(m.Views))))
			}
			m.pass(time.Minute)
			m.requireWhole(3)
			newcomer = &m.Servers[slices.IndexFunc(m.Servers, func(s Server) bool { return s.Refused != "" })]
			newcomer.Refused = ""
		}
	}
}

func TestARefusedShardHoldsUpNoOtherOfItsGroup(t *testing.T) {
	m := newModel(t, 3, 3, 3, 1024)
	leaver := m.Servers[m.inRegion("a")[0]].ID
	m.change(Leaving, func(s Server) bool { return s.ID == leaver })
	i := m.find(m.add("a"))
	m.Servers[i].Refused = Refused("").With(5)
	if m.pass(time.Minute); m.loads()[leaver] != 1 || !m.Views[5].Has(leaver) {
		t.Errorf("the leaver is left with %d shards", m.loads()[leaver])
	}
}
