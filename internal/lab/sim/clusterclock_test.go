package sim

import (
	"flag"
	"testing"
)

var (
	clockFirst = flag.Uint64("clock-first", 1, "the seed from which TestTheClusterClockExpiresNothingEarly looks")
	clockSeeds = flag.Int("clock-seeds", 100, "how many seeds it runs")
)

// These are usual seeds, which the soak can replay. This test picks those that run the cluster clock.
func TestTheClusterClockExpiresNothingEarly(t *testing.T) {
	t.Parallel()
	marks := Marks{}
	for seed, left := *clockFirst, *clockSeeds; left > 0; seed++ {
		if !hasClusterClock(seed) {
			continue
		}
		o := Run(seed, nil)
		if left--; o.Err != nil {
			t.Fatalf("seed %d: %v", seed, o.Err)
		}
		for mark := range o.Marks {
			marks[mark]++
		}
	}
	for _, mark := range []string{
		"wall clock stepped", "timer leapt", "suspended", "slow clock set right in an outage", "saved a lead",
		"operator confirmed the time", "dated by the cluster clock", "expired by the cluster clock",
	} {
		if t.Logf("%4d %s", marks[mark], mark); marks[mark] == 0 {
			t.Errorf("no seed reached %q", mark)
		}
	}
}
