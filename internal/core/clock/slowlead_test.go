package clock

import (
	"testing"
	"time"
)

// replace gives a server's seats to a machine with an empty disk, and this error in its wall clock.
func (w *timeWorld) replace(s *timeServer, wrong time.Duration) {
	s.saved, s.rest, s.wrong = 0, Saved{}, wrong
	w.boot(s)
}

// The cluster has a lead of an hour, and most of its wall clocks are slow as well. They are set right in a short outage.
func TestSlowClocksGainNothingHoweverTheyCameByALead(t *testing.T) {
	for _, slow := range []time.Duration{-20 * time.Second, -10 * time.Minute} {
		t.Run(slow.String(), func(t *testing.T) { slowClocksGainNothing(t, slow) })
	}
}

func slowClocksGainNothing(t *testing.T, slow time.Duration) {
	slowDown := func(w *timeWorld) {
		for _, s := range w.servers {
			s.wrong = slow
			w.runFor(5*time.Second, noCheck)
		}
	}
	for name, history := range map[string]func(*timeWorld){
		"they joined together, beside a right clock": func(w *timeWorld) {
			w.replace(w.servers[0], slow)
			w.replace(w.servers[1], slow)
			for _, pair := range [][2]int{{0, 2}, {1, 2}, {0, 1}, {1, 0}} { // each hears both others before it saves anything
				s, peer := w.servers[pair[0]], w.servers[pair[1]]
				s.Observe(peer.id, peer.Read(w.timer(peer)), w.timer(s), 0, 0)
			}
		},
		"they joined when every clock was slow": func(w *timeWorld) {
			slowDown(w)
			for _, s := range w.servers {
				w.replace(s, slow)
				w.runFor(5*time.Second, noCheck)
			}
		},
		"their disks don't give the lead's size": func(w *timeWorld) {
			slowDown(w)
			for _, s := range w.servers {
				s.rest = Saved{Led: true}
			}
			w.coldStart(w.servers...)
		},
		"a long outage has been left out since": func(w *timeWorld) {
			slowDown(w)
			w.stopAll()
			w.now += 20 * time.Minute
			w.coldStart(w.servers...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *clockSeeds {
				w := worldWithALead(seed)
				history(w)
				w.runFor(10*time.Second, noCheck)
				was := w.lead(w.servers[0])
				w.requireNoGain(t, was)
				w.stopAll()
				w.runFor(time.Minute, noCheck)
				for _, s := range w.servers {
					s.wrong = 0
					w.boot(s)
					w.runFor(10*time.Second, w.noGain(t, was))
				}
				w.requireNoGain(t, was)
			}
		})
	}
}

// A lead that came in one step may still be partly the clocks' error, and the step in the outage may undo only a part of it.
func TestAStepThatUndoesPartOfALeadIsNoOutage(t *testing.T) {
	for name, walls := range map[string]struct{ first, then, afterOutage time.Duration }{
		"fast, then slow, then right": {time.Hour, -time.Hour, 0},
		"slow, then nearly right":     {0, -time.Hour, -5 * time.Minute},
		"slow, then a little less":    {0, -time.Hour, -time.Hour + 30*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTimeWorld(1, 3)
			for _, wrong := range []time.Duration{walls.first, walls.then} {
				for _, s := range w.servers {
					s.wrong = wrong
				}
				w.runFor(15*time.Second, noCheck)
			}
			w.requireNoGain(t, walls.first)
			w.stopAll()
			w.runFor(time.Minute, noCheck)
			for _, s := range w.servers {
				s.wrong = walls.afterOutage
				w.boot(s)
				w.runFor(10*time.Second, w.noGain(t, walls.first))
			}
			w.requireNoGain(t, walls.first)
		})
	}
}

// Newcomers wait too, though they never saw the lead come.
func TestNewcomersInheritALeadsWait(t *testing.T) {
	for seed := range *clockSeeds {
		w := worldWithALead(seed)
		was := w.lead(w.servers[0])
		for i, s := range w.servers {
			w.replace(s, []time.Duration{0, 0, -10 * time.Minute}[i])
			w.runFor(5*time.Second, noCheck)
		}
		w.coldStart(w.servers[:2]...)
		w.confirmAfterAWait(t, w.servers[0])
		w.requireNoGain(t, was)
	}
}

// A lead makes no cold start wait once it is gone.
func TestALeadThatIsGoneIsForgotten(t *testing.T) {
	w := worldWithALead(1)
	for _, wrong := range []time.Duration{-10 * time.Minute, 2 * time.Hour} {
		for _, s := range w.servers {
			s.wrong = wrong
		}
		w.runFor(15*time.Second, noCheck)
	}
	succeed(t, w.servers[0].Confirm(fleetTime+w.now+2*time.Hour, w.timer(w.servers[0]))) // the lead came in an outage of unknown length
	w.requireNoGain(t, 2*time.Hour)
	was := w.lead(w.servers[0])
	w.coldStart(w.servers[:2]...)
	w.requireNoGain(t, was)
}

// Newcomers with fast clocks get two seats of three while the last server that has had the time is in doubt, as after a recovery.
func TestFastNewcomersOutvoteNoServerThatHasHadTheTime(t *testing.T) {
	for name, doubt := range map[string]func(*timeWorld){
		"it was frozen":    func(w *timeWorld) { w.now += 10 * time.Second },
		"it was suspended": func(w *timeWorld) { w.suspendFor(time.Minute) },
		"it has restarted": func(w *timeWorld) { w.restartAfter(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *clockSeeds {
				w := newTimeWorld(seed, 3)
				w.requireConfirmed(t, 5*time.Second)
				doubt(w)
				veteran := w.servers[0]
				veteran.Beat(w.timer(veteran))
				for _, s := range w.servers[1:] {
					w.replace(s, time.Hour)
					s.Observe(veteran.id, veteran.Read(w.timer(veteran)), w.timer(s), 0, 0) // which gave it its seat
				}
				w.runFor(10*time.Second, w.rightIfConfirmed(t))
				if veteran.Status() != WallsDisagree {
					t.Errorf("the status is %d", veteran.Status())
				}
				w.runFor(time.Minute, w.rightIfConfirmed(t)) // in which they save what they have heard
				w.boot(w.servers[1])
				w.runFor(10*time.Second, w.rightIfConfirmed(t))
				if w.stepWalls(0); name == "it was suspended" {
					w.confirmHold(t)
				}
				w.requireConfirmed(t, 10*time.Second)
			}
		})
	}
}

// The server that has had the time is sure of it, and so bears out any earlier wall clock.
func TestNewcomersBesideAFrozenServerTurnNoLeadBack(t *testing.T) {
	w := worldWithALead(1)
	veteran := w.servers[0]
	w.now += 10 * time.Second
	veteran.Beat(w.timer(veteran))
	for _, s := range w.servers[1:] {
		w.replace(s, 0)
		s.Observe(veteran.id, veteran.Read(w.timer(veteran)), w.timer(s), 0, 0)
	}
	w.runFor(10*time.Second, noCheck)
	if w.requireNoGain(t, time.Hour); w.lead(veteran) < time.Hour-time.Minute {
		t.Errorf("of a lead of an hour, %v is left", w.lead(veteran))
	}
}
