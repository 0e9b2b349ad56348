package planted

import (
	"strings"
	"testing"
)

// displacementBugs show only after a tag has travelled alone, which takes longer than a seed's storm. The simulator's scenes must catch them.
var displacementBugs = []bug{
	{"a tag that was taken alone stays for good", "reconfig/unreadable.go",
		"s.doubt(p.gather, e, v)", ""},
	{"a doubter goes back without a witness", "reconfig/doubt.go",
		"!slices.ContainsFunc(d.Polls, Poll.open)", "true"},
	{"a doubter ignores the witness's version", "reconfig/witness.go",
		"own = own.with(Doubt{Fallback: v.Tag, FallbackDeleted: v.Value.Deleted})", ""},
	{"a doubt ends with a change of members", "reconfig/doubt.go",
		"is.Number <= was.Number+1 &&", "len(d.Polls) == 1 &&"},
}

func TestDisplacementBugsAreCaught(t *testing.T) {
	for _, b := range displacementBugs {
		t.Run(b.name, func(t *testing.T) {
			if testing.Short() || !*full {
				b.apply(t)
				return
			}
			t.Parallel()
			out, _ := command("go", "test", "-vet=off", b.overlay(t), "..", "-failfast", "-run", "ADisplacement|Doubter|UnreadableValue").CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL") {
				t.Fatalf("not caught: %.2000s", out)
			}
		})
	}
}
