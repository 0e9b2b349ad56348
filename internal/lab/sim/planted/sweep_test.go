package planted

import (
	"strings"
	"testing"
)

// sweepBugs must be caught by the simulator's tests of sweeps.
var sweepBugs = []bug{
	{"a sequencer ignores what has been swept", "update/sequencer.go",
		"max(s.host.Time(), s.promises.expired)", "s.host.Time()"},
	{"a sweep begins under an open ballot", "update/records.go",
		"!ballot.IsZero() && ballot != closed(ballot)", "false"},
	{"a sweep ignores later ballots", "expiry/sweep.go",
		" || ballot.Less(last)", " || false && ballot.Less(last)"},
	{"a sweep asks no other member", "reconfig/sweep.go",
		"w, view := sw.sweeps[i], sw.record.View", "w, view := sw.sweeps[i], sw.record.View\n\tw.answered = view.Members()"},
	{"each attempt at a put dates its expiry", "register/write.go",
		"v.Tag.Time + uint64(", "w.attempt.Until + uint64("},
	{"a sequencer goes on under a closed ballot", "update/sequencer.go",
		"			s.sequencer = nil\n			s.reg.Publish(", "			s.reg.Publish("},
	{"a read returns an overdue value", "node/coordinator.go",
		"if reads && ", "if false && reads && "},
}

func TestSweepBugsAreCaught(t *testing.T) {
	for _, b := range sweepBugs {
		t.Run(b.name, func(t *testing.T) {
			if b.apply(t); !*full {
				t.Skip("needs -full")
			}
			t.Parallel()
			// A test that can't see the bug runs all its seeds, which takes minutes. So begin with the scenes alone.
			var out []byte
			for _, seeds := range []string{"0", "300", "3000"} {
				out, _ = command("go", "test", "-vet=off", b.overlay(t), "..", "-run", "TestSweeps", "-sweep-seeds", seeds).CombinedOutput()
				if strings.Contains(string(out), "--- FAIL") {
					t.Logf("with %s seeds: %.300s", seeds, out)
					return
				}
			}
			t.Fatalf("not caught: %s", out)
		})
	}
}

// horizonBugs are in a sequencer's way past a horizon that is ahead.
var horizonBugs = []bug{
	{"a restarted member answers for the sweeps of this view", "update/swept.go",
		"o.fencedIn == o.epoch() && ", ""},
	{"a member forgets the sweeps of this view", "reconfig/sweep.go",
		"sw.copy.Updates.NoteSweep(m.Expired)", ""},
}

func TestHorizonBugsAreCaughtByScenes(t *testing.T) {
	requireScenesCatch(t, horizonBugs, "HorizonThatIsAhead")
}
