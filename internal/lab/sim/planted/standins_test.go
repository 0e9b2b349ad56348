package planted

import (
	"strings"
	"testing"
)

func init() {
	bugs = append(bugs,
		bug{"a server that has just joined stands in", "node/backfill.go",
			"b.established = founder ||", "b.established = true || founder ||"},
		bug{"a stand-in is never backfilled", "node/backfill.go",
			"			s.Newcomer.Backfill(b.leaver(s), b.occupy(&b.filling))\n", ""},
	)
}

// sceneBugs must be caught by the simulator's scripted scenes. Most cost copying
// or time rather than a promise, and so no random seed would object to them.
var sceneBugs = []bug{
	{"one member's word convicts another", "detector/detector.go",
		"return id == self || d.Accuses", "return true || d.Accuses"},
	{"a cut-off region is replaced", "node/failover.go",
		`server.regionHold == ""`, "true"},
	{"the ragged end of a cut is taken for deaths", "node/holds.go",
		"case h.behindCut(id):", "case false:"},
	{"a server that is back from a cut is still waited for", "detector/regions.go",
		"p == nil || p.heardAt <= r.until", "p == nil || true"},
	{"the newcomer of an accepted proposal is not watched", "node/heartbeats.go",
		"s.Agreement.Prospect().Members()", "s.View().Members()"},
	{"a proposal that only another member accepted is ignored", "node/prospects.go",
		"if !fellows[id].Has(peer) {", "if false {"},
	{"a voted-out server never takes its seat back", "node/backfill.go",
		"case s.Newcomer.CanReclaim() && b.shouldReclaim(s):", "case false:"},
	{"a drain holds its seats until it is killed", "node/failover.go",
		"now >= f.resignAt", "false"},
	{"the health counts a stand-in as a copy", "node/health.go",
		" && !view.Current.IsStandIn(id)", ""},
	{"a restart counts a stand-in as a copy", "node/restart.go",
		" || v.Newest().IsStandIn(id)", ""},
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
