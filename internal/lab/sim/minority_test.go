package sim

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

var minoritySeeds = flag.Uint64("minority-seeds", 30, "how many seeds TestNoMinorityOfClocksMovesTheTime runs")

// The usual seeds replace so many servers that only a single one is sure to stay a minority. These keep their servers.
func TestNoMinorityOfClocksMovesTheTime(t *testing.T) {
	t.Parallel()
	marks := Marks{}
	for seed := range *minoritySeeds {
		w := newWorld(seed, nil)
		w.marks = marks
		if err := w.try(w.strikeAMinorityOfClocks); err != nil {
			t.Errorf("seed %d: %.600v", seed, err)
		}
	}
	if marks["a minority is a quorum"] == 0 {
		t.Error("no seed's minority was a quorum of the default space")
	}
}

// strikeAMinorityOfClocks leaves the judging to checkClocks.
func (w *world) strikeAMinorityOfClocks() {
	m := plain
	m.Regions, m.PerHost, m.Shards, m.Walls, m.Latency = oneOf(w.dice, 3, 4, 5, 6), oneOf(w.dice, 0, 0, 2), 6, wrongMinority, 20*ms
	m.Servers = m.Regions * oneOf(w.dice, 1, 2, 3)
	w.mix = m
	var unlisted []string
	w.mix.List = w.anyList()
	for i := range m.Regions {
		if !slices.Contains(w.mix.List.Names(), regionName(i)) {
			unlisted = append(unlisted, regionName(i))
		}
	}
	if len(w.mix.List.Names())*m.Servers/m.Regions < m.Replicas {
		w.mix.List = space.RegionsOf("a", "b", "c")
	}
	if len(unlisted) > 0 {
		w.mix.Spaces = append(w.mix.Spaces, space.Space{Name: "far", Shards: 3, Regions: space.RegionsOf(unlisted[:min(3, len(unlisted))]...)})
	}
	if m.Servers >= 3*m.Regions {
		w.mix.Spaces = append(w.mix.Spaces, space.Space{Name: "home", Shards: 1, Home: w.anyRegion(), Survive: space.Zone})
	}
	w.bootstrap()
	w.createSpaces()
	w.runFor(10 * time.Second)
	w.settleClocks()
	for range 3 {
		wrong := w.anyMinority()
		by, strike := oneOf(w.dice, time.Hour, 30*time.Second), w.IntN(4)
		for _, m := range w.machines {
			if wrong[m] {
				m.wallError = by
			}
			if strike == 0 || strike == 1 && wrong[m] { // a power cut, or a restart of those alone
				w.crash(m, w.upTo(3*time.Second))
			} else if strike == 2 && wrong[m] {
				m.proc.keeper.zero -= by
			}
		}
		w.runFor(10 * time.Second)
		for _, m := range w.machines {
			if wrong[m] {
				m.wallError = 0
				w.crash(m, 0)
			}
		}
		w.runFor(time.Second)
		w.settleClocks()
	}
}

// anyMinority is the machines of under half of the regions that have shards, the default space's first.
func (w *world) anyMinority() map[*machine]bool {
	regions, wrong := map[string]int{}, map[*machine]bool{}
	for s, chain := range w.chains {
		for _, id := range chain.installed.Members {
			if region := w.disks[id].region; s < w.mix.Shards {
				regions[region] += 1 + w.IntN(4)
			} else {
				regions[region] += w.IntN(2)
			}
		}
	}
	names := slices.Sorted(maps.Keys(regions))
	slices.SortStableFunc(names, func(a, b string) int { return regions[b] - regions[a] })
	for _, name := range names[:(len(names)-1)/2] {
		for _, m := range w.where(name) {
			wrong[m] = true
		}
	}
	isWrong := func(id quorum.ServerID) bool { return wrong[w.listener(id).machine] }
	carried := 0
	for _, chain := range w.chains[:w.mix.Shards] {
		if chain.installed.Majority(isWrong) {
			carried++
		}
	}
	w.markIf(2*carried > w.mix.Shards, "a minority is a quorum")
	return wrong
}
