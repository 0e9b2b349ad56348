package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

const sixByThree = threeByThree + "d1 d2 d3 e1 e2 e3 f1 f2 f3 "

// createIn adds a space that lists a region for each letter, and returns its number.
func (m *model) createIn(regions string, shards int) int {
	return m.addSpace(space.Space{Regions: letters(regions), Shards: shards})
}

func letters(regions string) space.Regions { return space.RegionsOf(strings.Split(regions, "")...) }

// requireIn fails unless each shard of a space is in these regions alone, and could lose any one.
func (m *model) requireIn(number int, regions string) {
	m.t.Helper()
	for i, v := range m.viewsOf(m.Spaces[number]) {
		copies := map[string]int{}
		for _, id := range v.Current.Members {
			s := m.Server(id)
			if copies[s.Region]++; !strings.Contains(regions, s.Region) || copies[s.Region] > m.Replicas/2 || len(v.Current.Members) != m.Replicas {
				m.t.Fatalf("shard %d of space %d has %d members, and copy %d in %s; it should be spread over %s", i, number, len(v.Current.Members), copies[s.Region], s.Region, regions)
			}
		}
	}
}

func TestAListedSpaceIsAtRestInItsRegions(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		for _, times := range []int{1, 2, 7} {
			m := zonedModel(t, strings.Repeat(sixByThree, times), replicas, 256)
			listed, alone := m.createIn("bdf", 256), m.createIn("a", 64)
			if m.pass(time.Hour); m.moves > 0 {
				t.Errorf("%d servers: %d copies were made", len(m.Servers), m.moves)
			}
			m.requireIn(listed, "bdf")
			if 3*times >= replicas {
				m.requireShape(alone, strings.Repeat("a", replicas))
			}
		}
	})
}

func TestAListedSpaceKeepsItsRegionsAndBalanceThroughChurn(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		m := zonedModel(t, strings.Repeat(sixByThree, 3), replicas, 256)
		listed := m.createIn("ace", 1024)
		m.afterMove = func(s quorum.Shard) { m.requireZonesOf(s); m.requireIn(listed, "ace") }
		for i := range 20 {
			out := m.Servers[m.rand.IntN(len(m.Servers))]
			m.change([...]State{Leaving, Absent}[i%2], func(s Server) bool { return s.ID == out.ID })
			m.start(out.Region + out.Zone)
			m.pass(time.Second)
			m.pass(5 * time.Second)
			m.requireAllLive()
		}
		if least, most := m.loadRange(m.viewsOf(m.Spaces[listed]), func(s Server) bool { return strings.Contains("ace", s.Region) }); most > least*5/4 {
			t.Errorf("the servers hold from %d to %d shards", least, most)
		}
	})
}

func TestASpareRegionStandsInForADarkOneUntilItIsBack(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		m := zonedModel(t, sixByThree, replicas, 64)
		m.Spaces[0].Regions = letters("abc")
		m.pass(time.Hour)
		m.moves = 0
		m.change(Absent, at("b"))
		if m.pass(timing.Partition - time.Second); m.moves > 0 {
			t.Fatalf("%d copies were made for what may be a brief cut", m.moves)
		}
		m.pass(time.Second)
		m.requireAllLive()
		m.requireIn(0, "acdef")
		m.start("b1 b2 b3")
		m.pass(time.Minute)
		m.requireIn(0, "abc")
	})
}

func TestADarkRegionIsWaitedForIfNoOtherIsSpare(t *testing.T) {
	m := zonedModel(t, threeByThree, 3, 64)
	m.Spaces[0].Regions = letters("abc")
	m.change(Absent, at("b"))
	if m.pass(timing.DarkRegion - time.Second); m.moves > 0 {
		t.Fatalf("%d copies were made", m.moves)
	}
	m.pass(time.Second)
	m.requireAllLive()
}

func TestANewListMovesEachCopyOnceAndNeverDependsOnARegion(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		m := zonedModel(t, strings.Repeat(sixByThree, 2), replicas, 16)
		listed := m.createIn("abc", 256)
		m.afterMove = func(quorum.Shard) { m.requireIn(listed, "abcdef") }
		m.Spaces[listed].Regions = letters("cde")
		m.pass(time.Hour)
		m.requireIn(listed, "cde")
		if least := 256 * replicas * 2 / 3; m.moves-m.narrowing > least*21/20 {
			t.Errorf("%d copies were made, where about %d would do", m.moves-m.narrowing, least)
		}
	})
}

