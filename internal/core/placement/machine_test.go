package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// machineModel has the same machines in each region, which run so many servers.
func machineModel(t *testing.T, regions string, replicas int, servers ...int) *model {
	m := &model{Cluster: Cluster{Replicas: replicas, Regions: len(regions)}, t: t, rand: rand.New(rand.NewPCG(1, 2))}
	for _, region := range regions {
		for _, n := range servers {
			m.boot(string(region), n)
		}
	}
	m.create("", "", 512)
	return m
}

func (m *model) boot(region string, servers int) {
	machine := Machine(m.rand.Uint32() | 1)
	for range servers {
		m.Servers[m.find(m.add(region))].Machine = machine
	}
}

func (m *model) requireMachinesOf(shard quorum.Shard) {
	m.t.Helper()
	members := m.Views[shard].Current.Members
	for i, id := range members {
		if slices.ContainsFunc(members[:i], func(other quorum.ServerID) bool { return m.Server(id).Machine == m.Server(other).Machine }) {
			m.t.Fatalf("shard %d has two copies on the machine of %+v", shard, m.Server(id))
		}
	}
}

func (m *model) requireMachines() {
	m.t.Helper()
	for shard := range m.Views {
		m.requireMachinesOf(quorum.Shard(shard))
	}
}

func TestCopiesStayOnDifferentMachinesAsThoseAreReplaced(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		for _, regions := range []string{"a", "abc"} {
			m := machineModel(t, regions, replicas, slices.Repeat([]int{3}, replicas+1)...)
			if len(regions) > 1 {
				m.create("a", "b", 128)
			}
			if m.pass(time.Hour); m.moves > m.narrowing {
				t.Errorf("in %q, %d copies were made after the first layout", regions, m.moves)
			}
			m.requireMachines()
			m.afterMove = m.requireMachinesOf
			for i := range 6 {
				out := m.Servers[m.rand.IntN(len(m.Servers))]
				m.change([...]State{Leaving, Absent}[i%2], func(s Server) bool { return s.Machine == out.Machine })
				m.boot(out.Region, 3)
				m.pass(time.Second)
				m.pass(time.Minute)
				m.requireAllLive()
			}
			if least, most := m.loadRange(m.viewsOf(m.Spaces[0]), at("a")); most > least*5/4 {
				t.Errorf("in %q, the servers hold from %d to %d shards", regions, least, most)
			}
		}
	})
}

func TestCopiesSpreadToNewMachinesAndEachMachineIsBalanced(t *testing.T) {
	m := machineModel(t, "a", 3, 6)
	m.boot("a", 2)
	m.boot("a", 4)
	m.pass(time.Hour)
	m.requireMachines()
	for _, s := range m.Servers {
		if least, most := m.loadRange(m.Views, func(other Server) bool { return other.Machine == s.Machine }); most > least*5/4 {
			t.Fatalf("the servers of one machine hold from %d to %d shards", least, most)
		}
	}
}

func TestOneMachineOrAnOlderPlannerChangesNoPlan(t *testing.T) {
	for _, servers := range [][]int{{9}, {3, 3, 3}} {
		m := machineModel(t, "a", 3, servers...)
		m.Servers[1].OlderPlanner, m.Servers[0].State = len(servers) > 1, Leaving
		for i := range m.Servers {
			m.Servers[i].For = time.Hour
		}
		ours := Plan(m.Cluster)
		for i := range m.Servers {
			m.Servers[i].Machine = 0
		}
		if theirs := Plan(m.Cluster); len(ours) == 0 || !slices.Equal(ours, theirs) {
			t.Errorf("with machines of %v servers, the plans differ", servers)
		}
	}
}

func TestAStandInIsOnNoMembersMachine(t *testing.T) {
	m := machineModel(t, "a", 3, 3, 3, 3, 3)
	for shard, v := range m.Views {
		in := m.Server(StandIns(m.Cluster, quorum.Shard(shard), v.Current.Members[0])[0])
		if slices.ContainsFunc(v.Current.Members, func(id quorum.ServerID) bool { return m.Server(id).Machine == in.Machine }) {
			t.Fatalf("shard %d would have the stand-in %+v", shard, in)
		}
	}
}
