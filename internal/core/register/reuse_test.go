package register

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// The set grows past the size that needs a map, and shrinks below it again.
func TestAnObjectSetIsAMap(t *testing.T) {
	var set objectSet
	want, dice, mapped := map[string]*object{}, rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for round := range 2000 {
		for range dice.IntN(fewObjects) {
			if name := strconv.Itoa(dice.IntN(100)); want[name] == nil {
				want[name] = &object{name: name}
				set.add(want[name])
			}
		}
		share := dice.Float64()
		set.remove(func(o *object) bool {
			if set.find(o.name) != o {
				t.Fatalf("round %d: %s can't be found during a removal", round, o.name)
			}
			return dice.Float64() < share
		}, func(o *object) { delete(want, o.name) })
		for i := range 100 {
			if name := strconv.Itoa(i); set.find(name) != want[name] || len(set.all) != len(want) {
				t.Fatalf("round %d: %s is %p, not %p, among %d, not %d", round, name, set.find(name), want[name], len(set.all), len(want))
			}
		}
		mapped[set.byName != nil]++
	}
	if mapped[true] < 100 || mapped[false] < 100 {
		t.Errorf("rounds with and without a map: %v", mapped)
	}
}

func TestAPinnedObjectIsNotReused(t *testing.T) {
	s := newStage(quorum.View{Current: config(1, 1, 2, 3)})
	pinned, free := s.activate("pinned"), s.activate("free")
	pinned.pin(func() {})
	free.pin(func() {})()
	pinned.usedAt, free.usedAt = s.Now()-timing.Linger, s.Now()-timing.Linger
	if s.DropIdle(); s.inUse("pinned") || s.inUse("free") {
		t.Fatal("an idle object is still in use")
	}
	if pinned.name != "pinned" || free.name != "" {
		t.Errorf("they are now %q and %q", pinned.name, free.name)
	}
}
