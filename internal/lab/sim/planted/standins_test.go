package planted

import (
	"strings"
	"testing"
)

// sceneBugs must be caught by the simulator's scripted scenes. Most cost copying
// or time rather than a promise, and so no random seed would object to them.
var sceneBugs = []bug{
	{"one member's word convicts another", "detector/detector.go",
		"return id == self || d.Accuses", "return true || d.Accuses"},
	{"a cut-off region is replaced", "node/review.go",
		`server.regionHold == ""`, "true"},
	{"the newcomer of an accepted proposal is not watched", "node/heartbeats.go",
		"s.Agreement.Prospect().Members()", "s.View().Members()"},
	{"a drain holds its seats until it is killed", "node/review.go",
		"now >= f.resignAt", "false"},
}

func TestStandInBugsAreCaughtByScenes(t *testing.T) {
	for _, b := range sceneBugs {
		t.Run(b.name, func(t *testing.T) {
			if testing.Short() {
				b.apply(t)
				return
			}
			t.Parallel()
			out, _ := command("go", "test", "-vet=off", b.overlay(t), "-run", "TestStandIns", "..").CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL") {
				t.Fatalf("not caught: %s", out)
			}
		})
	}
}
