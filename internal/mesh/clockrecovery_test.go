package mesh

import (
	"testing"
	"time"
)

// With a lead, two servers of three are lost, and the third is recovered as the only member. The two start behind
// a cut, and resume from their saved time. The cut heals, and they are given seats again, as the shards lack copies.
func TestAfterARecoveryNoLoneClockGoesBack(t *testing.T) {
	w := worldWithALead(1)
	survivor, old := w.servers[2], w.views
	w.outlive()
	w.moveTo(1, survivor)
	survivor.outbid(w.timer(survivor))
	was := w.lead(survivor)

	w.cut, w.views = survivor.region(), old
	w.boot(w.servers[0])
	w.boot(w.servers[1])
	w.runUntil(t, "the lost servers' time", w.servers[0].confirmed.Load)
	w.cut = -1
	w.runFor(time.Second, noCheck)
	w.moveTo(2, w.servers...)
	w.requireNoGain(t, was)
	for _, s := range w.servers {
		if back := was - w.lead(s); back > clockTolerance {
			t.Errorf("server %d has confirmed a time that is %v behind the survivor's old one", s.id, back)
		}
	}
}

// The same, but the two have seats from the moment that the cut heals, and the survivor may have restarted meanwhile.
func TestServersThatWereGivenUpTakeTheSurvivorsTime(t *testing.T) {
	for seed := range 4 * *clockSeeds {
		w := worldWithALead(seed)
		survivor, old := w.servers[2], w.views
		w.outlive()
		w.moveTo(1, survivor)
		survivor.outbid(w.timer(survivor))
		w.runFor(time.Second, noCheck)
		if w.cut = survivor.region(); seed%2 == 0 {
			w.boot(survivor)
			survivor.noteSaved(survivor.line, w.timer(survivor))
			w.runFor(3*time.Second, noCheck)
		}
		was := w.lead(survivor)
		w.views = old
		w.boot(w.servers[0])
		w.boot(w.servers[1])
		w.runFor(10*time.Second, noCheck)
		w.cut = -1
		w.moveTo(2, w.servers...)
		w.runFor(5*time.Second, noCheck)
		if w.requireNoGain(t, was); was-w.lead(survivor) > clockTolerance {
			t.Fatalf("seed %d: the clock went back by %v", seed, was-w.lead(survivor))
		}
	}
}

// A server is cut off just as it has run a recovery, so only it has the new era. The others stop, and resume from their saved time.
func TestAnEraThatNoMajorityHasSavedTakesNoClockForward(t *testing.T) {
	for seed := range *clockSeeds {
		w := worldWithALead(seed)
		w.cut = 2
		w.servers[2].outbid(w.timer(w.servers[2]))
		w.outlive()
		w.boot(w.servers[0])
		w.boot(w.servers[1])
		w.runFor(10*time.Second, noCheck)
		was := w.lead(w.servers[0])
		w.cut = -1
		w.requireNoGain(t, was)
	}
}

func TestAPongSaysThatAnEraIsFirm(t *testing.T) {
	for _, r := range []clockReading{{}, {Saved: true}, {Saved: true, Firm: true}} {
		if got := parseReading(r.appendTo(nil, true)); got != r {
			t.Errorf("%+v arrived as %+v", r, got)
		}
	}
}
