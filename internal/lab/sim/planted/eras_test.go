package planted

import (
	"strings"
	"testing"
)

// eraBugs break the rules of journal/eras.md. Each is listed under the simulator's tests that must catch it.
var eraBugs = map[string][]bug{
	"TestRecoveryAfterRecovery": {},
	"AnHeirPlaces|ForAnHeir|OnlyOtherServersKnowOf": {
		{"a census tells nothing of absent keepers", "node/node.go",
			"n.keepers.noteAbsent(m.Keepers)", ""},
	},
	"KeeperThatStoppedInItsDrain|LastServerThatKnows|OnlyHeirsOldDisk|HeirsTimeWasUnconfirmed": {},
	"HeirsClockIsSlow|WaitsThroughARecovery":                                                   {},
	"ShowTheirRecovery":                                                                        {},
	"InTheSurvivorsProposal|SafeOnlyWithAKeeperOutside":                                        {},
	"FarCopyVouches":      {},
	"BesideAHeldPlace":    {},
	"LaterMembersHear":    {},
	"AMendedCatalogue":    {},
	"ConfirmOneFastClock": {},
	"InterruptedRecovery|GivesWayToALaterOne|CensusCounts": {
		{"a census counts any answer", "node/node.go",
			" && m.Counted == n.census.Round", ""},
	},
	"AfterARecovery|NoFlushedPut": {},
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
