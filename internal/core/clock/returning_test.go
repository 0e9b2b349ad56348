package clock

import (
	"testing"
	"time"
)

// worldWithAStrayLine has a lead. Its first server saved a line that nobody has heard of, and stopped a minute ago.
func worldWithAStrayLine(seed uint64, size int) (w *timeWorld, stray *timeServer) {
	w = newTimeWorld(seed, size)
	for _, s := range w.servers {
		s.saved += time.Hour
		w.boot(s)
	}
	w.runFor(10*time.Second, noCheck)
	stray = w.servers[0]
	w.stop(stray)
	w.runFor(time.Minute, noCheck)
	return w, stray
}

// The server comes back while none, one or all of the others restart.
func TestAQuorumKeepsItsTimeBesideAStrayLine(t *testing.T) {
	for _, size := range []int{3, 6} {
		for seed := range 3 * *clockSeeds {
			w, stray := worldWithAStrayLine(seed, size)
			other := w.servers[1]
			was := w.lead(other)
			for _, s := range w.servers[:[]int{1, 2, size}[seed%3]] {
				w.boot(s)
			}
			w.runFor(10*time.Second, noCheck)
			if w.requireNoGain(t, was); was-w.lead(stray) > Tolerance {
				t.Errorf("%d servers, seed %d: the cluster clock went back by %v", size, seed, was-w.lead(stray))
			}
		}
	}
}

// The third server has stopped too, so there is no quorum without the one that comes back.
func TestAStrayLineThatAQuorumNeedsTurnsNoClockBack(t *testing.T) {
	w, stray := worldWithAStrayLine(1, 3)
	other := w.servers[1]
	was := w.lead(other)
	w.stop(w.servers[2])
	w.boot(stray)
	w.runFor(15*time.Second, noCheck)
	if w.requireNoGain(t, was); was-w.lead(other) > Tolerance {
		t.Errorf("the cluster clock went back by %v", was-w.lead(other))
	}
}
