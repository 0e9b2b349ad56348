package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// inRegion lists the indexes of a region's servers.
func (m *model) inRegion(region string) (found []int) {
	for i, s := range m.Servers {
		if s.Region == region {
			found = append(found, i)
		}
	}
	return found
}

func TestAServerWithLittleRoomIsTheLastChoice(t *testing.T) {
	for _, servers := range []int{9, 30} {
		m := newModel(t, servers, 3, 3, 512)
		tight := m.Servers[m.inRegion("a")[0]].ID
		m.Servers[m.find(tight)].Room = NearlyFull
		before := m.loads()[tight]
		m.Servers[m.inRegion("a")[1]].State = Absent
		for shard, v := range m.Views {
			if slices.Contains(StandIns(m.Cluster, quorum.Shard(shard), v.Current.Members[0])[:1], tight) && servers > 9 {
				t.Fatalf("it is the first choice as a stand-in for shard %d", shard)
			}
		}
		m.pass(time.Minute)
		if m.requireWhole(3); m.loads()[tight] > before {
			t.Errorf("of %d servers, the nearly full one went from %d shards to %d", servers, before, m.loads()[tight])
		}
	}
	for room, copied := range map[Room]bool{NearlyFull: true, Full: false} {
		m := newModel(t, 6, 3, 3, 64)
		a := m.inRegion("a")
		m.Servers[a[0]].Room = room
		m.Servers[a[1]].State, m.Servers[a[1]].For = Absent, 2*time.Minute
		if moves := Plan(m.Cluster); (len(moves) > 0) != copied {
			t.Errorf("with room %d on a dead server's only neighbour, the plan is %v", room, moves)
		}
	}
}

func TestAFullServerShedsShardsUntilItHasRoom(t *testing.T) {
	for _, servers := range []int{6, 30} {
		m := newModel(t, servers, 3, 3, 512)
		small := &m.Servers[m.inRegion("a")[0]]
		fits := m.loads()[small.ID] / 2
		for small.Room = Full; m.loads()[small.ID] > fits; {
			moves := Plan(m.Cluster)
			if len(moves) == 0 || m.moves > 10*len(m.Views) {
				t.Fatalf("it is left with %d shards after %d moves", m.loads()[small.ID], m.moves)
			}
			m.apply(moves[m.rand.IntN(len(moves))])
		}
		small.Room = NearlyFull
		m.pass(time.Minute)
		if m.requireWhole(3); m.loads()[small.ID] > fits {
			t.Errorf("it was given shards back: %d, where %d fit", m.loads()[small.ID], fits)
		}
	}
}

// Its backfill has paused, and a move for balance would wait for that.
func TestAFullStandInIsRelieved(t *testing.T) {
	m := newModel(t, 6, 3, 3, 64)
	full := &m.Servers[m.inRegion("a")[0]]
	full.Room = Full
	for i, v := range m.Views {
		if v.Has(full.ID) {
			m.Views[i].Current.StandIns = []quorum.StandIn{{ID: full.ID, For: 999}}
		}
	}
	if moves := Plan(m.Cluster); !slices.ContainsFunc(moves, func(m Move) bool { return m.Out == full.ID && m.Reason != Balance }) {
		t.Errorf("the plan is %v", moves)
	}
}

// A newcomer has room for part of its share. Its moves end one at a time, in any order, and it judges its room as a server does.
func TestPlansComeToRestBesideASmallDisk(t *testing.T) {
	for _, servers := range []int{3, 9, 30} {
		m := newModel(t, servers, 3, 3, 512)
		id := m.add("a")
		small, disk := &m.Servers[m.find(id)], 512/len(m.inRegion("a"))*2/3
		small.For = time.Hour
		for moves := Plan(m.Cluster); len(moves) > 0; moves = Plan(m.Cluster) {
			m.apply(moves[m.rand.IntN(len(moves))])
			if percent := 100 * m.loads()[id] / disk; percent >= 90 {
				small.Room = NearlyFull
			} else if percent <= 80 {
				small.Room = Roomy
			}
			if m.moves > disk {
				t.Fatalf("of %d servers, the small one has %d shards after %d moves", servers, m.loads()[id], m.moves)
			}
		}
		if m.requireWhole(3); m.loads()[id] < disk*8/10 {
			t.Errorf("of %d servers, the small one has %d shards, where %d fit", servers, m.loads()[id], disk)
		}
	}
}

// Its data grows until it would be full, and each move ends before that has grown by 1%.
func TestASmallDiskIsRelievedBeforeItIsFullAndTheOthersAreEven(t *testing.T) {
	for _, servers := range []int{9, 30} {
		m := newModel(t, servers, 3, 3, 512)
		small := &m.Servers[m.inRegion("a")[0]]
		id, disk := small.ID, float64(m.loads()[small.ID])/0.7
		for size := 1.0; size < 4; size *= 1.01 {
			percent := 100 * size * float64(m.loads()[id]) / disk
			if small.Cramped = percent >= 96 || small.Cramped && percent > 92; percent >= 100 {
				t.Fatalf("of %d servers, the small one is full with %d shards", servers, m.loads()[id])
			} else if percent >= 90 {
				small.Room = NearlyFull
			}
			for _, move := range Plan(m.Cluster) {
				m.apply(move)
			}
		}
		small.Cramped = false
		newcomer := m.add("a")
		m.pass(time.Hour)
		if least, most := m.loadRange(m.Views, func(s Server) bool { return s.Region == "a" && s.ID != id }); most > least*23/20 {
			t.Errorf("of %d servers, the others hold from %d to %d shards, and the newcomer %d", servers, least, most, m.loads()[newcomer])
		}
	}
}
