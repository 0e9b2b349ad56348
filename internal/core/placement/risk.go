package placement

import (
	"math"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// LossEvery estimates the mean time between lost majorities, in seconds, if servers
// die independently with a mean gap of deathEvery in the whole cluster.
//
// A majority is lost when k of a set's members die within the exposure T, where k is
// two with three copies and three with five. At r deaths a second for each server, a
// given k servers do that k·r·(r·T)^(k-1) times a second. docs/sizing.md has more.
func LossEvery(c Cluster, deathEvery time.Duration) float64 {
	f, k := survey(c), float64(c.Replicas/2+1)
	var bundles []*bundle
	for _, p := range f.parts {
		bundles = append(bundles, p.bundles...)
	}
	fatal, _ := fatalCombinations(bundles, c.Replicas)
	if fatal == 0 || deathEvery <= 0 {
		return 0
	}
	r := 1 / deathEvery.Seconds() / float64(max(f.parts[0].live, 1))
	return 1 / (float64(fatal) * k * r * math.Pow(r*timing.Exposure.Seconds(), k-1))
}
