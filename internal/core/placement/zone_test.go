package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// requireZonesOf fails unless the shard keeps a majority without any one zone.
func (m *model) requireZonesOf(shard quorum.Shard) {
	m.t.Helper()
	members, copies := m.Views[shard].Current.Members, map[string]int{}
	for _, id := range members {
		s := m.Servers[m.find(id)]
		zone := s.Region + strings.ToLower(s.Zone)
		if copies[zone]++; s.Zone != "" && 2*copies[zone] >= len(members) {
			m.t.Fatalf("shard %d has %d of its %d members in %s", shard, copies[zone], len(members), zone)
		}
	}
}

func (m *model) requireZones() {
	m.t.Helper()
	for shard := range m.Views {
		m.requireZonesOf(quorum.Shard(shard))
	}
}

func TestNoMoveLeavesAShardDependingOnAZone(t *testing.T) {
	for _, zones := range []string{"a1 a2 a3 ", "a1 a1 a1 a2 a3 ", "a1 a2 b1 b1 ", "ax aX ay az "} {
		eachReplicas(t, func(t *testing.T, replicas int) {
			m := zonedModel(t, strings.Repeat(zones, 4), replicas, 256)
			m.afterMove = m.requireZonesOf
			m.requireZones()
			for i := range 12 {
				out := m.Servers[m.rand.IntN(len(m.Servers))]
				m.change([...]State{Leaving, Absent, Live}[i%3], func(s Server) bool { return s.ID == out.ID })
				m.start(out.Region + out.Zone)
				m.trickle()
				m.requireAllLive()
			}
		})
	}
}

func TestAStandInComesFromAZoneThatTheShardLacks(t *testing.T) {
	m := zonedModel(t, strings.Repeat("a1 a2 a3 ", 3)+"b1 b2", 3, 32)
	homed := m.create("a", "b", 32)
	for i, v := range slices.Clone(m.Views) {
		shard, out := quorum.Shard(i), v.Current.Members[i%3]
		m.apply(Move{Shard: shard, Out: out, In: StandIns(m.Cluster, shard, out)[0]})
	}
	m.requireZones()
	m.requireShape(homed, "aab")
}

func TestALostZoneIsMadeUpForAndTakenBack(t *testing.T) {
	m := zonedModel(t, "a1 a1 a2 a2 b1 c1", 3, 8)
	homed := m.create("a", "b", 64)
	m.pass(time.Hour)
	m.change(Absent, at("a2"))
	m.pass(time.Second)
	m.requireAllLive()
	m.requireShape(homed, "aab")
	m.start("a2")
	m.pass(timing.Steady)
	m.requireZones()
}

func TestADrainWaitsForItsZonesReplacement(t *testing.T) {
	m := zonedModel(t, "a1 a1 a2 a2 a3", 3, 64)
	m.change(Leaving, at("a3"))
	if m.pass(timing.Start - time.Second); m.moves > 0 {
		t.Errorf("%d copies were made", m.moves)
	}
	m.pass(time.Second)
	m.requireAllLive()
}

func TestZonesOfDifferentSizesAreEachBalanced(t *testing.T) {
	m := zonedModel(t, "a1 a2 a3 a3 a3", 3, 128)
	m.start("a3")
	m.trickle()
	m.requireZones()
	if least, most := m.loadRange(m.Views, at("a3")); most > least*6/5 {
		t.Errorf("the large zone's servers hold from %d to %d shards", least, most)
	}
}

func TestAHomeChangesItsNumberOfCopies(t *testing.T) {
	m := zonedModel(t, strings.Repeat(threeByThree, 2), 3, 64)
	homed := m.create("a", "b", 64)
	m.afterMove = m.requireZonesOf
	for _, m.Replicas = range []int{5, 3} {
		m.trickle()
		m.requireShape(homed, homeShape("a", "b", m.Replicas))
	}
}
