package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// largeFleet has the default space in a, b and c, and spaces of 64 shards with homes in every region.
func largeFleet(t testing.TB, servers, regions, spaces int) *churn {
	name := func(i int) string { return "abcdef"[i%regions:][:1] }
	m := &model{Cluster: Cluster{Replicas: 3, Regions: regions}, t: t, rand: rand.New(rand.NewPCG(1, 2))}
	for i := range servers {
		m.Servers[m.find(m.add(name(i)))].For = time.Hour
	}
	m.createIn("abc", 2048)
	for i := range spaces {
		m.create(name(i), name(i+1), 64)
	}
	return &churn{servers: servers, model: m, diedAt: map[quorum.ServerID]time.Duration{}, credit: map[quorum.ServerID]float64{}}
}

// goOn replaces each server every 15 minutes on average. One in eight dies.
func (c *churn) goOn(length time.Duration) {
	for end := c.now + length; c.now < end; c.now += churnStep {
		if c.rand.Float64() < float64(c.servers)*churnStep.Seconds()/(15*60) {
			c.strike(c.rand.IntN(8) == 0)
		}
		c.advance()
	}
}

// grow adds a fifth more servers.
func (c *churn) grow() {
	for i := range c.servers / 5 {
		c.add("abcdef"[i%c.Regions:][:1])
	}
	c.servers += c.servers / 5
}

// shares lists in order what the established servers hold, each over the mean of its region.
func (c *churn) shares() (shares []float64) {
	loads, held, live := c.loads(), map[string]int{}, map[string]int{}
	for _, s := range c.Servers {
		held[s.Region] += loads[s.ID]
		live[s.Region] += bit(s.State == Live && c.diedAt[s.ID] == 0)
	}
	for _, s := range c.Servers {
		if s.State == Live && c.diedAt[s.ID] == 0 && s.For > 2*urgentShare {
			shares = append(shares, float64(loads[s.ID]*live[s.Region])/float64(held[s.Region]))
		}
	}
	slices.Sort(shares)
	return shares
}

// Some server of each region is nearly always being replaced. Each has only eight or nine shards.
func TestBalanceGoesOnUnderEndlessChurn(t *testing.T) {
	t.Parallel()
	c := largeFleet(t, 600, 3, 0)
	c.goOn(30 * time.Second)
	c.grow()
	c.goOn(6 * time.Minute)
	shares := c.shares()
	low, high := shares[len(shares)/20], shares[len(shares)*19/20]
	if t.Logf("nine servers in ten hold from %.2f to %.2f shares", low, high); low < 0.85 || high > 1.15 {
		t.Error("the limits are 0.85 and 1.15")
	}
	for end := c.now + 10*time.Minute; c.advance(); c.now += churnStep {
		if c.now > end {
			t.Fatal("once the churn has ended, the plan doesn't come to rest")
		}
	}
}

func TestSixHundredServersWithThreeHundredSpacesStayBalanced(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := largeFleet(t, 600, 6, 300)
	c.grow()
	c.goOn(time.Minute)
	fullest := 0.0
	for range 18 {
		c.goOn(10 * time.Second)
		fullest = max(fullest, slices.Max(c.shares()))
	}
	if t.Logf("the fullest server held %.2f shares", fullest); fullest > 1.15 {
		t.Error("the limit is 1.15")
	}
}

func BenchmarkPlanOfALargeFleet(b *testing.B) {
	c := largeFleet(b, 600, 6, 300)
	c.goOn(30 * time.Second)
	b.ReportAllocs()
	for b.Loop() {
		Plan(c.Cluster)
	}
}
