package main

import "testing"

func TestASmallHeapGetsRoomAndALargeOneDoesNot(t *testing.T) {
	for live, want := range map[uint64]int{0: 400, 8 << 20: 400, 32 << 20: 200, 160 << 20: 40, 2 << 30: 40} {
		if got := gcPercent(live, 1<<20); got != want {
			t.Errorf("%d live bytes may grow by %d%%, want %d%%", live, got, want)
		}
	}
}

func TestMoreGarbageGetsMoreRoomUpToABound(t *testing.T) {
	const live = 128 << 20
	for garbage, want := range map[float64]int{0: 50, 4 << 20: 93, 10 << 20: 200, 1 << 40: 200} {
		if got := gcPercent(live, garbage); got != want {
			t.Errorf("with %v bytes of garbage a second the heap may grow by %d%%, want %d%%", garbage, got, want)
		}
	}
}
