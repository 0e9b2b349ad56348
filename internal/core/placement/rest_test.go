package placement

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

var restSeeds = flag.Int("rest-seeds", 20, "how many clusters TestAnyClusterThatNothingChangesComesToRest draws")

// anyCluster draws one with every rule in play, and then changes it as an operator might.
func anyCluster(t *testing.T, seed uint64) *model {
	r := rand.New(rand.NewPCG(seed, 7))
	m := &model{Cluster: Cluster{Replicas: 3 + 2*r.IntN(2), Regions: 1 + r.IntN(4)}, t: t, rand: r}
	zones, machines := r.IntN(4), r.IntN(2)*(2+r.IntN(6))
	anyRegion := func() string { return "abcd"[r.IntN(m.Regions):][:1] }
	add := func(servers int) {
		for range servers {
			s := &m.Servers[m.find(m.add(anyRegion()))]
			s.For = time.Hour
			if zones > 0 {
				s.Zone = fmt.Sprint(r.IntN(zones))
			}
			if machines > 0 {
				s.Machine = Machine(quorum.HashName(fmt.Sprint(s.Zone, r.IntN(machines))) | 1)
			}
		}
	}
	place := func(s *space.Space) {
		if list := "abcd"[r.IntN(m.Regions):m.Regions]; s.Home == "" {
			s.Regions = letters(list[:r.IntN(len(list)+1)])
		} else if s.Home, s.Far = anyRegion(), anyRegion(); s.Far == s.Home {
			s.Far = ""
		}
	}
	add(5 + r.IntN(25))
	for i := range 1 + r.IntN(4) {
		s := space.Space{Shards: []int{512, 64, 16, 3}[max(i-r.IntN(2), 0)], Home: "a"[:min(i, r.IntN(2))]}
		place(&s)
		m.addSpace(s)
	}
	add(r.IntN(8))
	if r.IntN(3) == 0 {
		place(&m.Spaces[r.IntN(len(m.Spaces))])
	}
	for range r.IntN(4) {
		switch s := &m.Servers[r.IntN(len(m.Servers))]; r.IntN(3) {
		case 0:
			s.Room = NearlyFull
		case 1:
			s.Room, s.Cramped = NearlyFull, true
		default:
			s.State = Leaving
		}
	}
	return m
}

// Only some of each plan's moves are made before the next plan, as in a real cluster.
func TestAnyClusterThatNothingChangesComesToRest(t *testing.T) {
	for seed := range uint64(*restSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := anyCluster(t, seed)
			for moves := Plan(m.Cluster); len(moves) > 0; moves = Plan(m.Cluster) {
				if m.moves > 4*len(m.Views)*m.Replicas {
					t.Fatalf("every copy has moved four times, and %d moves are due, such as %+v", len(moves), moves[0])
				}
				surely := m.rand.IntN(len(moves))
				for i, move := range moves {
					if i == surely || m.rand.IntN(2) == 0 {
						m.apply(move)
					}
				}
				m.forgetGone()
			}
		})
	}
}
