package sim

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
)

// Summary is how a range of seeds went.
type Summary struct {
	Seeds, Events, Ops int
	Marks              Marks     // in how many seeds each was reached
	Failures           []Outcome // by seed
}

// Soak runs count seeds from first, on every core. It stops early after
// maxFailures, but skips no seed below one that it reports. It calls progress
// after each seed, one call at a time.
func Soak(first uint64, count, maxFailures int, progress func(Summary)) Summary {
	sum, begun := Summary{Marks: Marks{}}, 0
	var mu sync.Mutex // is released only while a seed runs
	var wg sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			mu.Lock()
			defer mu.Unlock()
			for begun < count && len(sum.Failures) < maxFailures {
				seed := first + uint64(begun)
				begun++
				mu.Unlock()
				o := Run(seed, nil)
				mu.Lock()
				sum.add(o)
				progress(sum)
			}
		})
	}
	wg.Wait()
	slices.SortFunc(sum.Failures, func(a, b Outcome) int { return cmp.Compare(a.Seed, b.Seed) })
	return sum
}

func (s *Summary) add(o Outcome) {
	s.Seeds, s.Events, s.Ops = s.Seeds+1, s.Events+o.Events, s.Ops+o.Ops
	for mark := range o.Marks {
		s.Marks[mark]++
	}
	if o.Err != nil {
		s.Failures = append(s.Failures, o)
	}
}
