// Soak runs the simulator over many seeds, or replays one with its trace.
//
//	go run ./internal/lab/sim/soak                       a million seeds on every core
//	go run ./internal/lab/sim/soak -replay 1234          one seed, step by step
//	go run ./internal/lab/sim/soak -digests -seeds 300   a hash of each seed's trace, to compare two commits
package main

import (
	"bufio"
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/sim"
)

func main() {
	first := flag.Uint64("first", 1, "the first seed")
	seeds := flag.Int("seeds", 1_000_000, "how many seeds to run")
	failures := flag.Int("failures", 1, "stop after this many failures")
	marks := flag.Bool("marks", false, "print in how many seeds each mark was reached")
	seed := flag.Uint64("replay", 0, "print the trace of this seed, and run no other")
	digests := flag.Bool("digests", false, "print a hash of each seed's trace, which a refactoring must not change")
	flag.Parse()
	// Runs are all garbage and no live heap, so the default collects constantly.
	debug.SetGCPercent(2000)

	ok := false
	switch {
	case *seed != 0:
		ok = replay(*seed)
	case *digests:
		ok = digest(*first, *seeds)
	default:
		ok = soak(*first, *seeds, *failures, *marks)
	}
	if !ok {
		os.Exit(1)
	}
}

func replay(seed uint64) bool {
	out := bufio.NewWriter(os.Stdout)
	err := sim.Run(seed, out).Err
	return out.Flush() == nil && err == nil
}

func digest(first uint64, seeds int) bool {
	ok := true
	for seed := first; seed < first+uint64(seeds); seed++ {
		trace := sha256.New()
		outcome := sim.Run(seed, trace)
		fmt.Printf("seed %d: %d events, trace %x\n", seed, outcome.Events, trace.Sum(nil)[:12])
		ok = ok && outcome.Err == nil
	}
	return ok
}

func soak(first uint64, seeds, failures int, marks bool) bool {
	began, printed := time.Now(), 0
	s := sim.Soak(first, seeds, failures, func(s sim.Summary) {
		for ; printed < len(s.Failures); printed++ {
			fmt.Printf("seed %d %v\n", s.Failures[printed].Seed, s.Failures[printed].Err)
		}
		if s.Seeds%10_000 == 0 {
			fmt.Printf("after %v: %d seeds, %d failures\n", time.Since(began).Round(time.Second), s.Seeds, len(s.Failures))
		}
	})
	if marks {
		for _, mark := range slices.Sorted(maps.Keys(s.Marks)) {
			fmt.Printf("%9d  %s\n", s.Marks[mark], mark)
		}
	}
	fmt.Printf("%d of %d seeds failed; %d operations and %d events in %v\n",
		len(s.Failures), s.Seeds, s.Ops, s.Events, time.Since(began).Round(time.Millisecond))
	return len(s.Failures) == 0
}
