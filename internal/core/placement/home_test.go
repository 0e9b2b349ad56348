package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// threeByThree is three regions of three zones, with a server in each.
const threeByThree = "a1 a2 a3 b1 b2 b3 c1 c2 c3 "

// zonedModel has a server for each word, which is a letter for its region, and then its zone if it has one.
func zonedModel(t testing.TB, servers string, replicas, shards int) *model {
	m := &model{Cluster: Cluster{Replicas: replicas}, t: t, rand: rand.New(rand.NewPCG(1, 2))}
	m.start(servers)
	regions := map[string]bool{}
	for _, s := range m.Servers {
		regions[s.Region] = true
	}
	m.Regions = len(regions)
	m.create("", "", shards)
	return m
}

func (m *model) start(servers string) {
	for _, word := range strings.Fields(servers) {
		id := m.add(word[:1])
		m.Servers[m.find(id)].Zone = word[1:]
	}
}

// at matches the servers of a region, or of a zone.
func at(where string) func(Server) bool {
	return func(s Server) bool { return strings.HasPrefix(s.Region+s.Zone, where) }
}

// create adds a space, and returns its number.
func (m *model) create(home, far string, shards int) int {
	return m.addSpace(space.Space{Home: home, Far: far, Shards: shards})
}

func (m *model) addSpace(s space.Space) int {
	s.Number, s.First = len(m.Spaces), len(m.Views)
	for _, members := range FirstMembers(m.Cluster, s) {
		m.Views = append(m.Views, quorum.View{Current: quorum.Config{Number: 1, Members: members}})
	}
	m.Spaces = append(m.Spaces, s)
	return s.Number
}

// requireShape fails unless each shard of a space has its members in these regions, such as "aab".
func (m *model) requireShape(number int, want string) {
	m.t.Helper()
	for i, v := range m.viewsOf(m.Spaces[number]) {
		var regions []string
		for _, id := range v.Current.Members {
			regions = append(regions, m.Servers[m.find(id)].Region)
		}
		if slices.Sort(regions); strings.Join(regions, "") != want {
			m.t.Fatalf("shard %d of space %d is in %v, not in %s", i, number, regions, want)
		}
	}
}

func (m *model) requireAllLive() {
	m.t.Helper()
	if i := slices.IndexFunc(m.Servers, func(s Server) bool { return s.State != Live }); i >= 0 {
		m.t.Fatalf("%+v still holds shards", m.Servers[i])
	}
}

// loadRange is the least and the most of these shards that a server which matches holds.
func (m *model) loadRange(views []quorum.View, match func(Server) bool) (least, most int) {
	loads := (&model{Cluster: Cluster{Views: views}}).loads()
	var matching []int
	for _, s := range m.Servers {
		if match(s) {
			matching = append(matching, loads[s.ID])
		}
	}
	return slices.Min(matching), slices.Max(matching)
}

func homeShape(home, far string, replicas int) string {
	regions := strings.Split(strings.Repeat(home, replicas-1)+far, "")
	slices.Sort(regions)
	return strings.Join(regions, "")
}

func TestANewSpaceIsAtRestInItsShape(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		for _, times := range []int{2, 7} {
			m := zonedModel(t, strings.Repeat(threeByThree, times), replicas, 256)
			homed := m.create("c", "b", 256)
			m.create("", "", 64)
			if m.pass(time.Hour); m.moves > 0 {
				t.Errorf("%d servers: %d copies were made", len(m.Servers), m.moves)
			}
			m.requireShape(homed, homeShape("c", "b", replicas))
			m.requireZones()
		}
	})
}

