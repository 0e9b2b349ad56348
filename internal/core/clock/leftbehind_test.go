package clock

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// resumeBehindACut gives the first two servers an operator's word, while the third runs on. It returns their lead.
func (w *timeWorld) resumeBehindACut(t *testing.T, wrong ...time.Duration) time.Duration {
	t.Helper()
	w.cut = 2
	w.outlive()
	for i, s := range w.servers[:2] {
		s.wrong = wrong[i]
		w.boot(s)
	}
	w.requireWait(t, w.servers[0])
	succeed(t, w.confirm(w.servers[0]))
	w.runFor(15*time.Second, noCheck)
	return w.lead(w.servers[0])
}

func (w *timeWorld) confirm(s *timeServer) error { return s.Confirm(fleetTime+w.now, w.timer(s)) }

// confirmWithout requires that the word is refused until it says that these servers are stopped.
func (w *timeWorld) confirmWithout(t *testing.T, s *timeServer, stopped ...quorum.ServerID) {
	t.Helper()
	err := w.confirm(s)
	if missing, _ := errors.AsType[MissingError](err); !slices.Equal(missing.Servers, stopped) || s.Set {
		t.Fatalf("while servers %v may be running, the word gives %v", stopped, err)
	}
	succeed(t, s.Confirm(fleetTime+w.now, w.timer(s), stopped...))
}

// setWalls gives every wall clock this error, and time for the servers to save what follows.
func (w *timeWorld) setWalls(wrong time.Duration) {
	for _, s := range w.servers {
		s.wrong = wrong
	}
	w.runFor(15*time.Second, noCheck)
}

// After the word the first server dies, and the second loses its time as the cut heals. Its votes give the third a majority.
func TestAServerThatRanOnJudgesNothingBesideOneThatWaits(t *testing.T) {
	restart := func(w *timeWorld, s *timeServer) { s.wrong = 0; w.boot(s) }
	for name, scene := range map[string]struct {
		lead, walls time.Duration // the second is the error of the last two wall clocks at the word
		lose        func(*timeWorld, *timeServer)
	}{
		"it restarts":                   {time.Hour, 0, restart},
		"the outage outlasted the lead": {30 * time.Second, 0, restart},
		"its fast clock is set right":   {time.Hour, time.Hour, restart},
		"it is frozen":                  {time.Hour, 0, func(w *timeWorld, s *timeServer) { s.wakeAt = w.now + 5*time.Second; w.runFor(5*time.Second, noCheck) }},
		"its slow clock is set right": {time.Hour, 0, func(w *timeWorld, s *timeServer) {
			s.rest.Lead += 10 * time.Minute
			w.boot(s)
		}},
		"its clock is set forward by just the outage": {time.Hour, 0, func(w *timeWorld, s *timeServer) {
			s.rest.Lead += w.lead(w.servers[2]) - w.lead(s)
			w.boot(s)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *clockSeeds {
				w := newTimeWorld(seed, 3)
				second, third := w.servers[1], w.servers[2]
				w.setWalls(scene.lead)
				w.setWalls(scene.walls)
				was := w.resumeBehindACut(t, 0, scene.walls)
				w.stop(w.servers[0])
				scene.lose(w, second)
				w.cut = -1
				w.hearAndSave(third, second) // the handshake
				w.runFor(10*time.Second, w.noGain(t, was))
				if w.confirm(third) == nil {
					t.Fatal("the time that was left behind took an operator's word")
				}
				third.wrong = 0
				w.runFor(10*time.Second, w.noGain(t, was))
				succeed(t, w.confirm(second))
				w.runFor(10*time.Second, w.noGain(t, was))
				w.requireNoGain(t, was)
			}
		})
	}
}

// The third server hears of the dispute, loses its links again, and is given the word too.
func TestAWordForALeadOverridesNoDenial(t *testing.T) {
	w := worldWithALead(1)
	second, third := w.servers[1], w.servers[2]
	w.resumeBehindACut(t, 0, 5*time.Second) // if the wall clocks agreed, the third would step back
	w.hearAndSave(third, second)
	third.Forget(second.id)
	succeed(t, w.confirm(third))
	w.stop(w.servers[0])
	w.boot(second)
	w.cut = -1
	w.requireWait(t, second)
}

