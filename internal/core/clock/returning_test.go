package clock

import (
	"testing"
	"time"
)

// worldWithAnAbsentee has a lead. Its first server stopped a minute ago.
func worldWithAnAbsentee(seed uint64, size int) (w *timeWorld, absentee *timeServer) {
	w = newTimeWorld(seed, size)
	for _, s := range w.servers {
		s.saved += time.Hour
		w.boot(s)
	}
	w.runFor(10*time.Second, noCheck)
	absentee = w.servers[0]
	w.stop(absentee)
	w.runFor(time.Minute, noCheck)
	return w, absentee
}

// The server comes back while none, one or all of the others restart.
func TestAQuorumKeepsItsTimeWhenAServerReturns(t *testing.T) {
	for _, size := range []int{3, 6} {
		for seed := range 3 * *clockSeeds {
			w, absentee := worldWithAnAbsentee(seed, size)
			other := w.servers[1]
			was := w.lead(other)
			for _, s := range w.servers[:[]int{1, 2, size}[seed%3]] {
				w.boot(s)
			}
			w.runFor(10*time.Second, noCheck)
			if w.requireNoGain(t, was); was-w.lead(absentee) > Tolerance {
				t.Errorf("%d servers, seed %d: the cluster clock went back by %v", size, seed, was-w.lead(absentee))
			}
		}
	}
}

// The third server has stopped too, so there is no quorum without the one that comes back.
func TestAReturningServerThatAQuorumNeedsTurnsNoClockBack(t *testing.T) {
	w, absentee := worldWithAnAbsentee(1, 3)
	other := w.servers[1]
	was := w.lead(other)
	w.stop(w.servers[2])
	w.boot(absentee)
	w.runFor(15*time.Second, noCheck)
	if w.requireNoGain(t, was); was-w.lead(other) > Tolerance {
		t.Errorf("the cluster clock went back by %v", was-w.lead(other))
	}
}
