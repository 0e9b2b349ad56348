package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// The times of a busy cluster, from journal/runs/full-size-64e18f3.md.
const (
	churnLength = 10 * time.Minute
	churnStep   = 500 * time.Millisecond
	swapTakes   = 1500 * time.Millisecond
	gossipTakes = 5 * time.Second
	// The time in which a server takes in a whole share: against a deadline, and politely.
	urgentShare = 17 * time.Second
	politeShare = 200 * time.Second
)

// churn is a model in which copying takes time, so that one change overlaps the next.
type churn struct {
	*model
	servers int // not counting those that overlap their predecessors
	now     time.Duration
	diedAt  map[quorum.ServerID]time.Duration
	credit  map[quorum.ServerID]float64 // shards that a server may take in

	planned          int // moves, at the last step
	events           int
	fullest, busiest float64 // the most shards that any server held, and coordinated, in fair shares
	meanWidth        float64
	overfullFor      time.Duration // how long some server held over 1.15 shares
	restedAfter      time.Duration // from the end of the churn
}

func (c *churn) share() float64 { return float64(len(c.Views)*c.Replicas) / float64(c.servers) }

// run replaces a server every 15 s, and has one die silently every deathEvery on average. It then lets the cluster come to rest.
func (c *churn) run(length, deathEvery time.Duration) {
	c.diedAt, c.credit = map[quorum.ServerID]time.Duration{}, map[quorum.ServerID]float64{}
	for busy := true; c.now < length || busy; c.now += churnStep {
		if c.now < length && c.now%(15*time.Second) == 0 {
			c.strike(false)
		}
		if c.now < length && c.rand.Float64() < float64(churnStep)/float64(deathEvery) {
			c.strike(true)
		}
		if busy = c.step(); c.now > length+time.Hour {
			c.t.Fatal("the plan never comes to rest")
		}
	}
	c.restedAfter = c.now - length
}

func (c *churn) strike(dies bool) {
	out := &c.Servers[c.rand.IntN(len(c.Servers))]
	for out.State != Live || c.diedAt[out.ID] != 0 {
		out = &c.Servers[c.rand.IntN(len(c.Servers))]
	}
	if c.events++; dies {
		c.diedAt[out.ID] = c.now + 1
	} else {
		out.State, out.For = Leaving, 0
	}
	c.add(out.Region)
}

func (c *churn) step() (busy bool) {
	busy = c.advance()
	c.measure()
	return busy || c.planned > 0
}

// advance reports whether anything is left to do but narrowing, which can take hours in a large fleet.
func (c *churn) advance() (busy bool) {
	for i := range c.Servers {
		s := &c.Servers[i]
		s.For += churnStep
		if at := c.diedAt[s.ID]; at != 0 && c.now-at >= gossipTakes && s.State == Live {
			s.State, s.For = Absent, 0
		} else if at != 0 && c.now-at >= swapTakes {
			c.standIn(s.ID)
		}
		busy = busy || s.For < timing.Steady || c.diedAt[s.ID] != 0
	}
	c.forgetGone()
	moves := Plan(c.Cluster)
	c.copyShards(moves)
	c.planned = len(moves)
	return busy || slices.ContainsFunc(moves, func(m Move) bool { return !m.Narrowing }) || slices.ContainsFunc(c.Views, func(v quorum.View) bool { return len(v.Current.StandIns) > 0 })
}

func (c *churn) standIn(dead quorum.ServerID) {
	for shard, v := range c.Views {
		if !v.Current.Has(dead) {
			continue
		}
		in := slices.DeleteFunc(StandIns(c.Cluster, quorum.Shard(shard), dead), func(id quorum.ServerID) bool {
			return c.diedAt[id] != 0 || c.Servers[c.find(id)].For < urgentShare
		})[0]
		c.move(Move{Shard: quorum.Shard(shard), Out: dead, In: in})
		c.moves-- // nothing is copied yet
		c.Views[shard].Current.StandIns = append(c.Views[shard].Current.StandIns, quorum.StandIn{ID: in, For: v.Current.SeatOwner(dead)})
	}
}

// move is apply for a shard that may have stand-ins.
func (c *churn) move(m Move) {
	marks := slices.Clone(c.Views[m.Shard].Current.StandIns)
	c.apply(m)
	c.Views[m.Shard].Current.StandIns = slices.DeleteFunc(marks, func(s quorum.StandIn) bool { return s.ID == m.Out })
}

