package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// Stall is a time during which an object was wanted, and no operation on it succeeded.
// An object's adds and swaps count by themselves, or its reads would hide their stalls.
type Stall struct {
	Object string  `json:"object"`
	At     float64 `json:"at_s"`
	For    Millis  `json:"ms"`
}

// unwanted is how long after a failure, with nothing under way, an object stops counting as wanted.
const unwanted = int64(time.Second)

type attempt struct {
	start, end int64
	ok         bool
}

func longestStall(run *record.Run) (longest Stall) {
	zero := run.Start.UnixNano() + int64(run.Workload.Warmup*1e9)
	type subject struct {
		object  uint64
		updates bool
	}
	byObject := map[subject][]attempt{}
	for _, op := range run.Timed.Ops {
		shift := -zero
		if len(run.Timed.Clocks) > 0 {
			shift += int64(run.Timed.Clocks[op.Clock].Offset)
		}
		key := subject{op.Object, op.Kind == history.Add || op.Kind == history.Swap}
		byObject[key] = append(byObject[key], attempt{op.Start + shift, op.End + shift, op.Outcome != history.Unavailable && op.Outcome != history.Unknown})
	}
	for key, attempts := range byObject {
		from, to := stallOf(attempts)
		if length := millis(time.Duration(to - from)); length > longest.For {
			longest = Stall{Object: run.Workload.ObjectName(int(key.object)), At: float64(from) / 1e9, For: length}
		}
	}
	return longest
}

// stallOf finds the stretches in which one object was wanted, cuts them at
// each success, and returns the longest piece after the warm-up.
func stallOf(attempts []attempt) (from, to int64) {
	var successes []int64
	for _, a := range attempts {
		if a.ok {
			successes = append(successes, a.end)
		}
	}
	slices.Sort(successes)
	slices.SortFunc(attempts, func(a, b attempt) int { return cmp.Compare(a.start, b.start) })
	piece := func(a, b int64) {
		if a = max(a, 0); b-a > to-from {
			from, to = a, b
		}
	}
	for len(attempts) > 0 {
		since := attempts[0].start
		end, wantedUntil := since, since
		for ; len(attempts) > 0 && attempts[0].start <= wantedUntil; attempts = attempts[1:] {
			end = max(end, attempts[0].end)
			wantedUntil = max(wantedUntil, end)
			if !attempts[0].ok {
				wantedUntil = max(wantedUntil, attempts[0].end+unwanted)
			}
		}
		for ; len(successes) > 0 && successes[0] <= end; successes = successes[1:] {
			piece(since, successes[0])
			since = successes[0]
		}
		piece(since, end)
	}
	return from, to
}