func TestHomesKeepTheirShapeAndBalanceThroughChurn(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		m := zonedModel(t, strings.Repeat(threeByThree, 4), replicas, 256)
		m.create("a", "b", 256)
		m.create("b", "a", 256)
		m.create("c", "b", 256)
		m.afterMove = m.requireZonesOf
		const replacements = 40
		for i := range replacements {
			out := m.Servers[m.rand.IntN(len(m.Servers))]
			m.change([...]State{Leaving, Absent}[i%2], func(s Server) bool { return s.ID == out.ID })
			m.start(out.Region + out.Zone)
			for _, d := range []time.Duration{time.Second, 5 * time.Second} {
				m.pass(d)
				for _, s := range m.Spaces[1:] {
					m.requireShape(s.Number, homeShape(s.Home, s.Far, replicas))
				}
			}
			m.requireAllLive()
		}
		for _, s := range m.Spaces[1:] {
			if least, most := m.loadRange(m.viewsOf(s), at(s.Home)); most > least*5/4 {
				t.Errorf("the servers of %s hold from %d to %d of its shards", s.Home, least, most)
			}
		}
		moved := float64(m.moves) / m.share() / replacements
		if t.Logf("a replacement moves %.2f shares", moved); moved > 2 {
			t.Error("the limit is 2")
		}
	})
}

func TestADarkFarRegionIsReplacedPromptlyAndNeverAtHome(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		m := zonedModel(t, threeByThree+"a1 a2", replicas, 8)
		homed := m.create("a", "b", 32)
		m.pass(time.Hour)
		for shard, v := range m.viewsOf(m.Spaces[homed]) {
			far := v.Current.Members[slices.IndexFunc(v.Current.Members, func(id quorum.ServerID) bool { return at("b")(m.Servers[m.find(id)]) })]
			var regions string
			for _, id := range StandIns(m.Cluster, quorum.Shard(8+shard), far) {
				regions += m.Servers[m.find(id)].Region
			}
			if regions != "bbccc" {
				t.Fatalf("a far copy's stand-ins are in %s", regions)
			}
		}
		m.change(Absent, at("b"))
		m.pass(time.Second)
		m.requireShape(homed, homeShape("a", "c", replicas))
		m.change(Absent, at("c")) // as the home sees a cut
		m.pass(1000 * time.Hour)
		m.requireShape(homed, homeShape("a", "c", replicas))
		m.change(Live, at(""))
		m.pass(time.Minute)
		m.requireShape(homed, homeShape("a", "b", replicas))
	})
}

func TestAHomeThatIsShortOfServersBorrowsAndTakesBack(t *testing.T) {
	m := zonedModel(t, "a1 b1 b2 c1 c2", 3, 8)
	homed := m.create("a", "b", 32)
	m.pass(time.Hour)
	m.requireShape(homed, "abc")
	m.change(Absent, at("a"))
	if m.pass(timing.DarkRegion - time.Second); m.moves > 0 {
		t.Fatalf("%d copies were made while the home was dark", m.moves)
	}
	m.change(Live, at("a"))
	m.start("a2")
	m.pass(timing.Steady)
	m.requireShape(homed, "aab")
	m.change(Absent, at("a1"))
	m.pass(time.Second)
	m.requireShape(homed, "abc")
	m.requireAllLive()
}

func TestAHomeInAClusterOfOneRegion(t *testing.T) {
	m := zonedModel(t, "a1 a2 a3 a4", 3, 8)
	homed := m.create("a", "", 32)
	m.change(Absent, at("a1"))
	m.Servers = unseen(m.Servers)
	m.pass(time.Second)
	m.requireShape(homed, "aaa")
	m.start("b1")
	m.pass(time.Minute)
	m.requireShape(homed, "aab")
}

// No far region is on record, so the planner can't tell one that is dark from one that has been retired.
func TestAFarRegionThatCameLaterIsWaitedForLikeAnyDarkOne(t *testing.T) {
	m := zonedModel(t, "a1 a2 a3", 3, 8)
	homed := m.create("a", "", 32)
	m.start("b1")
	m.pass(time.Hour)
	far := m.Servers[slices.IndexFunc(m.Servers, at("b"))].ID
	if ids := StandIns(m.Cluster, 8, far); len(ids) > 0 {
		t.Errorf("%v may stand in at home for the far copy", ids)
	}
	m.change(Absent, at("b"))
	m.pass(timing.DarkRegion - time.Minute)
	m.requireShape(homed, "aab")
	m.pass(2 * time.Minute)
	m.requireShape(homed, "aaa")
}

