package planted

import (
	"strings"
	"testing"
)

// sweepBugs must be caught by the simulator's tests of sweeps.
var sweepBugs = []bug{
	{"a sweep ignores later ballots", "expiry/sweep.go",
		" || ballot.Less(last)", " || false && ballot.Less(last)"},
}

func TestSweepBugsAreCaught(t *testing.T) {
	for _, b := range sweepBugs {
		t.Run(b.name, func(t *testing.T) {
			if b.apply(t); !*full {
				t.Skip("needs -full")
			}
			t.Parallel()
			// A test that can't see the bug runs all its seeds, which takes minutes. So begin with the scenes alone.
			var out []byte
			for _, seeds := range []string{"0", "300", "3000"} {
				out, _ = command("go", "test", "-vet=off", b.overlay(t), "..", "-run", "TestSweeps", "-sweep-seeds", seeds).CombinedOutput()
				if strings.Contains(string(out), "--- FAIL") {
					t.Logf("with %s seeds: %.300s", seeds, out)
					return
				}
			}
			t.Fatalf("not caught: %s", out)
		})
	}
}

// horizonBugs are in a sequencer's way past a horizon that is ahead.
var horizonBugs = []bug{}

func TestHorizonBugsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, horizonBugs, "HorizonThatIsAhead")
}
