package planted

import (
	"strings"
	"testing"
)

// restoreFloorBugs must be caught by the simulator's scenes of a restore.
var restoreFloorBugs = []bug{
	{"a floor counts as raised by its horizon alone", "reconfig/floor.go",
		"raised && fr.clearLeftovers(t)", "raised"},
	{"a floor counts as raised once the marker has gone", "reconfig/leftovers.go",
		"!marked && !slices.ContainsFunc(l.entries, awaited)", "!marked"},
}

func TestRestoreFloorBugsAreCaught(t *testing.T) {
	for _, b := range restoreFloorBugs {
		t.Run(b.name, func(t *testing.T) {
			if b.apply(t); !*full {
				t.Skip("needs -full")
			}
			t.Parallel()
			out, _ := command("go", "test", "-vet=off", b.overlay(t), "..", "-run", "AFloorIsNotRaised").CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL") {
				t.Fatalf("not caught: %s", out)
			}
			t.Logf("%.600s", out)
		})
	}
}
