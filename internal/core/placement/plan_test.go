package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

const shards = 2048

var shapes = []struct{ servers, regions, replicas int }{
	{6, 1, 3}, {6, 2, 3}, {6, 3, 3}, {6, 3, 5},
	{60, 1, 3}, {60, 2, 3}, {60, 3, 3}, {60, 3, 5},
	{600, 3, 3},
}

func eachShape(t *testing.T, test func(*testing.T, *model)) {
	for _, s := range shapes {
		t.Run(fmt.Sprintf("%d servers, %d regions, %d copies", s.servers, s.regions, s.replicas), func(t *testing.T) {
			t.Parallel()
			test(t, newModel(t, s.servers, s.regions, s.replicas, shards))
		})
	}
}

func TestChurnKeepsBalanceAndMovesLittle(t *testing.T) {
	const replacements = 100
	eachShape(t, func(t *testing.T, m *model) {
		worst := m.fullest()
		var moved [Absent + 1]int
		for i := range replacements {
			how, before := [...]State{Leaving, Absent}[i%2], m.moves
			m.replace(how)
			m.pass(time.Second)
			m.pass(5 * time.Second)
			m.requireWhole(m.Regions)
			worst, moved[how] = max(worst, m.fullest()), moved[how]+m.moves-before
		}
		drain, death := float64(moved[Leaving])/m.share()/(replacements/2), float64(moved[Absent])/m.share()/(replacements/2)
		t.Logf("fullest server %.2f shares; a drain moves %.2f, a death %.2f", worst, drain, death)
		if worst > 1.2 || drain > 1.3 || death > 2 {
			t.Error("the limits are 1.2, 1.3 and 2")
		}
	})
}

func TestGrowingAndShrinking(t *testing.T) {
	eachShape(t, func(t *testing.T, m *model) {
		founders := slices.Clone(m.Servers)
		for _, s := range founders {
			m.add(s.Region)
		}
		m.pass(5 * time.Second)
		m.requireWhole(m.Regions)
		if copies := shards * m.Replicas; m.moves-m.narrowing > copies*6/10 || m.fullest() > 1.2 {
			t.Errorf("doubling moved %d of %d copies, and left a server with %.2f shares", m.moves, copies, m.fullest())
		}
		if m.narrowing > shards*m.Replicas*4/10 {
			t.Errorf("narrowing afterwards moved %d copies", m.narrowing)
		}
		m.change(Leaving, func(s Server) bool {
			return slices.ContainsFunc(founders, func(f Server) bool { return f.ID == s.ID })
		})
		m.pass(time.Second)
		m.pass(5 * time.Second)
		m.requireWhole(m.Regions)
		if m.fullest() > 1.2 {
			t.Errorf("halving left a server with %.2f shares", m.fullest())
		}
	})
}

func TestLostRegionIsWaitedFor(t *testing.T) {
	cases := []struct {
		name    string
		missing func(Server) bool
		unseen  bool // by a server that started afterwards
		wait    time.Duration
	}{
		{name: "dark", missing: inC, wait: timing.DarkRegion},
		{name: "dark, to a newcomer", missing: inC, unseen: true, wait: timing.DarkRegion},
		{name: "seen from inside the cut", missing: func(s Server) bool { return !inC(s) }, wait: 1000 * time.Hour},
	}
	for _, c := range cases {
		for _, replicas := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s, %d copies", c.name, replicas), func(t *testing.T) {
				m := newModel(t, 60, 3, replicas, shards)
				m.change(Absent, c.missing)
				if c.unseen {
					m.Servers = unseen(m.Servers)
				}
				if m.pass(c.wait - time.Second); m.moves > 0 {
					t.Errorf("%d copies were made", m.moves)
				}
			})
		}
	}
}

func TestDarkRegionIsGivenUpAndTakenBack(t *testing.T) {
	m := newModel(t, 60, 3, 3, shards)
	m.change(Absent, func(s Server) bool { return s.Region == "c" })
	m.pass(timing.DarkRegion)
	m.requireWhole(2)
	for range 20 {
		m.add("c")
	}
	m.pass(5 * time.Second)
	m.requireWhole(3)
}