func TestTheNumberOfCopiesChangesWithinAList(t *testing.T) {
	m := zonedModel(t, strings.Repeat(sixByThree, 2), 3, 16)
	listed := m.createIn("abf", 128)
	m.afterMove = func(s quorum.Shard) {
		for _, id := range m.Views[s].Current.Members {
			if region := m.Server(id).Region; s >= 16 && !strings.Contains("abf", region) {
				t.Fatalf("shard %d has a copy in %s", s, region)
			}
		}
	}
	for _, m.Replicas = range []int{5, 3} {
		m.pass(time.Hour)
		m.requireIn(listed, "abf")
	}
}

// Whatever such a server plans to take, the others must leave to it. And they must leave it nothing else.
func TestBesideAnOlderPlannerListsMoveNothing(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		m := zonedModel(t, sixByThree, replicas, 128)
		m.Servers[0].OlderPlanner, m.Spaces[0].Regions = true, letters("abc")
		if m.pass(time.Hour); m.moves > 0 {
			t.Fatalf("%d copies were made", m.moves)
		}
		m.change(Leaving, at("e1"))
		for i := range m.Servers {
			m.Servers[i].For += time.Hour
		}
		older := m.Cluster
		older.Spaces = []space.Space{{Shards: 128}}
		if ours, theirs := Plan(m.Cluster), Plan(older); len(ours) == 0 || !slices.Equal(ours, theirs) {
			t.Fatalf("the plans differ:\n%v\n%v", ours, theirs)
		}
		for i := range m.Servers {
			m.Servers[i].OlderPlanner = false
		}
		m.pass(time.Hour)
		m.requireIn(0, "abc")
	})
}

func TestStandInsFollowTheList(t *testing.T) {
	m := zonedModel(t, sixByThree, 3, 16)
	shard := quorum.Shard(m.Spaces[m.createIn("abc", 1)].First)
	out := m.Server(m.Views[shard].Current.Members[0])
	var regions string
	for _, id := range StandIns(m.Cluster, shard, out.ID) {
		regions += m.Server(id).Region
	}
	if regions[:2] != out.Region+out.Region || strings.Trim(regions[2:11], "def") != "" {
		t.Errorf("the stand-ins for a seat in %s are in %s", out.Region, regions)
	}
}

func TestRegionsAreChosenByTheirDistances(t *testing.T) {
	// In ms, as in workloads/fleet.json.
	world := map[string]int{"ab": 24, "ac": 70, "ad": 88, "ae": 150, "af": 200, "bc": 90, "bd": 104, "be": 170, "bf": 180, "cd": 26, "ce": 110, "cf": 160, "de": 96, "df": 140, "ef": 68}
	for _, c := range []struct {
		name, servers string
		trip          func(pair string) int
		want          string
	}{
		{"even", "abcdef", func(pair string) int { return world[pair] }, "acd"},
		{"most users in the west", "aaaaaaabbbbbbbcdef", func(pair string) int { return world[pair] }, "abe"},
		{"a region too small", "aaabbbcdddeeefff", func(pair string) int { return world[pair] }, "abe"},
		{"a region cut off", "abcdef", func(pair string) int { return world[pair] * bit(!strings.Contains(pair, "c")) }, "abe"},
		{"three regions", "abc", func(pair string) int { return world[pair] }, ""},
		{"all alike", "abcdef", func(string) int { return 80 }, ""},
		{"all near", "abcdef", func(pair string) int { return 1 + world[pair]/40 }, ""},
	} {
		d, servers := Distances{}, map[string]int{}
		for pair := range world {
			d.Note(pair[1:], pair[:1], time.Duration(c.trip(pair))*time.Second) // behind a queue
			d.Note(pair[:1], pair[1:], time.Duration(c.trip(pair))*time.Millisecond)
		}
		for _, region := range c.servers {
			servers[string(region)]++
		}
		if got := d.Choose(servers, 3); got != letters(c.want) {
			t.Errorf("%s: chose %q, not %q", c.name, got, c.want)
		}
	}
}
