package client

import (
	"testing"
	"time"
)

func TestAnAnswerIsDatedByWhenItWasMade(t *testing.T) {
	var f freshest
	start := time.Now()
	at := func(d time.Duration) time.Time { return start.Add(d) }
	clock := func(d time.Duration) uint64 { return uint64(at(d).Add(time.Hour).UnixMicro()) }
	f.note(clock(0), at(time.Millisecond))
	for made := time.Second; made < 10*time.Minute; made += time.Second { // a queue of 5 s that lasts
		arrived := at(made + 5*time.Second)
		f.note(clock(made), arrived)
		if late := f.madeAt(clock(made), at(made-time.Millisecond), arrived).Sub(at(made)); late < 0 || late > 200*time.Millisecond {
			t.Fatalf("after %v, an answer is dated %v late", made, late)
		}
	}
	f.note(clock(2*time.Hour), at(time.Hour))
	for _, reading := range []uint64{clock(time.Hour), clock(time.Hour), 0} {
		if got := f.madeAt(reading, at(time.Hour-time.Second), at(time.Hour)); got.Before(at(time.Hour)) {
			t.Errorf("after a clock that was ahead, an answer is dated %v early", at(time.Hour).Sub(got))
		}
	}
}
