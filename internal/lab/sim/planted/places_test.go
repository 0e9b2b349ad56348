package planted

import (
	"strconv"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/sim"
)

// placeBugs must be caught by the seeds that have sequenced places.
var placeBugs = []bug{
	{"a read doesn't wait for the proposals that a quorum has", "update/snapshot.go", "p.proposal.Less(s.probe.highest) || ", ""},
	{"a snapshot has a version beyond what its member has learned", "update/snapshot.go", " || p.revision < s.attempt.newest", ""},
	{"a member overlooks the commits that it has missed", "update/place.go", "!p.known || p.revision < t.base", "!p.known"},
	{"a snapshot goes on after its member has missed commits", "update/place.go", "nil, 0\n\t\to.restartSnapshots()", "nil, 0"},
	{"a member stores a proposal that it has only accepted", "update/acceptor.go", "o.noteProposal(proposal.Tag, accepted.version)", "o.store(accepted)"},
	{"a sequencer reads only its own copy", "update/cache.go", "s.reg.ReadNow(name, register.HeadStart{TagWillDo: true}, req", "s.reg.Propagate(name, s.reg.Held(name), req"},
	{"a transaction's outcome is not recorded", "update/steps.go", "s.outcomes.record(out)", ""},
	{"a transaction is answered before it is chosen", "update/place.go", " && !chosen.Less(m.Ballot)", ""},
	{"a transaction is answered when a rival's proposal is chosen", "update/place.go", " && ballotOf(m.Ballot) == ballotOf(chosen)", ""},
	{"a sequencer forgets a version that is only in the proposal", "update/cache.go", " && v.Tag.Time <= l.base", " && v.Tag.Time != 0"},
	{"a sweep deletes an object of a place", "expiry/schedule.go", "case s.updates.Sequenced():", "case false:"},
	{"a listing doesn't wait for commits", "node/index.go", "req.Op = Index; !s.Sequenced()", "req.Op = Index; true"},
	{"a late write undoes its client's next", "update/steps.go", "late := u.Until != 0 && u.Until <= l.revision", "late := false"},
}

func TestBugsOfSequencedPlacesAreCaught(t *testing.T) {
	for _, b := range placeBugs {
		t.Run(b.name, func(t *testing.T) {
			if b.apply(t); !*full {
				t.Skip("needs -full")
			}
			t.Parallel()
			out, _ := command(b.build(t), "-first", strconv.Itoa(sim.FirstBankSeed), "-seeds", strconv.Itoa(budget/4)).CombinedOutput()
			catch := catchLine.FindSubmatch(out)
			if catch == nil {
				t.Fatalf("not caught: %s", out)
			}
			t.Logf("%.200s", catch[0])
			requirePassesWithoutBug(t, string(catch[1]))
		})
	}
}

// placeSceneBugs are too rare for the seeds, and must be caught by the simulator's scenes.
var placeSceneBugs = []bug{
	{"a snapshot misses a mark that has left the proposal", "update/snapshot.go", "a.mark.raise(s.probe.mark)", ""},
	{"an update is judged in a closed place", "update/steps.go", "closed := s.closedTo(req)", "closed := false"},
	{"a follower is led into a closed place", "update/replay.go", "if c.touchesMark(mark) {", "if c.touchesMark(mark) && false {"},
	{"pins forget the commits that leave the history", "update/place.go", "p.pins.take(p.history[0], 2*o.limits.Place.HistoryBytes)", ""},
	{"a commit leaves the proposal before a quorum holds it", "update/ledger.go", "if !view.Quorum(holds) ||", "if view.Joint() && false || !holds(s.self) ||"},
	{"a commit leaves the proposal before every member that is up holds it", "update/ledger.go", "patient && !s.allThatAreUp(holds)", "patient && false"},
	{"a sequencer trusts reads from before the proposal that it adopts", "update/ledger.go", "l.forgetReads()", ""},
	{"a commit leaves the proposal before two regions hold it", "update/ledger.go", " || s.reg.SurvivesRegion() && (!c.isExpiry() || l.sight == doubtful) && !s.reg.InTwoRegions(holds) && !s.blocksSaving(c)", ""},
}

func TestRareBugsOfSequencedPlacesAreCaught(t *testing.T) {
	for _, b := range placeSceneBugs {
		t.Run(b.name, func(t *testing.T) {
			if b.apply(t); !*full {
				t.Skip("needs -full")
			}
			out, _ := command("go", "test", "-vet=off", b.overlay(t), "..", "-run", "ARecoveryFindsWhole|ANewSequencerReadsAgainAfter|TransactionIsLostWithARegion|OnlyTheirSequencerStored|OutgrowItsHistory|AClosedPlace").CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL") {
				t.Fatalf("not caught: %s", out)
			}
		})
	}
}
