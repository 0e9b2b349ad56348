package watch

import (
	"testing"
	"time"
)

func TestTheRateHoldsForDeletesAndForWholeBatches(t *testing.T) {
	for _, whole := range []bool{false, true} {
		rate := &tier{period: time.Second / 10, whole: whole, slots: map[string]*slot{}}
		now, sent := time.Now(), 0
		for i := range 10_000 {
			now = now.Add(time.Millisecond)
			if rate.add([]Entry{{Name: "x", Deleted: sent%2 == 1 || i == 9999}}, now); !now.Before(rate.due()) {
				sent += len(rate.take(now))
			}
		}
		if sent < 100 || sent > 106 {
			t.Errorf("whole=%v: %d changes in 10 s, at a rate of 10", whole, sent)
		}
		rate.take(now.Add(time.Second))
		if rate.take(now.Add(2 * time.Second)); len(rate.slots) > 0 {
			t.Errorf("whole=%v: a deleted object keeps its slot", whole)
		}
	}
}
