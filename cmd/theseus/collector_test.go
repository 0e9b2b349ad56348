package main

import "testing"

func TestASmallHeapGetsRoomAndALargeOneDoesNot(t *testing.T) {
	for live, want := range map[uint64]int{0: 400, 8 << 20: 400, 32 << 20: 200, 160 << 20: 40, 2 << 30: 40} {
		if got := gcPercent(live); got != want {
			t.Errorf("%d live bytes may grow by %d%%, want %d%%", live, got, want)
		}
	}
}