// One peer has just been given the word, and the other's timer has drifted by a minute.
func TestAWordCountsOnlyForItsOwnTime(t *testing.T) {
	w := newTimeWorld(1, 3)
	vouched, slow, drifted := w.servers[0], w.servers[1], w.servers[2]
	w.requireConfirmed(t, 5*time.Second)
	drifted.Offset += time.Minute
	w.boot(vouched)
	succeed(t, w.confirm(vouched))
	slow.wrong = -time.Hour
	w.boot(slow)
	w.hearAndSave(slow, drifted)
	w.hearAndSave(slow, vouched)
	w.rightIfConfirmed(t)(slow)
}

func TestWithALeadServersThatAreNamedAsStoppedMakeNoQuorum(t *testing.T) {
	w := worldWithALead(1)
	lone := w.servers[0]
	w.coldStart(lone)
	if err := lone.Confirm(fleetTime+w.now, w.timer(lone), 2, 3); !errors.Is(err, ErrLeads) {
		t.Errorf("the word gives %v", err)
	}
}

// The command times out while a disk is slow, and the operator repeats it.
func TestNoWordThatLeavesAnOutageOutCountsBeforeItIsSaved(t *testing.T) {
	for _, beforeOutage := range []time.Duration{0, time.Hour} {
		w := newTimeWorld(1, 3)
		first, slow := w.servers[0], w.servers[1]
		w.setWalls(time.Hour)
		w.setWalls(beforeOutage)
		first.wrong, slow.wrong, slow.syncsIn = 0, 0, math.MaxInt
		w.coldStart(first, slow)
		for range 2 {
			succeed(t, w.confirm(first))
			w.requireWait(t, first)
		}
	}
}

// Two servers of six serve their shard for a minute after the others have stopped. The others resume without them, and then all start.
func TestATimeThatAWordLeftOutIsNotElectedLater(t *testing.T) {
	for seed := range *clockSeeds {
		for _, counted := range []bool{true, false} {
			w := sixWithALead(seed)
			rest := w.servers[:4]
			for _, s := range rest {
				w.stop(s)
			}
			w.runFor(time.Minute, noCheck)
			w.coldStart(rest...)
			w.confirmWithout(t, rest[0], 5, 6)
			was := w.lead(rest[0])
			w.runFor(10*time.Second, noCheck)
			if !counted { // as on the disks of a release that saved no number of words
				for _, s := range w.servers {
					w.stop(s)
					s.rest.Words = 0
				}
			}
			w.coldStart(w.servers...)
			w.requireNoGain(t, was)
		}
	}
}

// Two servers of six run on with their shard, and the word says that they are stopped. They then meet one that has had the earlier time.
func TestServersThatWereFalselyNamedAsStoppedJudgeNothing(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := sixWithALead(1)
		rest, pair := w.servers[:4], w.servers[4:]
		for _, s := range rest {
			w.stop(s)
		}
		w.runFor(time.Minute, noCheck)
		w.apart = quorum.Set{5, 6}
		for _, s := range rest {
			w.boot(s)
		}
		w.runFor(10*time.Second, noCheck)
		w.confirmWithout(t, rest[0], 5, 6)
		w.runFor(15*time.Second, noCheck)
		was := w.lead(rest[0])
		if restarts {
			w.boot(rest[0])
		}
		if w.hearAndSave(pair[0], rest[0]); pair[0].Confirmed {
			t.Errorf("restarts %t: the time that was left behind is confirmed beside a server that has dated by another", restarts)
		}
		w.apart = nil
		w.runFor(10*time.Second, noCheck)
		w.requireNoGain(t, was)
	}
}