func TestRestartIsWaitedFor(t *testing.T) {
	m := newModel(t, 6, 3, 3, shards)
	m.change(Restarting, func(s Server) bool { return s.ID == m.Servers[0].ID })
	if m.pass(timing.Restart - time.Second); m.moves > 0 {
		t.Errorf("%d copies were made", m.moves)
	}
	m.pass(time.Second)
	m.requireWhole(3)
}

func TestLastServersStayWhenNobodyCanTakeOver(t *testing.T) {
	m := newModel(t, 3, 3, 3, shards)
	m.change(Leaving, func(s Server) bool { return s.Region != "a" })
	if m.pass(time.Hour); m.moves > 0 {
		t.Errorf("%d copies were made", m.moves)
	}
}

// Each server makes only the moves that end at itself, so a move on whose
// destination they disagree is made by nobody.
func TestNewcomerAgreesWhereDeadServersShardsGo(t *testing.T) {
	eachShape(t, func(t *testing.T, m *model) {
		m.replace(Absent)
		for i := range m.Servers {
			m.Servers[i].For += time.Second
		}
		newcomers := m.Cluster
		newcomers.Servers = unseen(m.Servers)
		if theirs, ours := Plan(newcomers), Plan(m.Cluster); len(ours) == 0 || !slices.Equal(theirs, ours) {
			t.Errorf("the plans differ, with %d and %d moves", len(theirs), len(ours))
		}
	})
}

func TestJointShardIsLeftAlone(t *testing.T) {
	m := newModel(t, 6, 3, 3, 8)
	for i, v := range m.Views {
		m.Views[i].Next = quorum.Config{Number: 2, Members: v.Current.Members}
	}
	m.replace(Absent)
	if m.pass(time.Hour); m.moves > 0 {
		t.Errorf("%d copies were made", m.moves)
	}
}

// unseen is servers as one sees them that never saw the absent.
func unseen(servers []Server) []Server {
	servers = slices.Clone(servers)
	for i, s := range servers {
		if s.State == Absent {
			servers[i].Region, servers[i].Recorded = "", s.LastRegion()
		}
	}
	return servers
}

// One shard has two members in a region, and the region that lacks it is busy with a drain and a newcomer.
func TestAShardMovesHomeBeforeAnyRebalancing(t *testing.T) {
	m := newModel(t, 12, 3, 3, shards)
	members := m.Views[0].Current.Members
	home, abroad := m.Servers[m.find(members[0])].Region, m.Servers[m.find(members[1])].Region
	guest := slices.IndexFunc(m.Servers, func(s Server) bool { return s.Region == abroad && s.ID != members[1] })
	m.apply(Move{Shard: 0, Out: members[0], In: m.Servers[guest].ID})
	m.add(abroad)
	for i := range m.Servers {
		m.Servers[i].For = time.Hour
	}
	m.Servers[m.find(members[0])].State = Leaving

	var others []Move
	for _, move := range Plan(m.Cluster) {
		if move.Reason != Drain {
			others = append(others, move)
		}
	}
	if len(others) != 1 || others[0].Shard != 0 || m.Servers[m.find(others[0].In)].Region != home {
		t.Fatalf("beside the drain there are %d moves, beginning with %+v", len(others), others[:min(len(others), 1)])
	}
}

// A shard has more members than it should, and one is dead. Its proposer would remove that one, unless it
// expects a newcomer to replace it. So the two must agree, though only one of them may have seen it alive.
func TestAFallInCopiesPlansAlikeForADeadServerThatSomeNeverSaw(t *testing.T) {
	for regions := 1; regions <= 3; regions++ {
		m := newModel(t, 9, regions, 5, 16)
		m.Replicas = 3
		m.Servers[0].State, m.Servers[0].For = Absent, 2*time.Minute
		knowing := Plan(m.Cluster)
		m.Servers[0].Region = ""
		if ignorant := Plan(m.Cluster); !slices.Equal(knowing, ignorant) {
			t.Errorf("in %d regions, a server that saw it plans\n%v\nand one that didn't\n%v", regions, knowing, ignorant)
		}
	}
}
