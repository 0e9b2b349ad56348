package clock

import (
	"testing"
	"time"
)

// coldStart stops every server, and starts the given ones after a while.
func (w *timeWorld) coldStart(servers ...*timeServer) {
	for _, s := range w.servers {
		w.stop(s)
	}
	w.runFor(10*time.Second, noCheck)
	for _, s := range servers {
		w.boot(s)
	}
	w.runFor(15*time.Second, noCheck)
}

// The lag begins while one server is down, and the slow clock is set right during the next outage.
func TestALagOutlivesAColdStartOfAnyQuorum(t *testing.T) {
	for seed := range 4 * *clockSeeds {
		w := newTimeWorld(seed, 3)
		right, absent, slow := w.servers[0], w.servers[1], w.servers[2]
		slow.wrong = -900 * time.Millisecond
		w.coldStart(right, slow)
		was := w.lead(right)
		slow.wrong = 0
		w.coldStart([][]*timeServer{{right, absent}, {right, slow}, {absent, slow}, w.servers}[seed%4]...)
		w.requireNoGain(t, was)
	}
}

func TestLagsDoNotAddUp(t *testing.T) {
	for seed := range 2 * *clockSeeds {
		w := newTimeWorld(seed, 3)
		right, other, slow := w.servers[0], w.servers[1], w.servers[2]
		for _, wrong := range [][]time.Duration{{-900, -1800, -2700}, {-900, 0, -900, -900}}[seed%2] {
			slow.wrong = wrong * time.Millisecond
			w.coldStart(right, slow)
			w.runFor(time.Second, w.rightIfConfirmed(t))
			w.boot(other)
			w.requireConfirmed(t, 15*time.Second)
		}
	}
}

// At a cold start, the reading of a server with a small lag has been on its way for three seconds.
func TestASlowReadingAddsNothingToALag(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	w.stopAll()
	w.now += time.Minute
	s, right, lagging := w.servers[0], w.servers[1], w.servers[2]
	lagging.rest.Lag = 20 * time.Millisecond
	for _, s := range w.servers {
		w.boot(s)
	}
	sent := lagging.Read(w.timer(lagging))
	for range 3 {
		w.now += time.Second
		s.Beat(w.timer(s))
		right.Beat(w.timer(right))
	}
	s.Observe(lagging.id, sent, w.timer(s), 0, 3*time.Second)
	if w.hearAndSave(s, right); !s.Confirmed || w.lead(s) < -100*time.Millisecond {
		t.Errorf("the clock is out by %v; confirmed: %t", w.lead(s), s.Confirmed)
	}
}