// Of five members two are dead, and two run on. The last is suspended and has its slow clock set right, so it can't account for their time.
func TestServersThatRanOnGiveWayToAWord(t *testing.T) {
	for seed := range *clockSeeds {
		w := sixWithALead(seed)
		was := w.lead(w.servers[0])
		w.moveTo(1, w.servers[:5]...)
		for _, s := range w.servers[3:] {
			w.stop(s)
		}
		w.servers[0].wrong = -20 * time.Second
		w.runFor(20*time.Second, noCheck)
		w.servers[0].wakeAt = w.now + 5*time.Second
		w.runFor(4*time.Second, noCheck)
		w.servers[0].wrong, w.servers[0].zero = 0, w.servers[0].zero+5*time.Second
		w.runFor(10*time.Second, noCheck)
		succeed(t, w.confirm(w.servers[0]))
		w.runFor(10*time.Second, noCheck)
		w.requireNoGain(t, was)
	}
}

// Two servers of three have seen that their wall clocks are ahead of the cluster clock. Then all restart.
func TestClocksThatWereKnownToBeFastAreNoQuorum(t *testing.T) {
	for _, fast := range []time.Duration{3500 * time.Millisecond, time.Hour} {
		for seed := range *clockSeeds {
			w := newTimeWorld(seed, 3)
			for _, s := range w.servers[:2] {
				w.requireConfirmed(t, 10*time.Second)
				s.wrong = fast
			}
			w.requireConfirmed(t, 10*time.Second)
			w.coldStart(w.servers[:2+seed%2]...)
			w.runFor(10*time.Second, w.rightIfConfirmed(t))

			w.servers[1].wrong = 0 // one that has been set right counts again, though a member is missing
			w.coldStart(w.servers[1:]...)
			w.requireConfirmed(t, time.Second)
		}
	}
}

// Each suspension is shorter than Tolerance, and two are longer.
func TestShortSuspensionsDoNotAddUp(t *testing.T) {
	for suspended := 1; suspended <= 2; suspended++ {
		w := newTimeWorld(1, 3)
		w.requireConfirmed(t, 5*time.Second)
		w.stop(w.servers[2])
		for _, servers := range [][]*timeServer{w.servers[:2], w.servers[:suspended]} {
			w.now += 700 * time.Millisecond
			for _, s := range servers {
				s.zero += 700 * time.Millisecond
			}
			w.runFor(5*time.Second, w.rightIfConfirmed(t))
		}
		w.boot(w.servers[2])
		w.runFor(10*time.Second, w.rightIfConfirmed(t))
		w.confirmIfStepped(t)
		w.requireConfirmed(t, time.Second)
	}
}

// Servers stop, start, freeze and are cut off, and an operator gives the word to any server at any moment.
// A confirmed clock can date and judge objects as soon as it hears the majority of any shard, whatever their clocks say.
func TestWordsAtAnyMomentGainNothing(t *testing.T) {
	for _, size := range []int{3, 6} {
		for seed := range 3 * *clockSeeds {
			w, least := newTimeWorld(seed, size), []time.Duration{time.Hour, 30 * time.Second}[seed%2]
			w.setWalls(least)
			w.setWalls(0)
			for _, s := range w.servers {
				s.syncsIn = 1 + w.IntN(4)
			}
			for range 600 {
				if w.IntN(15) == 0 {
					w.strikeWithRightClocks()
				}
				w.step(noCheck)
				for _, s := range w.servers {
					if !w.runs(s) {
						continue
					}
					if w.refreshLinks(s); w.IntN(20) == 0 {
						_ = w.confirm(s) // most are refused
					}
					if s.Confirmed && s.voters.anyMajority(s.walls(), heard) {
						if least = min(least, w.lead(s)); w.lead(s) > least+Tolerance {
							t.Fatalf("%d servers, seed %d: at %v, server %d has gained %v", size, seed, w.now, s.id, w.lead(s)-least)
						}
					}
				}
			}
		}
	}
}

// refreshLinks drops the readings of peers that are out of reach, and renews the rest.
func (w *timeWorld) refreshLinks(s *timeServer) {
	for _, peer := range w.servers {
		if _, linked := s.peers[peer.id]; linked && w.reaches(s, peer) {
			s.Observe(peer.id, peer.Read(w.timer(peer)), w.timer(s), 0, 0)
		} else {
			s.Forget(peer.id)
		}
	}
}
