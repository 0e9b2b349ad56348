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
	"KeeperThatStoppedInItsDrain|LastServerThatKnows|OnlyHeirsOldDisk|HeirsTimeWasUnconfirmed": {
		{"a keeper says farewell as its drain begins", "node/keepers.go",
			"leaving && !handoff.Owes(c.Shard)", "leaving"},
		{"the last server that knows the cluster leaves", "node/rescue.go",
			" || shards == 0 && n.isLastToKnowCluster()", ""},
		{"an only heir catches up from nobody", "node/catchup.go",
			"if r.awaitsRecovery(s) {", "if false {"},
	},
	"HeirsClockIsSlow|WaitsThroughARecovery": {},
	"ShowTheirRecovery":                      {},
	"HearWhomTheirSearchFinds": {
		{"a search ends before its views are learnt", "node/diskcheck.go",
			" && len(c.peer(id).informants) == 0", ""},
	},
	"InTheSurvivorsProposal|SafeOnlyWithAKeeperOutside": {
		{"a place serves a commit that may not have been chosen", "rescue/inspect.go",
			"places = append(places, undecidedPlaces(outlines[0])...)", ""},
		{"a far copy is safe at home", "rescue/handoff.go",
			"== space.Region && h.bringsHome(s, target)", "== space.Region && false"},
	},
	"FarCopyVouches": {
		{"any space that survives a region trusts its proposals", "rescue/inspect.go",
			"return !slices.ContainsFunc(gone, mayBeElsewhere) && slices.ContainsFunc(view.Current.Members, vouches)",
			"return slices.ContainsFunc(gone, mayBeElsewhere) || slices.ContainsFunc(view.Current.Members, vouches)"},
	},
	"BesideAHeldPlace": {},
	"LaterMembersHear": {
		{"a server that a recovery has left out refuses its heir", "node/catchup.go",
			"delete(n.diskCheck.ledger, id)", ""},
	},
	"AMendedCatalogue": {
		{"a catalogue is mended from older copies", "node/cataloguemend.go",
			"if c.includes(value.Tag) {", "if true {"},
	},
	"ConfirmOneFastClock": {
		{"one heir's wall clock is a quorum", "clock/start.go",
			"if c.doubtsHeirs() {", "if false {"},
	},
	"InterruptedRecovery|GivesWayToALaterOne|CensusCounts": {
		{"an empty shard restarts on the server that was asked", "rescue/recovery.go",
			"range fullLast(r.fleet.Live(), r.fleet.Full)", "range []quorum.ServerID{r.self}"},
		{"a recovery goes on beside a later one", "node/census.go",
			"if rival.Exclusive && ", "if false && "},
		{"a census counts any answer", "node/node.go",
			" && m.Counted == n.census.Round", ""},
	},
	"AfterARecovery|NoFlushedPut": {
		{"each server that is asked forces another number", "rescue/recovery.go",
			"return v.nonce, true", "return s.shard.Salvage.Nonce(), true"},
		{"forget merges as a recovery does, with no regard for flushes", "rescue/gate.go",
			"case !s.heedsFlushes(j, page, known, name, tag):", "case false:"},
		{"the first heir takes in no other heir's copy", "rescue/leavers.go",
			"id == heirs[0]", "slices.Contains(heirs, id)"},
		{"the heirs are not made equal", "rescue/merge.go",
			"done: m.Source == ", "done: m.Purpose == reconfig.ForLevelling || m.Source == "},
		{"lost servers keep their seats", "rescue/level.go",
			"\treturn heirs\n", "\treturn append(heirs, lost...)\n"},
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
		bug{"a census counts an answer from an older view", "rescue/recovery.go",
			"epochs[s.id] != s.shard.View().Epoch()", "epochs[s.id] > s.shard.View().Epoch()"},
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