func TestADrainAtHomeStaysThereWhileTheFarCopyRestarts(t *testing.T) {
	m := zonedModel(t, threeByThree, 3, 8)
	homed := m.create("a", "b", 32)
	m.change(Restarting, at("b1"))
	m.change(Leaving, at("a1"))
	m.pass(time.Second)
	m.requireShape(homed, "aab")
	if slices.ContainsFunc(m.Servers, at("a1")) {
		t.Error("the drain has not ended")
	}
}

func TestASickServerAtHomeIsEvictedThere(t *testing.T) {
	m := zonedModel(t, threeByThree, 3, 8)
	homed := m.create("a", "b", 32)
	m.Servers[slices.IndexFunc(m.Servers, at("a1"))].Sickness = health.Sickness{Cause: health.SlowDisk, Lasting: true}
	m.pass(time.Hour)
	m.requireShape(homed, "aab")
	if _, most := m.loadRange(m.Views, at("a1")); most > 0 {
		t.Errorf("it holds %d shards", most)
	}
}

func TestTheLastServerAbroadDrainsHomeUnlessTheRegionMustBeSurvived(t *testing.T) {
	for survive, want := range map[space.Survive]string{space.Zone: "aaa", space.Region: "aab"} {
		m := zonedModel(t, "a1 a2 a3 b1", 3, 8)
		homed := m.create("a", "b", 32)
		m.Spaces[homed].Survive = survive
		m.change(Leaving, at("b"))
		m.pass(time.Hour)
		m.requireShape(homed, want)
	}
}

func TestAMoveOfHomeCopiesNoMoreThanItMust(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		m := zonedModel(t, strings.Repeat(threeByThree, 3), replicas, 8)
		homed := m.create("a", "b", 256)
		m.afterMove = m.requireZonesOf
		for _, to := range []struct {
			home, far string
			copies    int
		}{{"c", "b", replicas - 1}, {"b", "c", replicas - 2}} {
			m.Spaces[homed].Home, m.Spaces[homed].Far, m.moves, m.narrowing = to.home, to.far, 0, 0
			m.pass(time.Hour)
			m.requireShape(homed, homeShape(to.home, to.far, replicas))
			if needed := 256 * to.copies; m.moves-m.narrowing > needed*6/5 {
				t.Errorf("the move to %s made %d copies, and needs %d", to.home, m.moves-m.narrowing, needed)
			}
		}
	})
}

func TestSmallSpacesAreBalancedTogether(t *testing.T) {
	m := zonedModel(t, strings.Repeat(threeByThree, 3), 3, 2048)
	for range 60 {
		m.create("a", "b", 2)
	}
	m.pass(time.Hour)
	m.start("a1 a2 a3")
	m.trickle()
	if least, most := m.loadRange(m.Views[2048:], at("a")); least < 18 || most > 22 {
		t.Errorf("the servers hold from %d to %d, about a mean of 20", least, most)
	}
}

func TestSpacesComeToRestWhateverHappens(t *testing.T) {
	seeds := uint64(20)
	if *full {
		seeds = 300
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 4))
			regions, zones := 1+random.IntN(4), 1+random.IntN(4)
			someServers := func(n int) (words string) {
				for range n {
					words += fmt.Sprintf("%c%c ", "abcd"[random.IntN(regions)], "123 "[random.IntN(zones)])
				}
				return words
			}
			someHome := func() (home, far string) {
				order := random.Perm(regions)
				return "abcd"[order[0]:][:1], "abcd"[order[regions-1]:][:min(regions-1, 1)]
			}
			m := zonedModel(t, "a1 b1 c1 d1 "[:3*regions]+someServers(7+random.IntN(40)), 3+2*random.IntN(2), 16<<random.IntN(5))
			m.rand = random
			for range 12 {
				switch home, far := someHome(); random.IntN(7) {
				case 0:
					m.start(someServers(1 + random.IntN(6)))
				case 1:
					m.Replicas = 8 - m.Replicas
				case 2:
					if s := &m.Spaces[random.IntN(len(m.Spaces))]; s.Home != "" {
						s.Home, s.Far = home, far
					}
				case 3:
					m.create("", "", 1+random.IntN(40))
				case 4:
					m.replace([...]State{Leaving, Absent}[random.IntN(2)])
				default:
					m.create(home, far, 1+random.IntN(1<<random.IntN(10)))
				}
				m.trickle()
				m.requireAllLive()
				m.requireHomesFull()
			}
		})
	}
}

