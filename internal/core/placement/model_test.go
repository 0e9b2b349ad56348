package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// model is a cluster whose moves take no time.
type model struct {
	Cluster
	t         testing.TB
	afterMove func(quorum.Shard)
	rand      *rand.Rand
	moves     int
	narrowing int // those of them that narrowed the placement, or followed from one that did
}

func newModel(t *testing.T, servers, regions, replicas, shards int) *model {
	m := &model{Cluster: Cluster{Replicas: replicas, Regions: regions}, t: t, rand: rand.New(rand.NewPCG(1, 2))}
	for i := range servers {
		m.add("abc"[i%regions:][:1])
	}
	for _, members := range Layout(m.Servers, space.Space{Shards: shards}, replicas) {
		m.Views = append(m.Views, quorum.View{Current: quorum.Config{Number: 1, Members: members}})
	}
	m.pass(time.Hour)
	m.moves = 0
	return m
}

func (m *model) find(id quorum.ServerID) int {
	i, _ := slices.BinarySearchFunc(m.Servers, id, func(s Server, id quorum.ServerID) int { return int(s.ID) - int(id) })
	return i
}

func (m *model) add(region string) quorum.ServerID {
	id := quorum.ServerID(m.rand.Uint64() >> 2)
	m.Servers = slices.Insert(m.Servers, m.find(id), Server{ID: id, Region: region, State: Live})
	return id
}

// change puts the servers that match in a state.
func (m *model) change(state State, match func(Server) bool) {
	for i, s := range m.Servers {
		if match(s) {
			m.Servers[i].State, m.Servers[i].For = state, 0
		}
	}
}

// replace has some live server leave or die, and a new one start beside it.
func (m *model) replace(how State) {
	live := slices.DeleteFunc(slices.Clone(m.Servers), func(s Server) bool { return s.State != Live })
	out := live[m.rand.IntN(len(live))]
	m.change(how, func(s Server) bool { return s.ID == out.ID })
	m.add(out.Region)
}

// pass lets d go by, and makes moves until none is due.
func (m *model) pass(d time.Duration) {
	for i := range m.Servers {
		m.Servers[i].For += d
	}
	for round, exchanges := 0, 0; ; round++ {
		m.forgetGone()
		moves := Plan(m.Cluster)
		if len(moves) == 0 || moves[0].Narrowing && len(m.Servers) > 200 && !*full { // which would take seconds
			return
		}
		if moves[len(moves)-1].Narrowing && exchanges < len(m.Views) {
			round, exchanges = 0, exchanges+1 // they come one at a time
		}
		if round == 20+len(m.Servers)/10 { // a large cluster's plans balance a part at a time
			m.t.Fatalf("the plan never comes to rest: %d moves, such as %+v", len(moves), moves[0])
		}
		for _, move := range moves {
			m.apply(move)
		}
		if exchanges > 0 {
			m.narrowing += len(moves)
		}
	}
}

// forgetGone drops the servers that are not live and hold nothing.
func (m *model) forgetGone() {
	if slices.ContainsFunc(m.Servers, func(s Server) bool { return s.State != Live }) {
		loads := m.loads()
		m.Servers = slices.DeleteFunc(m.Servers, func(s Server) bool { return s.State != Live && loads[s.ID] == 0 })
	}
}

func (m *model) apply(move Move) {
	c := m.Views[move.Shard].Current
	if in := m.Servers[m.find(move.In)]; move.In != 0 && in.State != Live || c.Has(move.In) || move.Out != 0 && !c.Has(move.Out) {
		m.t.Fatalf("%+v takes %v to %+v", move, c, in)
	}
	members := slices.DeleteFunc(slices.Clone(c.Members), func(id quorum.ServerID) bool { return id == move.Out || id == move.With })
	if move.In != 0 {
		members = append(members, move.In)
		m.moves++
	}
	if move.With != 0 && (c.Has(move.With) != (move.In == 0) || move.With == move.In+move.Out) {
		m.t.Fatalf("%+v doesn't fit %v", move, c)
	} else if move.With != 0 && move.In != 0 {
		members = append(members, move.With)
		m.moves++
	}
	m.Views[move.Shard].Current = quorum.Config{Number: c.Number + 1, Members: members}
	if m.afterMove != nil {
		m.afterMove(move.Shard)
	}
}

func (m *model) loads() map[quorum.ServerID]int {
	loads := map[quorum.ServerID]int{}
	for _, v := range m.Views {
		for _, id := range v.Current.Members {
			loads[id]++
		}
	}
	return loads
}

// share is a server's fair number of shards.
func (m *model) share() float64 { return float64(len(m.Views)*m.Replicas) / float64(len(m.Servers)) }

// fullest is the greatest load, in shares.
func (m *model) fullest() float64 {
	most := 0
	for _, load := range m.loads() {
		most = max(most, load)
	}
	return float64(most) / m.share()
}

// requireWhole fails unless every copy is on a live server, and no region has
// more of a shard than an even spread would give it.
func (m *model) requireWhole(regions int) {
	m.t.Helper()
	for shard, v := range m.Views {
		copies := map[string]int{}
		for _, id := range v.Current.Members {
			s := m.Servers[m.find(id)]
			if copies[s.Region]++; s.State != Live || copies[s.Region] > (m.Replicas+regions-1)/regions {
				m.t.Fatalf("shard %d has copy %d in its region on %+v", shard, copies[s.Region], s)
			}
		}
		if len(copies) != regions || len(v.Current.Members) != m.Replicas {
			m.t.Fatalf("shard %d has copies in %v", shard, copies)
		}
	}
}
