package placement

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

var full = flag.Bool("full", false, "try many more cluster shapes")

// width is the number of replica sets for each server that would give as many ways to lose a majority.
func (m *model) width() float64 {
	fatal, perSet := map[[3]quorum.ServerID]bool{}, map[int]float64{3: 3, 5: 10}[m.Replicas]
	for _, v := range m.Views {
		set := slices.Sorted(slices.Values(v.Current.Members))
		for i := range set {
			for j := range i {
				if m.Replicas == 3 {
					fatal[[3]quorum.ServerID{set[i], set[j]}] = true
					continue
				}
				for k := range j {
					fatal[[3]quorum.ServerID{set[i], set[j], set[k]}] = true
				}
			}
		}
	}
	return float64(len(fatal)) / perSet * float64(m.Replicas) / float64(len(m.Servers))
}

// scatter exchanges members between groups at random.
func (m *model) scatter() {
	run := max(len(m.Views)/leastGroups, 1)
	for first := 0; first < len(m.Views); first += run {
		other := run * m.rand.IntN(len(m.Views)/run)
		for seat := range m.Replicas {
			out, in := m.Views[first].Current.Members[seat], m.Views[other].Current.Members[m.rand.IntN(m.Replicas)]
			for i := range run {
				x, y := m.Views[first+i].Current, m.Views[other+i].Current
				if m.Servers[m.find(out)].Region == m.Servers[m.find(in)].Region && x.Has(out) && y.Has(in) && !x.Has(in) && !y.Has(out) {
					m.apply(Move{Shard: quorum.Shard(first + i), Out: out, In: in})
					m.apply(Move{Shard: quorum.Shard(other + i), Out: in, In: out})
				}
			}
		}
	}
	m.moves = 0
}

// trickle makes some of each plan's moves, in any order, until there are none. It
// returns the most that were ever planned at once.
func (m *model) trickle() (most int) {
	for i := range m.Servers {
		m.Servers[i].For += time.Hour
	}
	for round := 0; ; round++ {
		m.forgetGone()
		moves := Plan(m.Cluster)
		if len(moves) == 0 {
			return most
		}
		if round == 6000 {
			m.t.Fatalf("the plan never comes to rest: %d moves, such as %+v", len(moves), moves[0])
		}
		most = max(most, len(moves))
		m.rand.Shuffle(len(moves), func(i, j int) { moves[i], moves[j] = moves[j], moves[i] })
		for _, move := range moves[:1+m.rand.IntN(len(moves))] {
			m.apply(move)
		}
	}
}

// fewShards make as many groups as the default does, and a quicker test.
const fewShards = 512

var widest = map[int]float64{3: 3.9, 5: 3}

func TestAScatteredClusterNarrowsAGroupAtATime(t *testing.T) {
	t.Parallel()
	eachReplicas(t, func(t *testing.T, replicas int) {
		t.Parallel()
		m := newModel(t, 60, 3, replicas, fewShards)
		for range 30 {
			m.scatter()
		}
		before := m.width()
		most := m.trickle()
		m.requireWhole(3)
		t.Logf("from width %.1f to %.1f with %d moves, at most %d at once", before, m.width(), m.moves, most)
		if before < 1.4*widest[replicas] || m.width() > widest[replicas] || most > 2*fewShards/leastGroups || m.moves > fewShards*replicas || m.fullest() > 1.2 {
			t.Error("it must end narrow and balanced, copy the data less than once, and move at most two groups at once")
		}
	})
}

func TestPlacementStaysNarrowThroughDeaths(t *testing.T) {
	t.Parallel()
	eachReplicas(t, func(t *testing.T, replicas int) {
		t.Parallel()
		for _, servers := range []int{15, 60} {
			m := newModel(t, servers, 3, replicas, fewShards)
			for range 40 {
				m.replace(Leaving)
				m.replace(Absent)
				m.trickle()
			}
			if m.width() > widest[replicas] {
				t.Errorf("%d servers have width %.1f", servers, m.width())
			}
		}
	})
}

func TestAReplacementInheritsItsPredecessorsSeats(t *testing.T) {
	for _, how := range []State{Leaving, Absent} {
		m := newModel(t, 15, 3, 5, shards)
		before := m.replicaSets()
		m.replace(how)
		if m.pass(time.Hour); m.width() > 1.7 || m.narrowing > 0 || how == Leaving && m.replicaSets() != before {
			t.Errorf("from %d sets to %d, of width %.1f, with %d moves to narrow them", before, m.replicaSets(), m.width(), m.narrowing)
		}
	}
}

