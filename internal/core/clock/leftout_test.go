package clock

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const slowBy, outage = 10 * time.Minute, time.Minute

func (w *timeWorld) stepWalls(wrong time.Duration) {
	for _, s := range w.servers {
		s.wrong = wrong
	}
}

func (w *timeWorld) suspendFor(d time.Duration) {
	w.now += d
	for _, s := range w.servers {
		s.zero += d
	}
}

// worldBehind has slow wall clocks, and a cluster clock that has left an outage out.
func worldBehind(t *testing.T, seed uint64, size int, leaveOut func(*timeWorld)) *timeWorld {
	w := newTimeWorld(seed, size)
	w.requireConfirmed(t, 5*time.Second)
	leaveOut(w)
	w.runFor(15*time.Second, noCheck)
	w.requireNoGain(t, 0)
	if lead := w.lead(w.servers[0]); lead > Tolerance-outage {
		t.Fatalf("no outage is left out: the clock is out by %v", lead)
	}
	return w
}

func (w *timeWorld) restartAfter(d time.Duration) {
	w.now += d
	for _, s := range w.servers {
		w.boot(s)
	}
}

func stopWhileSlow(w *timeWorld) {
	w.setWalls(-slowBy)
	w.restartAfter(outage)
}

func stopUntilTheLeadIsGone(w *timeWorld) {
	w.setWalls(-slowBy)
	w.restartAfter(2 * slowBy)
}

// requireHold requires that no clock gains on was, and that all come to wait for a word.
func (w *timeWorld) requireHold(t *testing.T, was time.Duration) {
	t.Helper()
	w.runFor(20*time.Second, func(s *timeServer) {
		if gain := w.lead(s) - was; gain > Tolerance && (s.Set || s.lowerBound > 0) { // a newcomer shows its wall clock at first
			t.Fatalf("at server %d objects go early by %v", s.id, gain)
		}
	})
	for _, s := range w.servers {
		if s.Status() != WallsStepped || !s.IsLowerBound(w.timer(s)) {
			t.Fatalf("server %d has status %d; it dates updates: %t", s.id, s.Status(), s.IsLowerBound(w.timer(s)))
		}
	}
}

// confirmIfStepped gives the one word that an operator is asked for, if there is one.
func (w *timeWorld) confirmIfStepped(t *testing.T) {
	t.Helper()
	if i := slices.IndexFunc(w.servers, func(s *timeServer) bool { return s.Status() == WallsStepped }); i >= 0 {
		succeed(t, w.servers[i].Confirm(fleetTime+w.now, w.timer(w.servers[i])))
		w.runFor(30*time.Second, noCheck)
	}
}

// requireWordEndsHold also requires that the next outage needs no word.
func (w *timeWorld) requireWordEndsHold(t *testing.T) {
	t.Helper()
	s := w.servers[w.IntN(len(w.servers))]
	succeed(t, s.Confirm(fleetTime+w.now, w.timer(s)))
	w.requireConfirmed(t, 15*time.Second)
	w.restartAfter(outage / 2)
	w.requireConfirmed(t, 15*time.Second)
}

// outages are the ways to leave one out.
func outages(t *testing.T) map[string]func(*timeWorld) {
	return map[string]func(*timeWorld){
		"a stop":                     stopWhileSlow,
		"two stops":                  func(w *timeWorld) { stopWhileSlow(w); w.runFor(15*time.Second, noCheck); w.restartAfter(outage) },
		"a stop that ends the lead":  stopUntilTheLeadIsGone,
		"a stop that makes the lead": func(w *timeWorld) { w.stepWalls(-slowBy); w.restartAfter(outage) },
		"quick restarts": func(w *timeWorld) {
			w.setWalls(-slowBy)
			for w.lead(w.servers[0]) > -outage {
				w.restartAfter(time.Second)
				w.runUntil(t, "the time", func() bool { return !slices.ContainsFunc(w.servers, func(s *timeServer) bool { return !s.Confirmed }) })
				w.runFor(time.Second, noCheck)
			}
		},
		"a stop, and timers that drift": func(w *timeWorld) {
			stopWhileSlow(w)
			w.runFor(10*time.Second, noCheck)
			for range 100 {
				for _, s := range w.servers {
					s.zero, s.wrong = s.zero+50*time.Millisecond, s.wrong-50*time.Millisecond
				}
				w.step(noCheck)
			}
		},
		"a suspension": func(w *timeWorld) { w.setWalls(-slowBy); w.suspendFor(outage) },
	}
}

func TestSlowClocksThatAreSetRightAfterAnOutageEndNoLifeEarly(t *testing.T) {
	inTurn := func(setRight func(*timeWorld, *timeServer)) func(*timeWorld) {
		return func(w *timeWorld) {
			for _, s := range w.servers {
				w.runFor(5*time.Second, noCheck)
				setRight(w, s)
			}
		}
	}
	corrections := map[string]func(*timeWorld){
		"together":     func(w *timeWorld) { w.stepWalls(0) },
		"in turn":      inTurn(func(_ *timeWorld, s *timeServer) { s.wrong = 0 }),
		"by restarts":  inTurn(func(w *timeWorld, s *timeServer) { s.wrong = 0; w.boot(s) }),
		"by newcomers": inTurn(func(w *timeWorld, s *timeServer) { w.replace(s, 0) }),
	}
	for first, leaveOut := range outages(t) {
		for then, setRight := range corrections {
			t.Run(fmt.Sprint(first, ", ", then), func(t *testing.T) {
				for seed := range uint64(4) {
					w := worldBehind(t, seed, 3+3*int(seed%2), leaveOut)
					was := w.lead(w.servers[0])
					setRight(w)
					w.requireHold(t, was)
					if seed >= 2 {
						w.restartAfter(0)
						w.requireHold(t, was)
					}
					w.requireWordEndsHold(t)
				}
			})
		}
	}
}

