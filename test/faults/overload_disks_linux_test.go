package faults

import (
	"math"
	"testing"
	"time"
)

// This is the load and the limit of TestThreeTimesCapacityIsRefusedAndThenForgotten, on disks whose speed
// varies. All are a little slow while capacity is measured. In the overload, each in turn is slower for a while.
func TestThreeTimesCapacityOnUnevenDisksLeavesLittleUnknown(t *testing.T) {
	if !*full {
		t.Skip("needs -full, and a machine that can keep up")
	}
	underStress(t, mixes[0], func(t *testing.T, s stress, _ int) {
		s.mix.memoryLimit = math.MaxInt64 // so that only this bug fails the test
		servers := s.Servers()
		for _, each := range servers {
			must(t, each.SlowDisk(t.Context(), 100*time.Millisecond))
		}
		capacity := s.capacity()
		for _, each := range servers {
			must(t, each.SlowDisk(t.Context(), 0))
		}

		// A quick machine carries three times that capacity, and then gets more.
		for times := 3; !s.overloadUnevenDisks(t, times, capacity); times++ {
			if times == 6 {
				t.Fatal("the servers were not overloaded")
			}
		}
	})
}

func (s stress) overloadUnevenDisks(t *testing.T, times, capacity int) (overloaded bool) {
	const period, turn = 20 * time.Second, 2 * time.Second
	servers := s.Servers()
	began, stop := time.Now(), s.offer(times*capacity, s.next)
	defer stop()
	var peak int64
	for i := range int(period / turn) {
		slow := servers[i%len(servers)]
		must(t, slow.SlowDisk(t.Context(), 400*time.Millisecond))
		peak = max(peak, s.hold(turn))
		must(t, slow.SlowDisk(t.Context(), 0))
	}
	ended := time.Now()
	stop()

	during := s.between(began, ended)
	goodput := int(float64(s.answeredBetween(began, ended)) / ended.Sub(began).Seconds())
	t.Logf("at %d times %d a second: %v; %d a second; peak memory %d MB", times, capacity, during, goodput, peak>>20)
	if during.unknown > during.failed()/100 {
		t.Errorf("%d of %d failures left their outcome unknown, which is over 1%%", during.unknown, during.failed())
	}
	return during.failed() >= during.answered/20
}
