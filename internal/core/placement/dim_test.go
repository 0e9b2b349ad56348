package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

func inC(s Server) bool { return s.Region == "c" }

func mostOfC(s Server) bool { return inC(s) && s.ID%8 != 0 }

// absentMembers counts, for each shard, the members that are absent.
func (m *model) absentMembers() []int {
	counts := make([]int, len(m.Views))
	for shard, v := range m.Views {
		for _, id := range v.Current.Members {
			if m.Servers[m.find(id)].State == Absent {
				counts[shard]++
			}
		}
	}
	return counts
}

func eachReplicas(t *testing.T, test func(t *testing.T, replicas int)) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " copies"), func(t *testing.T) { test(t, replicas) })
	}
}

func TestReplacementsShowThatARegionIsNotDark(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		m := newModel(t, 9, 3, replicas, shards)
		spared := m.Servers[slices.IndexFunc(m.Servers, inC)].ID
		m.change(Absent, func(s Server) bool { return inC(s) && s.ID != spared })
		m.add("c")
		m.add("c")
		m.pass(time.Second)
		m.requireWhole(3)
	})
}

func TestAShardWithNoMarginDoesNotWaitForADimRegion(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		m := newModel(t, 60, 3, replicas, shards)
		m.change(Absent, mostOfC)
		before, tolerated := m.absentMembers(), replicas/2
		for _, d := range []time.Duration{time.Second, timing.Partition - 2*time.Second} {
			m.pass(d)
			for shard, absent := range m.absentMembers() {
				// A shard gets one copy if it had no margin, and otherwise none.
				if want := min(before[shard], tolerated-1); absent != want {
					t.Fatalf("shard %d had %d members absent, and now has %d", shard, before[shard], absent)
				}
			}
		}
		m.pass(time.Second)
		m.requireWhole(3)
	})
}

func TestTheEndOfAPartitionMovesNothing(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		for view, back := range map[string]func(Server) bool{
			"outside": func(s Server) bool { return inC(s) && !mostOfC(s) },
			"inside":  func(s Server) bool { return !inC(s) },
		} {
			m := newModel(t, 60, 3, replicas, shards)
			m.change(Absent, func(s Server) bool { return mostOfC(s) || back(s) })
			m.pass(5 * timing.Partition)
			m.change(Live, back)
			if m.pass(4 * time.Second); m.moves > 0 {
				t.Errorf("seen from %s the region, %d copies were made", view, m.moves)
			}
		}
	})
}

func TestCrashLoopsAreDamped(t *testing.T) {
	for name, c := range map[string]struct {
		cycle    []State // each lasts 400 ms, which is less than any hold
		replaced bool
	}{
		"never ready":         {[]State{Waiting}, true},
		"missed now and then": {[]State{Waiting, Absent}, true},
		"ready for a moment":  {[]State{Waiting, Live, Live}, true},
		"three quick starts":  {append([]State{Waiting, Live, Waiting, Live, Waiting}, slices.Repeat([]State{Live}, 100)...), false},
	} {
		m, history := newModel(t, 6, 3, 3, shards), NewHistory(0)
		id := m.Servers[0].ID
		for i := 0; i < 100 && m.loads()[id] > 0; i++ {
			now := time.Duration(i) * 400 * time.Millisecond
			history.Observe(c.cycle[i%len(c.cycle)], now)
			s := &m.Servers[m.find(id)]
			s.State, s.For, s.CrashLoop = history.State(), now-history.Since(), history.CrashLoop(now)
			m.pass(0)
		}
		if replaced := m.loads()[id] == 0; replaced != c.replaced {
			t.Errorf("%s: it has %d shards left", name, m.loads()[id])
		}
	}
}

func TestTheLastToReturnFromAPartitionAreWaitedFor(t *testing.T) {
	m := newModel(t, 60, 3, 3, shards)
	m.change(Absent, inC)
	m.pass(5 * timing.Partition)
	m.change(Live, mostOfC)
	for i, s := range m.Servers {
		m.Servers[i].Returned = mostOfC(s)
	}
	if m.pass(timing.Gossip - time.Second); m.moves > 0 {
		t.Errorf("%d copies were made", m.moves)
	}
	m.pass(time.Second)
	m.requireWhole(3)
}

// The re-replication may be called off, so balance must not act on the loads that it would leave.
func TestNothingIsBalancedAheadOfARereplication(t *testing.T) {
	for first := range 9 {
		for second := range 9 {
			m := newModel(t, 9, 3, 5, 64)
			m.Servers[first].State, m.Servers[second].State = Absent, Absent
			if i := slices.IndexFunc(Plan(m.Cluster), func(m Move) bool { return m.Reason == Balance }); i >= 0 {
				t.Fatalf("with servers %d and %d absent, move %d is for balance", first, second, i)
			}
		}
	}
}

// When a partition heals, the other side's news that this region is dead arrives with it.
// A neighbour can then be absent for a moment, until it has denied that.
func TestANeighbourIsNotReplacedOnStaleNewsFromBeyondAHealedCut(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		m := newModel(t, 15, 3, replicas, 64)
		for i, s := range m.Servers {
			if !inC(s) {
				m.Servers[i].Returned, m.Servers[i].For = true, 0
			}
		}
		neighbour := m.Servers[slices.IndexFunc(m.Servers, inC)].ID
		m.change(Absent, func(s Server) bool { return s.ID == neighbour })
		if m.pass(timing.Gossip - time.Second); m.moves > 0 {
			t.Errorf("%d copies were made", m.moves)
		}
		m.pass(time.Second)
		m.requireWhole(3)
	})
}
