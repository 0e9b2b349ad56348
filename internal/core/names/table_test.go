package names

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestTableIsAMap(t *testing.T) {
	real := hash
	defer func() { hash = real }()
	for _, hashes := range []uint64{1, 7, 1 << 60} { // all names collide, many do, none does
		hash = func(name string) uint64 { return real(name) % hashes }
		var table Table[int]
		want, rng := map[string]int{}, rand.New(rand.NewPCG(1, hashes))
		for step := 1; step < 5000; step++ {
			name := strconv.Itoa(rng.IntN(40) * 37)[1:] // the empty name is among them
			got, before := table.Get(name), want[name]
			old := 0
			if rng.IntN(2) == 0 {
				old, want[name] = table.Swap(name, step), step
			} else {
				old = table.Delete(name)
				delete(want, name)
			}
			all := map[string]int{}
			for name, value := range table.All() {
				all[string(name)] = value
			}
			if got != before || old != before || table.Len() != len(want) || !maps.Equal(all, want) || len(want) > 0 && len(table.parts[0].text) > 300 {
				t.Fatalf("step %d: %q was %d, not %d and %d; the table has %v, not %v", step, name, before, got, old, all, want)
			}
		}
	}
}

func TestAllGivesEachNameOnceWhileTheTableIsDivided(t *testing.T) {
	var table Table[int]
	for i := range divideAt {
		table.Swap(strconv.Itoa(i), 0)
	}
	seen := map[string]int{}
	for name, value := range table.All() {
		if seen[string(name)]++; len(seen) > 100 && value != 1 {
			t.Fatalf("%s has a stale value", name)
		}
		for i := 0; len(seen) == 100 && i < divideAt; i++ {
			table.Swap(strconv.Itoa(i), 1)
		}
	}
	for i := range divideAt {
		if n := seen[strconv.Itoa(i)]; n != 1 || len(table.parts) != manyParts {
			t.Fatalf("name %d was given %d times, from %d parts", i, n, len(table.parts))
		}
	}
}
