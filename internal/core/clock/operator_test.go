package clock

import (
	"errors"
	"math"
	"testing"
	"time"
)

// Three servers of nine come back, and one of them is fast. The rest return after the operator has spoken.
func TestAnOperatorsWordStandsInForAQuorum(t *testing.T) {
	w := newTimeWorld(1, 9)
	w.requireConfirmed(t, 5*time.Second)
	for _, s := range w.servers {
		w.stop(s)
	}
	w.runFor(time.Minute, noCheck)
	right, fast := w.servers[0], w.servers[2]
	fast.wrong = time.Hour
	for _, s := range w.servers[:3] {
		if w.boot(s); s.IsLowerBound(w.timer(s)) {
			t.Error("a wait that has just begun counts as long")
		}
	}
	if w.runFor(10*time.Second, w.rightIfConfirmed(t)); !right.IsLowerBound(w.timer(right)) {
		t.Error("three servers of nine have a time")
	}
	if err := fast.Confirm(fleetTime+w.now, w.timer(fast)); !errors.Is(err, ErrReferenceDiffers) {
		t.Errorf("confirming a fast clock: %v", err)
	}
	if err := right.Confirm(fleetTime+w.now, w.timer(right)); err != nil {
		t.Fatal(err)
	}
	w.requireConfirmed(t, 10*time.Second)
	for _, s := range w.servers[3:] {
		w.boot(s)
	}
	w.requireConfirmed(t, 10*time.Second)
}

// The third server waits unconfirmed behind a cut, and its lower bound runs on. The others resume from an earlier time, and stop again.
func TestAnOperatorsWordBringsBackNoTimeThatWasGivenUp(t *testing.T) {
	for seed := range *clockSeeds {
		w := worldWithALead(seed)
		pair, third := w.servers[:2], w.servers[2]
		w.cut = 2
		w.boot(third)
		w.outlive()
		for _, s := range pair {
			w.boot(s)
		}
		w.runFor(10*time.Second, noCheck)
		w.confirmAfterAWait(t, w.servers[0])
		was := w.lead(pair[0])
		for _, s := range pair {
			w.stop(s)
		}
		if err := third.Confirm(fleetTime+w.now, w.timer(third)); !errors.Is(err, ErrLeads) {
			t.Errorf("confirming a clock that has a lead: %v", err)
		}
		w.cut = -1
		for _, s := range pair {
			w.boot(s)
		}
		w.awaitAll(t, was)
		w.requireNoGain(t, was)
	}
}

// The third server runs on behind a cut. The second is slow to save the time that an operator gives the first, and restarts beside the third.
func TestAnOperatorsWordWithALeadCountsOnceAQuorumHasSavedIt(t *testing.T) {
	w := worldWithALead(1)
	first, slow := w.servers[0], w.servers[1]
	w.cut = 2
	w.outlive()
	slow.syncsIn = math.MaxInt
	w.boot(first)
	w.boot(slow)
	w.requireWait(t, first)
	succeed(t, first.Confirm(fleetTime+w.now, w.timer(first)))
	w.requireWait(t, first)
	slow.syncsIn = 0
	w.runUntil(t, "the time", func() bool { return first.Confirmed })
	was := w.lead(first)
	w.stop(first)
	w.cut = -1
	w.boot(slow)
	w.requireWait(t, slow)
	w.boot(first)
	w.confirmAfterAWait(t, first)
	w.requireNoGain(t, was)
}

// The third server has been down for longer than the lead, so its lower bound doesn't show that.
func TestAnOperatorsWordTurnsNoLeadBack(t *testing.T) {
	w := worldWithALead(1)
	stale := w.servers[2]
	w.stop(stale)
	w.runFor(61*time.Minute, noCheck)
	w.stopAll()
	w.boot(stale)
	if err := stale.Confirm(fleetTime+w.now, w.timer(stale)); !errors.Is(err, ErrLeads) {
		t.Errorf("confirming a clock that had a lead: %v", err)
	}
}

func sixWithALead(seed uint64) *timeWorld {
	w := newTimeWorld(seed, 6)
	for _, s := range w.servers {
		s.saved += 10 * time.Hour
		w.boot(s)
	}
	w.runFor(10*time.Second, noCheck)
	return w
}