// requireHomesFull fails unless each home has as many of its shards' copies as it has servers for, and the region Far has one.
func (m *model) requireHomesFull() {
	m.t.Helper()
	servers := map[string]int{}
	for _, s := range m.Servers {
		servers[s.Region]++
	}
	for _, s := range m.Spaces {
		for _, v := range m.viewsOf(s) {
			copies := map[string]int{}
			for _, id := range v.Current.Members {
				copies[m.Servers[m.find(id)].Region]++
			}
			if s.Far != "" && (copies[s.Home] != min(m.Replicas-1, servers[s.Home]) || copies[s.Far] == 0) {
				m.t.Fatalf("a shard of %+v is in %v, of %v", s, copies, servers)
			}
		}
	}
}

func BenchmarkPlan(b *testing.B) {
	for _, c := range []struct{ spaces, shards int }{{0, 0}, {3, 1000}, {60, 50}, {250, 12}} {
		m := zonedModel(b, strings.Repeat(threeByThree, 67), 3, 2048)
		for i := range c.spaces {
			m.create("abc"[i%3:][:1], "bab"[i%3:][:1], c.shards)
		}
		m.pass(time.Hour)
		for _, state := range []string{"calm", "draining"} {
			b.Run(fmt.Sprintf("%d spaces of %d/%s", c.spaces, c.shards, state), func(b *testing.B) {
				for b.Loop() {
					Plan(m.Cluster)
				}
			})
			m.Servers[0].State = Leaving
		}
	}
}

func TestAnUnknownRegionIsNotTakenForTheHome(t *testing.T) {
	for far, waited := range map[string]time.Duration{"": timing.DarkRegion - time.Minute, "b": time.Hour} {
		m := zonedModel(t, "a1 a2 a3 b1", 3, 8)
		homed := m.create("a", far, 32)
		m.pass(time.Hour)
		i := slices.IndexFunc(m.Servers, at("b"))
		dark := m.Servers[i].ID
		m.change(Absent, at("b"))
		m.Servers[i].Region = ""
		if ids := StandIns(m.Cluster, 8, dark); len(ids) > 0 {
			t.Errorf("%v may stand in at home for the far copy", ids)
		}
		m.pass(waited)
		if slices.ContainsFunc(m.viewsOf(m.Spaces[homed]), func(v quorum.View) bool { return !v.Has(dark) }) {
			t.Errorf("with %q as its far region, a far copy has come home after %v", far, waited)
		}
	}
}

func TestAFullFarCopyGoesToAnyRegionButTheHome(t *testing.T) {
	for servers, shape := range map[string]string{"a1 a2 a3 b1 c1": "aac", "a1 a2 a3 b1": "aab"} {
		m := zonedModel(t, servers, 3, 8)
		homed := m.create("a", "b", 8)
		m.Servers[slices.IndexFunc(m.Servers, at("b"))].Room = Full
		m.pass(time.Hour)
		m.requireShape(homed, shape)
	}
}

// The newcomer would refuse that move, and the shard would go without the copy that it can have.
func TestNoPlanTakesAShardThatSurvivesARegionIntoOne(t *testing.T) {
	m := zonedModel(t, "a b b b", 3, 1)
	number := m.create("a", "b", 1)
	m.Spaces[number].Survive = space.Region
	home, far := m.Servers[m.inRegion("a")[0]].ID, m.Servers[m.inRegion("b")[0]].ID
	m.Views[1].Current.Members = []quorum.ServerID{home, far}
	m.change(Leaving, at("a"))
	m.pass(time.Hour)
	m.requireShape(number, "abb")
}
