package history

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Options adjusts a check. The zero value requires atomicity, and excuses nothing.
type Options struct {
	// UnknownStart lets each object begin with one value that an earlier run
	// left behind. Otherwise objects begin absent.
	UnknownStart bool
	// WatchLag is how far behind a healthy watch may be when it ends: its last
	// value must have been current at some time within this long of the end.
	WatchLag time.Duration
	// ExpirySlack is how much too early a value may expire, since servers' clocks differ.
	ExpirySlack time.Duration
	// CallOrder requires each client's calls on an object to take effect in the order of their
	// starts, even if they overlap. A write of unknown outcome is exempt.
	CallOrder bool
}

// Below this many operations, goroutines cost more than they save.
const opsPerWorker = 50_000

// Check decides whether every object in h behaved as an atomic register, and
// whether every watch kept its promises. It takes O(n log n) time, does no
// I/O, is deterministic and doesn't change h.
func Check(h History, opts Options) Result {
	groups := groupByObject(h.Ops)
	result := Result{Ops: len(h.Ops), Objects: len(groups)}
	var (
		next atomic.Int64
		mu   sync.Mutex
		wg   sync.WaitGroup
	)
	work := func() {
		o := object{clocks: h.clocks(), opts: opts}
		for i := next.Add(1) - 1; i < int64(len(groups)); i = next.Add(1) - 1 {
			violation := o.check(h.Ops, groups[i])
			mu.Lock()
			if violation != nil {
				violation.Object = h.Ops[groups[i][0]].Object
				violation.Name = h.Names[violation.Object]
				result.Violations = append(result.Violations, *violation)
			} else if o.partial() {
				result.Partial++
			}
			mu.Unlock()
		}
	}
	for range min(len(h.Ops)/opsPerWorker, runtime.GOMAXPROCS(0)-1) {
		wg.Go(work)
	}
	work()
	wg.Wait()
	slices.SortFunc(result.Violations, func(a, b Violation) int { return cmp.Compare(a.Object, b.Object) })
	return result
}

// groupByObject returns the indexes of each object's operations. Atomicity is
// local, so objects can be checked apart.
func groupByObject(ops []Op) [][]int32 {
	groupOf := make([]int32, len(ops))
	numbers := map[uint64]int32{}
	var sizes []int
	for i := range ops {
		group, seen := numbers[ops[i].Object]
		if !seen {
			group = int32(len(sizes))
			numbers[ops[i].Object] = group
			sizes = append(sizes, 0)
		}
		groupOf[i] = group
		sizes[group]++
	}
	groups := make([][]int32, len(sizes))
	space := make([]int32, len(ops))
	for group, size := range sizes {
		groups[group], space = space[:0:size], space[size:]
	}
	for i, group := range groupOf {
		groups[group] = append(groups[group], int32(i))
	}
	return groups
}