// The plan has no memory, so two of its rules could undo each other's moves for ever.
func TestThePlanComesToRestWhateverHappens(t *testing.T) {
	seeds := uint64(2)
	if *full {
		seeds = 100
	}
	for seed := range seeds {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			m := newModel(t, 6+random.IntN(90), 1+random.IntN(3), 3+2*random.IntN(2), 32<<random.IntN(7))
			m.rand = random
			for range 5 {
				switch count := 1 + random.IntN(1+len(m.Servers)/3); random.IntN(5) {
				case 0:
					for range count {
						m.add("abc"[random.IntN(m.Regions):][:1])
					}
				case 1:
					for range min(count, len(m.Servers)-6) {
						m.Servers[random.IntN(len(m.Servers))].State = Leaving
					}
				case 2:
					m.scatter()
				case 3:
					m.Replicas = 8 - m.Replicas
				default:
					m.replace(Absent)
				}
				m.trickle()
				if slices.ContainsFunc(m.Servers, func(s Server) bool { return s.State != Live }) {
					t.Fatal("a server that has gone still holds shards")
				}
			}
		})
	}
}

func TestChangingTheNumberOfCopies(t *testing.T) {
	for _, servers := range []int{6, 15, 60} {
		m := newModel(t, servers, 3, 3, fewShards)
		for _, replicas := range []int{5, 3} {
			m.Replicas, m.moves = replicas, 0
			m.trickle()
			m.requireWhole(3)
			t.Logf("%d servers, to %d copies: %.2f copies of the data made, width %.1f", servers, replicas, float64(m.moves)/fewShards, m.width())
			// Growing takes two copies, and then some narrowing. Shrinking should take none.
			if most := map[int]int{5: 6 * fewShards, 3: fewShards / 4}[replicas]; m.fullest() > 1.2 || m.moves > most {
				t.Errorf("the fullest server has %.2f shares", m.fullest())
			}
		}
	}
}

func TestDeadMembersWithNoSuccessorAreRemovedFirst(t *testing.T) {
	m := newModel(t, 5, 1, 5, fewShards)
	m.Servers[0].State, m.Servers[1].State, m.Replicas = Absent, Absent, 3
	m.pass(time.Second)
	m.requireWhole(1)
}

func TestStandInsShareADeadServersLoadEvenly(t *testing.T) {
	eachReplicas(t, func(t *testing.T, replicas int) {
		m := newModel(t, 60, 3, replicas, fewShards)
		out, taken := m.Servers[0].ID, map[quorum.ServerID]int{}
		ranker := &StandInRanker{Cluster: m.Cluster}
		for shard, v := range m.Views {
			if v.Current.Has(out) {
				if !slices.Equal(ranker.StandIns(quorum.Shard(shard), out), StandIns(m.Cluster, quorum.Shard(shard), out)) {
					t.Fatalf("the ranker has another answer for shard %d", shard)
				}
				taken[StandIns(m.Cluster, quorum.Shard(shard), out)[0]]++
			}
		}
		for id, shards := range taken {
			if float64(shards) > m.share()/5 {
				t.Errorf("%v takes %d shards", id, shards)
			}
		}
	})
}

// A new cluster that began by moving shards would be slow to become ready.
func TestTheFirstLayoutIsAtRest(t *testing.T) { eachReplicas(t, firstLayoutIsAtRest) }

func firstLayoutIsAtRest(t *testing.T, replicas int) {
	for _, servers := range []int{6, 12, 15, 18, 21, 30, 60, 63, 69} {
		for seed := range uint64(3) {
			m := &model{Cluster: Cluster{Replicas: replicas, Regions: 3}, t: t, rand: rand.New(rand.NewPCG(seed, 2))}
			for i := range servers {
				m.add("abc"[i%3:][:1])
			}
			for _, members := range Layout(m.Servers, space.Space{Shards: 2048}, replicas) {
				m.Views = append(m.Views, quorum.View{Current: quorum.Config{Number: 1, Members: members}})
			}
			if m.pass(time.Hour); m.moves > 0 {
				t.Errorf("%d servers with %d copies (seed %d) made %d moves", servers, replicas, seed, m.moves)
			}
		}
	}
}
