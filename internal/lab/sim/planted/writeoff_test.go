package planted

import (
	"strings"
	"testing"
)

// writeOffBugs must be caught by the simulator's scenes of lost proposals.
var writeOffBugs = []bug{
	{"a proposal is written off without a fence", "update/lost.go",
		"o.fencedIn == o.epoch() && ", ""},
	{"a proposal is written off by a majority", "update/lost.go",
		"!slices.ContainsFunc(view.Current.Members, func(id quorum.ServerID) bool { return !of.Has(id) })", "view.Quorum(of.Has)"},
	{"a write-off overlooks one member's version", "update/sequencer.go",
		"s.mustLeap() && s.current.Tag.Less(s.loss.held)", "false"},
	{"a write-off does not leap", "update/lost.go",
		"/LossLeap + 2) * LossLeap", ")"},
	{"a lost proposal is replaced without a version", "update/sequencer.go",
		"if s.mustLeap() { // no update", "if false { // no update"},
	{"a write-off tells no time that would do", "update/sequencer.go",
		"s.tellTooOld(answers)", ""},
	{"a write-off answers a withdrawal", "update/lost.go",
		" && a.update.holdsFor(s.current)", ""},
	{"a catch-up drops the proposal that it displaces", "reconfig/unreadable.go",
		"pr.copy.Updates.KeepDisplaced(records[i], v)", "_, _ = i, v"},
	{"a write-off stores the commits of a rival ballot", "update/displaced.go",
		"if len(later) > 0 {", "if len(later) < 0 {"},
	{"tombstones are collected beside a displaced proposal", "update/redate.go",
		"return m.hasDisplaced(name)", "return false"},
	{"a member that is behind never fetches a lost proposal by itself", "reconfig/ahead.go",
		"s.Puller.fetchFirst(from, m, records)", ""},
}

func TestWriteOffBugsAreCaught(t *testing.T) {
	for _, b := range writeOffBugs {
		t.Run(b.name, func(t *testing.T) {
			if b.apply(t); !*full {
				t.Skip("needs -full")
			}
			t.Parallel()
			out, _ := command("go", "test", "-vet=off", b.overlay(t), "..", "-run", "LostProposal|LostVersion").CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL") {
				t.Fatalf("not caught: %s", out)
			}
			t.Logf("%.300s", out)
		})
	}
}