// If the lead was real, and the step is a suspension, objects are overdue by the old time.
func TestASuspensionThatLooksLikeACorrectionConfirmsNoOldTime(t *testing.T) {
	corrected, suspended := worldBehind(t, 1, 3, stopWhileSlow), worldBehind(t, 1, 3, stopWhileSlow)
	corrected.stepWalls(0)
	suspended.suspendFor(slowBy)
	var readings [2]Reading
	for i, w := range []*timeWorld{corrected, suspended} {
		w.requireWait(t, w.servers[0])
		readings[i] = w.servers[0].Read(w.timer(w.servers[0]))
	}
	if readings[0] != readings[1] {
		t.Errorf("the servers can tell the two histories apart: %+v", readings)
	}
}

// Nothing bounds how slow the wall clocks were, so a step of any size may hide a correction.
func TestALongSuspensionNeedsAWordToo(t *testing.T) {
	w := worldBehind(t, 1, 3, stopUntilTheLeadIsGone)
	was := w.lead(w.servers[0])
	w.suspendFor(time.Hour)
	w.requireHold(t, was)
	w.stepWalls(0)
	w.requireWordEndsHold(t)
}

func TestSlowClocksThatAreSetRightInASuspensionEndNoLifeEarly(t *testing.T) {
	for _, suspension := range []time.Duration{outage, 5 * outage} {
		w := worldBehind(t, 1, 3, stopWhileSlow)
		was := w.lead(w.servers[0])
		w.stepWalls(0)
		w.suspendFor(suspension)
		w.requireHold(t, was)
		w.requireWordEndsHold(t)
	}
}

// A quorum is enough for a cold start, so the last server may be down, or still be slow.
func TestSlowClocksThatAreSetRightInASecondOutageEndNoLifeEarly(t *testing.T) {
	others := map[string]func(*timeWorld, *timeServer){
		"all start":         func(*timeWorld, *timeServer) {},
		"one stays down":    (*timeWorld).stop,
		"one is still slow": func(w *timeWorld, s *timeServer) { s.wrong = -slowBy; w.boot(s) },
	}
	for first, leaveOut := range outages(t) {
		for then, strike := range others {
			t.Run(fmt.Sprint(first, ", ", then), func(t *testing.T) {
				for seed := range uint64(6) {
					w := worldBehind(t, seed, 3+3*int(seed%2), leaveOut)
					was, last := w.lead(w.servers[0]), w.servers[seed%3]
					w.stepWalls(0)
					w.restartAfter(time.Duration(seed/3) * outage)
					strike(w, last)
					w.runFor(20*time.Second, func(s *timeServer) {
						if gain := w.lead(s) - was; gain > Tolerance {
							t.Fatalf("seed %d: at server %d objects go early by %v", seed, s.id, gain)
						}
					})
					last.wrong = 0
					w.boot(last)
					w.requireHold(t, was)
					w.requireWordEndsHold(t)
				}
			})
		}
	}
}

// Two are frozen, and the third restarts meanwhile. Their timers bear the time out.
func TestAFreezeNeedsNoWord(t *testing.T) {
	for seed := range uint64(12) {
		w := worldBehind(t, seed, 3, stopUntilTheLeadIsGone)
		w.now += outage
		w.boot(w.servers[seed%3])
		w.runFor(10*time.Second, noCheck)
		w.requireNoGain(t, -slowBy)
	}
}

func TestOneSuspendedServerNeedsNoWord(t *testing.T) {
	w := worldBehind(t, 1, 3, stopUntilTheLeadIsGone)
	s := w.servers[0]
	s.wakeAt = w.now + outage
	w.runFor(outage-time.Second, noCheck)
	s.zero += outage
	w.requireNoGain(t, -slowBy)
}

func TestSettingTheClocksBackEndsTheWaitAfterAStep(t *testing.T) {
	w := worldBehind(t, 1, 3, stopWhileSlow)
	was := w.lead(w.servers[0])
	w.stepWalls(0)
	w.requireHold(t, was)
	w.stepWalls(-slowBy)
	w.requireNoGain(t, was)
}

// The reason tells the operator to let locks run out before the word.
func TestALoneServerRemembersWhyItWaits(t *testing.T) {
	w := worldBehind(t, 1, 3, stopWhileSlow)
	w.stepWalls(0)
	w.requireHold(t, -outage)
	for _, s := range w.servers {
		w.stop(s)
	}
	w.boot(w.servers[0])
	if w.runFor(10*time.Second, noCheck); w.servers[0].Status() != WallsStepped {
		t.Errorf("after a restart the status is %d", w.servers[0].Status())
	}
}

func TestAWordEndsTheWaitAfterAStepThoughAMemberIsDown(t *testing.T) {
	w := worldBehind(t, 1, 3, stopWhileSlow)
	w.stepWalls(0)
	w.requireHold(t, -outage)
	w.stop(w.servers[0])
	w.runFor(10*time.Second, noCheck)
	succeed(t, w.servers[1].Confirm(fleetTime+w.now, w.timer(w.servers[1])))
	w.requireConfirmed(t, 15*time.Second)
	w.boot(w.servers[0])
	w.requireConfirmed(t, 5*time.Second)
}
