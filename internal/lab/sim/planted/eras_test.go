package planted

import (
	"strings"
	"testing"
)

// eraBugs break the rules of journal/eras.md. Each is listed under the simulator's tests that must catch it.
var eraBugs = map[string][]bug{
	"TestRecoveryAfterRecovery": {
		{"a merge compares tags across a recovery", "rescue/gate.go",
			"case page.Horizon.Recovered != 0:", "case true:\n\t\treturn 0"},
	},
	"AnHeirPlaces|ForAnHeir|OnlyOtherServersKnowOf": {
		{"a census tells nothing of absent keepers", "node/node.go",
			"n.keepers.noteAbsent(m.Keepers)", ""},
	},
	"KeeperThatStoppedInItsDrain|LastServerThatKnows|OnlyHeirsOldDisk|HeirsTimeWasUnconfirmed": {},
	"HeirsClockIsSlow|WaitsThroughARecovery":                                                   {},
	"ShowTheirRecovery":                                                                        {},
	"HearWhomTheirSearchFinds": {
		{"a search ends before its views are learnt", "node/diskcheck.go",
			" && len(c.peer(id).informants) == 0", ""},
	},
	"InTheSurvivorsProposal|SafeOnlyWithAKeeperOutside": {},
	"FarCopyVouches":   {},
	"BesideAHeldPlace": {},
	"LaterMembersHear": {},
	"AMendedCatalogue": {},
	"ConfirmOneFastClock": {
		{"one heir's wall clock is a quorum", "clock/start.go",
			"if c.doubtsHeirs() {", "if false {"},
	},
	"InterruptedRecovery|GivesWayToALaterOne|CensusCounts": {
		{"a recovery goes on beside a later one", "node/census.go",
			"if rival.Exclusive && ", "if false && "},
		{"a census counts any answer", "node/node.go",
			" && m.Counted == n.census.Round", ""},
	},
	"AfterARecovery|NoFlushedPut": {
		{"forget merges as a recovery does, with no regard for flushes", "rescue/gate.go",
			"case !s.heedsFlushes(j, page, known, name, tag):", "case false:"},
		{"the heirs are not made equal", "rescue/merge.go",
			"done: m.Source == ", "done: m.Purpose == reconfig.ForLevelling || m.Source == "},
	},
}

func init() {
	rareBugs = append(rareBugs,
		bug{"an heir's low floor goes unnoticed", "rescue/outdated.go",
			" || own.Horizon.Floor < whole.Collected", ""},
		bug{"a copy that was given up vouches for deletes", "rescue/merge.go",
			"known = register.Horizon{}", "_ = known"},
		bug{"a tag alone passes by the gate", "rescue/unread.go",
			"r == superseded || r == putAside", "r == superseded"},
		bug{"a recovery takes a put that an update has overtaken", "rescue/gate.go",
			"return (flushed || ", "return (false && flushed || "},
		bug{"any retry passes for a flush", "rescue/gate.go",
			"(write.Time < flush.Time || neverFinished)", "true"},
	)
}

func TestEraBugsAreCaught(t *testing.T) {
	for tests, bugs := range eraBugs {
		for _, b := range bugs {
			t.Run(b.name, func(t *testing.T) {
				if b.apply(t); !*full {
					t.Skip("needs -full")
				}
				t.Parallel()
				out, _ := command("go", "test", "-vet=off", b.overlay(t), "..", "-run", tests, "-eras", "1000").CombinedOutput()
				if !strings.Contains(string(out), "--- FAIL") {
					t.Fatalf("not caught: %.2000s", out)
				}
				t.Logf("%.300s", out)
			})
		}
	}
}
