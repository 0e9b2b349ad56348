package placement

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// copying is a model in which each newcomer copies a few shards at a time, in an order of its own,
// and gives a copy up if the next plan sends that shard elsewhere. So does package node.
type copying struct {
	*model
	underWay  map[Move]bool
	abandoned int
}

// step reports whether any shard is still to be drained.
func (c *copying) step() bool {
	const window = 8
	for i := range c.Servers {
		c.Servers[i].For += 250 * time.Millisecond
	}
	c.forgetGone()
	moves := slices.DeleteFunc(Plan(c.Cluster), func(m Move) bool { return m.Reason != Drain })
	order := func(m Move) uint64 { return quorum.Mix(uint64(m.In) ^ uint64(m.Shard)) }
	slices.SortFunc(moves, func(a, b Move) int { return cmp.Compare(order(a), order(b)) })
	before, busy := c.underWay, map[quorum.ServerID]int{}
	c.underWay, c.abandoned = map[Move]bool{}, c.abandoned+len(before)
	for _, m := range moves {
		if m.Doomed = false; before[m] {
			if c.abandoned--; c.rand.IntN(4) == 0 {
				c.apply(m)
			} else {
				c.underWay[m] = true
			}
			busy[m.In]++
		}
	}
	for _, m := range moves {
		if m.Doomed = false; !before[m] && busy[m.In] < window {
			c.underWay[m] = true
			busy[m.In]++
		}
	}
	return slices.ContainsFunc(c.Servers, func(s Server) bool { return s.State == Leaving })
}

func TestARegionThatIsReplacedIsCopiedOnce(t *testing.T) {
	for _, scene := range []struct {
		servers, replicas, newcomers int
		joinEvery                    int // steps
		churned                      bool
		most                         float64 // shards begun, for each that had to move
	}{
		{servers: 9, replicas: 3, newcomers: 3, most: 1},
		{servers: 30, replicas: 3, newcomers: 10, most: 1},
		{servers: 60, replicas: 3, newcomers: 20, most: 1},
		{servers: 60, replicas: 5, newcomers: 20, most: 1.06},
		{servers: 60, replicas: 3, newcomers: 20, churned: true, most: 1},
		{servers: 60, replicas: 3, newcomers: 20, joinEvery: 1, most: 1},
		{servers: 60, replicas: 3, newcomers: 15, most: 1.05},
		{servers: 60, replicas: 3, newcomers: 25, most: 1.12},
	} {
		t.Run(fmt.Sprintf("%+v", scene), func(t *testing.T) {
			t.Parallel()
			c := &copying{model: newModel(t, scene.servers, 3, scene.replicas, 2048)}
			for range 40 * bit(scene.churned) {
				c.replace(Absent)
				c.pass(time.Minute)
			}
			loads, due := c.loads(), 0
			c.change(Leaving, func(s Server) bool {
				due += loads[s.ID] * bit(s.Region == "a")
				return s.Region == "a"
			})
			c.moves = 0
			for range scene.newcomers {
				c.add("a")
				for range scene.joinEvery {
					c.step()
				}
			}
			for c.step() {
			}
			c.pass(time.Hour)
			c.requireWhole(3)
			t.Logf("%d shards had to move; %d did, and %d copies were given up", due, c.moves, c.abandoned)
			if begun := c.moves + c.abandoned; float64(begun) > scene.most*float64(due) {
				t.Errorf("%d were begun; the limit is %v for each", begun, scene.most)
			}
		})
	}
}

// Such a planner takes the groups in their order, and gives each to any server with room.
func TestBesideAnOlderPlannerNobodyHasAClaim(t *testing.T) {
	c := &copying{model: newModel(t, 30, 3, 3, 2048)}
	c.change(Leaving, func(s Server) bool { return s.Region == "a" })
	for range 10 {
		c.add("a")
	}
	c.Servers[0].OlderPlanner = true
	for range 20 {
		c.step()
	}
	f := survey(c.Cluster)
	f.focus(f.parts[0])
	f.matchHeirs()
	for _, b := range f.bundles {
		for _, out := range b.members {
			if f.claim(b, out) != unclaimed || f.awaitsHeir(b, out) {
				t.Fatalf("shard %d is planned by the rules for heirs", b.shards[0])
			}
		}
	}
}

func TestASmallSpaceDoesNotWaitForHeirs(t *testing.T) {
	m := newModel(t, 9, 3, 3, 2048)
	m.Spaces = []space.Space{{Shards: 2048}, {Number: 1, First: 2048, Shards: 16}}
	m.Views = append(m.Views, m.Views[:16]...)
	leaver := m.Server(m.Views[0].Current.Members[0])
	m.Servers[m.find(leaver.ID)].State, m.Servers[m.find(leaver.ID)].For = Leaving, timing.Join
	m.add(leaver.Region)
	if !slices.ContainsFunc(Plan(m.Cluster), func(move Move) bool { return move.Shard >= 2048 && move.Out == leaver.ID }) {
		t.Error("none of its shards is planned to move")
	}
}
