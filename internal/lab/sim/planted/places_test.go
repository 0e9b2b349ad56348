package planted

import (
	"strconv"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/sim"
)

// placeBugs must be caught by the seeds that have sequenced places.
var placeBugs = []bug{
	{"a sweep deletes an object of a place", "expiry/schedule.go", "case s.updates.Sequenced():", "case false:"},
	{"a listing doesn't wait for commits", "node/index.go", "req.Op = Index; !s.Sequenced()", "req.Op = Index; true"},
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
var placeSceneBugs = []bug{}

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
