package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestARegionOfOneMachineGetsNoMajority(t *testing.T) {
	bug := openbug.Expect(t, "one-machine-region-gets-two-copies")
	m := &model{Cluster: Cluster{Replicas: 3, Regions: 2}, t: t, rand: rand.New(rand.NewPCG(1, 2))}
	m.boot("a", 3)
	for range 3 {
		m.boot("b", 1)
	}
	m.create("", "", 64)
	m.pass(time.Hour)
	if copies := m.copiesIn("a", m.Views); copies > len(m.Views) {
		bug.Errorf("one machine has %d copies of %d shards", copies, len(m.Views))
	}
}

func (m *model) copiesIn(region string, views []quorum.View) (copies int) {
	for _, v := range views {
		for _, id := range v.Current.Members {
			copies += bit(m.Server(id).Region == region)
		}
	}
	return copies
}

// twoInEach has two servers in each of three regions, and the default space.
func twoInEach(t *testing.T, replicas int) *model {
	m := machineModel(t, "abc", replicas, 1, 1)
	m.pass(time.Hour)
	return m
}

func TestASpaceMovesAwayFromASickServer(t *testing.T) {
	bug := openbug.Expect(t, "sick-member-stops-move")
	for _, sick := range []bool{false, true} {
		m := twoInEach(t, 3)
		number := m.create("a", "b", 16)
		if sick {
			m.Servers[m.inRegion("a")[0]].Sickness = health.Sickness{Cause: health.SlowDisk, Lasting: true}
		}
		m.Spaces[number].Home = "c"
		m.pass(time.Hour)
		if left := m.copiesIn("a", m.viewsOf(m.Spaces[number])); left > 0 && sick {
			bug.Errorf("%d copies stay in the old home", left)
		} else if left > 0 {
			t.Errorf("with nobody sick, %d copies stay in the old home", left)
		}
	}
}

func TestANewSpaceAvoidsANearlyFullServerThatHasOneNeighbour(t *testing.T) {
	bug := openbug.Expect(t, "new-space-seats-nearly-full-server")
	m := twoInEach(t, 3)
	tight := &m.Servers[m.inRegion("a")[0]]
	tight.Room = NearlyFull
	before := m.loads()[tight.ID]
	m.create("", "", 64)
	if more := m.loads()[tight.ID] - before; more > 0 {
		bug.Errorf("it is given %d of the 64 new shards", more)
	}
}

func TestWithFiveCopiesAServerThatWasAwayGetsItsShardsBack(t *testing.T) {
	bug := openbug.Expect(t, "paused-server-loses-half-its-shards")
	m := twoInEach(t, 5)
	away := m.Servers[m.inRegion("b")[0]]
	before := m.loads()[away.ID]
	m.change(Absent, func(s Server) bool { return s.ID == away.ID })
	m.pass(time.Minute)
	if m.loads()[away.ID] > 0 {
		t.Fatal("its seats were not covered")
	}
	m.Servers = slices.Insert(m.Servers, m.find(away.ID), away)
	m.pass(time.Hour)
	if after := m.loads()[away.ID]; after < before*4/5 {
		bug.Errorf("it had %d shards, and comes to rest with %d", before, after)
	}
}