// copyShards does one step's worth of what package node does with a plan.
func (c *churn) copyShards(moves []Move) {
	waiting, planned := map[quorum.ServerID]int{}, map[quorum.Shard]bool{}
	moves = slices.DeleteFunc(slices.Clone(moves), func(m Move) bool {
		return m.Reason == Balance && len(c.Views[m.Shard].Current.StandIns) > 0
	})
	for _, m := range moves {
		waiting[m.In]++
		planned[m.Shard] = true
	}
	paid := map[quorum.ServerID]bool{}
	afford := func(id quorum.ServerID, perShare time.Duration) bool {
		if !paid[id] {
			paid[id] = true
			c.credit[id] += c.share() * float64(churnStep) / float64(perShare)
		}
		ok := c.credit[id] >= 1 && c.diedAt[id] == 0
		c.credit[id] -= float64(bit(ok))
		return ok
	}
	for shard := range c.Views {
		config := &c.Views[shard].Current
		if planned[quorum.Shard(shard)] && len(config.Members)-len(config.StandIns) > 3 {
			continue
		}
		config.StandIns = slices.DeleteFunc(slices.Clone(config.StandIns), func(s quorum.StandIn) bool {
			done := afford(s.ID, 8*urgentShare) // the stand-ins share their sources
			c.moves += bit(done)
			return done
		})
	}
	c.rand.Shuffle(len(moves), func(i, j int) { moves[i], moves[j] = moves[j], moves[i] })
	slices.SortStableFunc(moves, func(a, b Move) int { return int(a.Reason) - int(b.Reason) })
	for _, m := range moves {
		perShare := urgentShare
		if m.Reason == Balance {
			perShare = politeShare
			if !m.Narrowing { // as in node's balanceWithin, from six polite sources at most
				perShare = min(max(time.Duration(float64(10*time.Second)*c.share()/float64(waiting[m.In])), politeShare/6), politeShare)
			}
		}
		if afford(m.In, perShare) {
			c.move(m)
		}
	}
	for id, credit := range c.credit {
		c.credit[id] = min(credit, 1)
	}
}

func (c *churn) measure() {
	copies, work := map[quorum.ServerID]float64{}, map[quorum.ServerID]float64{}
	region := map[quorum.ServerID]string{}
	for _, s := range c.Servers {
		region[s.ID] = s.Region
	}
	for _, v := range c.Views {
		for _, id := range v.Current.Members {
			if v.Current.IsStandIn(id) {
				continue
			}
			neighbours := 0.0
			for _, other := range v.Current.Members {
				neighbours += float64(bit(region[other] == region[id]))
			}
			copies[id]++
			work[id] += 1 / neighbours
		}
	}
	fullest := 0.0
	for id := range copies {
		fullest = max(fullest, copies[id]/c.share())
		c.busiest = max(c.busiest, work[id]*float64(c.servers)/float64(len(c.Views)*c.Regions))
	}
	if c.fullest = max(c.fullest, fullest); fullest > 1.15 {
		c.overfullFor += churnStep
	}
	if c.now%(10*time.Second) == 0 && c.now < churnLength {
		c.meanWidth += c.width() / 60
	}
}

// With -full -v, this prints the figures in journal/balance.md.
func TestOverlappingChurnMovesLittleAndEnds(t *testing.T) {
	sizes, seeds := []int{60}, uint64(1)
	if *full {
		sizes, seeds = []int{15, 21, 60}, 12
	}
	eachReplicas(t, func(t *testing.T, replicas int) {
		for _, servers := range sizes {
			for seed := range seeds {
				t.Run(fmt.Sprintf("%d servers, seed %d", servers, seed), func(t *testing.T) {
					t.Parallel()
					c := &churn{servers: servers, model: newModel(t, servers, 3, replicas, fewShards)}
					c.rand = rand.New(rand.NewPCG(seed, 4))
					c.run(churnLength, 100*time.Second)
					c.requireWhole(3)
					moved := float64(c.moves) / c.share() / float64(c.events)
					t.Logf("%d events moved %.2f shares each; fullest %.2f, overfull for %v; busiest %.2f; mean width %.1f; at rest after %v",
						c.events, moved, c.fullest, c.overfullFor, c.busiest, c.meanWidth, c.restedAfter)
					switch {
					case servers < 60: // which replaces every server twice or more in ten minutes, and need only come to rest
					case replicas == 5 && (moved > 1.05 || c.overfullFor > 0 || c.busiest > 1.2 || c.restedAfter > time.Minute):
						t.Error("five copies must move the least possible, overload nobody, and be at rest within a minute")
					case moved > 1.35 || c.fullest > 1.3:
						t.Error("the limits are 1.35 shares moved, and 1.3 held")
					}
				})
			}
		}
	})
}
