package sim

import (
	"bytes"
	"os"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(1000)
	os.Exit(m.Run())
}

// wantedMarks are the things without which passing would prove little.
func wantedMarks() []string {
	marks := []string{
		"value damaged", "value damaged with no margin", "damaged value repaired",
		"lone write damaged", "record damaged on every disk", "retracted", "a write from behind a dropped tombstone",
		"rival proposals", "outbid", "promise reveals a proposal", "chosen while the newcomer is down",
		"rejoined a shard", "jumped two configurations", "message three configurations late",
		"message from an earlier start", "finished in a joint view", "crash loses writes",
		"drained and wiped", "died", "rolled back", "twinned", "disk refused", "stale disk passed a check",
		"gave up a rival cluster config", "unavailable", "unknown", "unchanged", "scanned", "partial write", "split install", "missed write", "old value after its tombstone", "writes merged",
		"offer accepted after being passed on", "offer refused after being passed on",
		"offer from a retired configuration", "passed on to the newcomer",
		"second page of a listing", "more chunks than a window", "values outgrew their chunk",
		"a seal lists recent changes", "a difference that is not recent", "a recent name that the source lacks",
		"false alarm", "a second stand-in", "a drain resigns", "a stand-in is filled in a joint view",
		"condition failed", "an update is answered from its record", "update out of its window", "expired", "created after its tombstone was collected",
		"late duplicate of a write", "write finished by its client's retry", "a write is handed back before its range has ended", "unread tag superseded by a retry", "write overwritten, version unknown",
		"a forged retry succeeds", "replay of a write that has ended", "votes outlive their process",
		"followed a change", "followed a value", "overheard a write", "indexed in a joint view",
		"changed to 3 copies", "changed to 5 copies", "a change of copies is overruled",
		"restarted out of turn", "never came back from a restart",
		"unproven disk", "disk went back", "old disk caught up", "an operator ends a wait",
		"false loss", "a former member keeps an orphan", "a newcomer takes a copy late", "a member takes a copy late",
		string(reconfig.SavedLate), "flushed a former member's write",
		"a space is made in the storm", "no such space", "a founder is struck after its pledge", "a pledge is closed", "an old disk learns of a space again",
		"a commit is chosen by a later ballot", "a transaction fails its second condition", "expired in a place", "a place retires", "a sequencer puts off its vote", "a place's value is damaged",
		"a follower is sent a commit", "a follower must start over", "a place changes between two pages", "a write in a place is withdrawn",
		"acknowledged in two regions", "a far copy confirms nothing",
		"a destroyed server is forgotten", "forget is refused",
	}
	for _, f := range faults {
		marks = append(marks, f.name)
	}
	for _, step := range []reconfig.Step{reconfig.Warming, reconfig.Abandoned, reconfig.Consented, reconfig.Prepared,
		reconfig.Decided, reconfig.Sealed, reconfig.Filled, reconfig.Installed, reconfig.Dropped,
		reconfig.StandingIn, reconfig.Backfilled, reconfig.Reclaiming} {
		marks = append(marks, "killed when "+string(step))
	}
	return marks
}

// TestSeeds runs 5,000 seeds. With -short it stops early, once every mark has been reached.
func TestSeeds(t *testing.T) {
	t.Parallel()
	const batch, seeds = 500, 5000
	missing := wantedMarks()
	for first := 1; first <= seeds && !t.Failed() && (len(missing) > 0 || !testing.Short()); first += batch {
		s := Soak(uint64(first), batch, 3, func(Summary) {})
		for _, f := range s.Failures {
			t.Errorf("%v\n\tgo run ./internal/lab/sim/soak -replay %d", f.Err, f.Seed)
		}
		missing = slices.DeleteFunc(missing, func(mark string) bool { return s.Marks[mark] > 0 })
	}
	if len(missing) > 0 && !t.Failed() {
		t.Errorf("no seed reached %q", missing)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		var first, second bytes.Buffer
		traced := Run(seed, &first)
		Run(seed, &second)
		if !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Fatalf("seed %d gives two different traces", seed)
		}
		if quiet := Run(seed, nil); quiet.Events != traced.Events || quiet.Ops != traced.Ops {
			t.Fatalf("tracing changes the course of seed %d", seed)
		}
	}
}
