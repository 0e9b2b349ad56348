package planted

import (
	"strings"
	"testing"
)

// displacementBugs show only after a tag has travelled alone, which takes longer than a seed's storm. The simulator's scenes must catch them.
var displacementBugs = []bug{
	{"a tag that was taken alone stays for good", "reconfig/unreadable.go",
		"pr.polls.begin(p.gather, e, v)", ""},
	{"a tentative tag is given up without a poll", "reconfig/tentative.go",
		"!slices.ContainsFunc(d.Polls, Poll.open)", "true"},
	{"a tentative tag's fallback ignores the poll", "reconfig/poll.go",
		"own = own.with(Tentative{Fallback: v.Tag, FallbackDeleted: v.Value.Deleted})", ""},
	{"a tag stops being tentative with a change of members", "reconfig/tentative.go",
		"is.Number <= was.Number+1 &&", "len(d.Polls) == 1 &&"},
	{"an old disk without a seat bears witness", "reconfig/tentative.go",
		" && ps.record.DoubtedThrough < p.Config.Number", ""},
}

func TestDisplacementBugsAreCaught(t *testing.T) {
	for _, b := range displacementBugs {
		t.Run(b.name, func(t *testing.T) {
			if testing.Short() || !*full {
				b.apply(t)
				return
			}
			t.Parallel()
			out, _ := command("go", "test", "-vet=off", b.overlay(t), "..", "-failfast", "-run", "ADisplacement|NoDisplacement|AsFarAsItsPoll|UnreadableValue").CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL") {
				t.Fatalf("not caught: %.2000s", out)
			}
		})
	}
}
