package planted

import (
	"strings"
	"testing"
)

// undeleteBugs need two collections and a disk that goes back, which few storms have time for. The simulator's scenes must catch them.
var undeleteBugs = []bug{
	{"a round's floor is just above its tombstones", "reconfig/tombstones.go",
		"max(timeAbove(page), round)", "timeAbove(page)"},
	{"an old disk takes its seat back from a stand-in", "reconfig/reclaim.go",
		"pr.missedDeletes(source.Collected)", "false"},
	{"a floor vouches for a round without its disk", "reconfig/catchup.go",
		"!cu.record.View.Has(cu.self) || !cu.predates(fence)", "true"},
	{"a second start takes hearsay for the disk's past", "reconfig/shard.go",
		"cmp.Or(record.Past, ", "cmp.Or("},
}

func TestUndeleteBugsAreCaught(t *testing.T) {
	for _, b := range undeleteBugs {
		t.Run(b.name, func(t *testing.T) {
			if b.apply(t); !*full {
				t.Skip("needs -full")
			}
			t.Parallel()
			out, _ := command("go", "test", "-vet=off", b.overlay(t), "..", "-run", "FromBeforeA|StartsTwice").CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL") {
				t.Fatalf("not caught: %.2000s", out)
			}
			t.Logf("%.300s", out)
		})
	}
}