// One region is frozen, one restarts, and one dies. The first votes for its lead, and the second for its wall clocks.
func TestWithALeadFrozenAndRestartedServersFindATime(t *testing.T) {
	for seed := range *clockSeeds {
		w := sixWithALead(seed)
		was := w.lead(w.servers[0])
		for _, s := range w.servers {
			switch s.wakeAt = w.now + 5*time.Second; s.region() {
			case 1:
				w.boot(s)
			case 2:
				w.stop(s)
			}
		}
		w.runFor(30*time.Second, noCheck)
		w.confirmAfterAWait(t, w.servers[0])
		w.requireNoGain(t, was)
	}
}

// With a lead, a quorum is up and still can't set the time. The servers that are missing come back after the operator has spoken.
func TestAnOperatorsWordEndsAQuorumsWaitWithALead(t *testing.T) {
	for name, strike := range map[string]func(*timeWorld){
		"a member is missing after an outage that outlasts the lead": func(w *timeWorld) {
			w.stopAll()
			w.now += 11 * time.Hour
			w.coldStart(w.servers[:4]...)
		},
		"the wall clocks are scattered": func(w *timeWorld) {
			for i, s := range w.servers {
				s.wrong = time.Duration(i) * time.Hour
			}
			w.coldStart(w.servers...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *clockSeeds {
				w := sixWithALead(seed)
				hub := w.servers[0]
				before := w.lead(hub)
				strike(w)
				if hub.Confirmed {
					t.Fatal("the time is confirmed")
				}
				bound := w.lead(hub)
				if w.runs(w.servers[5]) {
					succeed(t, w.confirm(hub))
				} else {
					w.confirmWithout(t, hub, 5, 6)
				}
				was := w.lead(hub)
				if was > before+Jump*10 || was < bound-Tolerance {
					t.Fatalf("the lead was %v, and %v unconfirmed, and is confirmed as %v", before, bound, was)
				}
				w.runFor(15*time.Second, noCheck)
				if w.requireNoGain(t, was); was-w.lead(hub) > Tolerance {
					t.Fatalf("the clock went back by %v", was-w.lead(hub))
				}
				for _, s := range w.servers {
					if !w.runs(s) {
						w.boot(s)
					}
				}
				w.runFor(15*time.Second, noCheck)
				w.requireNoGain(t, was)
			}
		})
	}
}

// Two servers whose wall clocks disagree date updates by their lower bound for a minute, and restart together.
func TestARestartKeepsTheLowerBound(t *testing.T) {
	w := newTimeWorld(1, 3)
	w.requireConfirmed(t, 5*time.Second)
	w.stopAll()
	pair := w.servers[:2]
	pair[1].wrong = -24 * time.Hour
	for _, s := range pair {
		w.boot(s)
	}
	w.runFor(time.Minute, w.rightIfConfirmed(t))
	for _, s := range pair {
		was := w.lead(s)
		if w.boot(s); (was - w.lead(s)).Abs() > time.Second {
			t.Errorf("the clock of server %d went back by %v", s.id, was-w.lead(s))
		}
	}
	pair[1].wrong = 0
	if err := pair[1].Confirm(fleetTime+w.now, w.timer(pair[1])); err != nil {
		t.Errorf("confirming a clock that has been set right: %v", err)
	}
}

func (w *timeWorld) stopAll() {
	for _, s := range w.servers {
		w.stop(s)
	}
}

// One server's timer has leapt an hour, which its slow wall clock bears out when it is set right. The other has restarted, or is new.
func TestAnOperatorsWordVouchesForNoLeadThatIsOneServersError(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		w := newTimeWorld(1, 3)
		s, other := w.servers[0], w.servers[1]
		s.wrong = -time.Hour
		w.requireConfirmed(t, 5*time.Second)
		w.stop(w.servers[2])
		s.zero, s.wrong = s.zero-time.Hour, 0
		if w.boot(other); isNew {
			w.replace(other, 0)
		}
		w.runFor(10*time.Second, w.rightIfConfirmed(t))
		succeed(t, s.Confirm(fleetTime+w.now, w.timer(s)))
		w.requireConfirmed(t, 5*time.Second)
	}
}
