package main

import "testing"

func TestASmallHeapGetsRoomAndALargeOneDoesNot(t *testing.T) {
	for live, want := range map[uint64]int{0: 400, 8 << 20: 400, 32 << 20: 200, 160 << 20: 40, 2 << 30: 40} {
		if got := gcPercent(live, 100); got != want {
			t.Errorf("%d live bytes may grow by %d%%, want %d%%", live, got, want)
		}
	}
}

func TestMoreCallsGetMoreRoomUpToABound(t *testing.T) {
	const live = 128 << 20
	for calls, want := range map[float64]int{0: 50, 3000: 100, 6000: 200, 1e6: 200} {
		if got := gcPercent(live, calls); got != want {
			t.Errorf("with %v calls a second the heap may grow by %d%%, want %d%%", calls, got, want)
		}
	}
}
