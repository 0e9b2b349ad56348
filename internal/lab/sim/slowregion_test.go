package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

var (
	// A starved server with a backlog has turns of any length, in which it sends nothing.
	swamped = illness{name: "starved CPU with a backlog", begin: func(w *ward, m *machine, lasts func() bool) {
		var turn func()
		turn = func() {
			if lasts() {
				took := oneOf(w.dice, 95*ms, 95*ms, 195*ms, 295*ms, 1495*ms)
				m.proc.pause(took)
				w.after(took+5*ms, turn)
			}
		}
		turn()
	}}
	slowerLink = illness{name: "very slow link", begin: func(w *ward, m *machine, _ func() bool) { w.delay[m.id] = 300 * ms }}
	stuckDisk  = illness{name: "very slow disk", begin: func(_ *ward, m *machine, _ func() bool) { m.slowSync = 1500 * ms }}
)

func (w *ward) infectRegions(with illness, regions ...string) {
	for _, region := range regions {
		for _, m := range w.in(region) {
			w.infect(m, with)
		}
	}
}

func (w *ward) lagging(region string) int {
	return len(slices.DeleteFunc(w.in(region), func(m *machine) bool { return !m.proc.node.Status().Sickness().Lagging }))
}

func TestSickRegionWhoseServersFallSilentInTurnKeepsItsSeats(t *testing.T) {
	for _, servers := range []int{6, 12} {
		playWard(t, withWard(servers, 3), func(w *ward) {
			w.infectRegions(swamped, "b")
			w.requireNoMoves(time.Minute)
			for _, m := range w.in("b") {
				w.cure(m)
			}
			w.requireNoMoves(20 * time.Second)
			w.requireNoFailedCall()
		})
	}
}

func TestSickRegionKeepsTheSeatsOfAServerThatGossipGivesUp(t *testing.T) {
	playWard(t, withWard(9, 3), func(w *ward) {
		w.infectRegions(starved, "b")
		w.runFor(5 * time.Second)
		p, neighbour := w.in("b")[0].proc, w.in("b")[1]
		p.liedUntil = w.now + 20*time.Second
		p.tell(slices.DeleteFunc(slices.Clone(p.members), func(m node.Member) bool { return m.ID == neighbour.id }))
		w.requireNoMoves(30 * time.Second)
	})
}

// Only a death among starved neighbours, while other regions are not starved, is waited for.
func TestSickRegionsStillReplaceTheirDead(t *testing.T) {
	for _, c := range []struct {
		ill     illness
		regions []string
		dead    int
		within  time.Duration
	}{
		{starved, nil, 2, 2 * time.Second},
		{starved, []string{"c"}, 1, 3 * time.Second},
		{starved, []string{"a", "b", "c"}, 1, 5 * time.Second},
		{slowLink, []string{"b"}, 1, 4 * time.Second},
		{starved, []string{"b"}, 1, 14 * time.Second},
	} {
		t.Run(fmt.Sprint(c.ill.name, " in ", c.regions), func(t *testing.T) {
			playWard(t, withWard(12, 3), func(w *ward) {
				w.infectRegions(c.ill, c.regions...)
				w.runFor(10 * time.Second)
				dead := w.in("b")[:c.dead]
				for _, m := range dead {
					w.cure(m)
					w.drops[m.id] = func(*packet) bool { return true } // gossip goes on listing it, so only the detector can act
				}
				w.awaitDone(c.within, "the stand-ins", func() bool {
					return !slices.ContainsFunc(dead, func(m *machine) bool { return w.seatCounts()[m.id] > 0 })
				})
			})
		})
	}
}

func TestSickRegionLagsUntilItIsWell(t *testing.T) {
	for _, ill := range []illness{slowerLink, swamped, stuckDisk} {
		t.Run(ill.name, func(t *testing.T) {
			playWard(t, withWard(9, 3), func(w *ward) {
				for _, least := range []time.Duration{5 * time.Second, 25 * time.Second} {
					w.infectRegions(ill, "b")
					w.awaitDone(10*time.Second, "the verdicts", func() bool { return w.lagging("b") == 3 })
					w.watch(30*time.Second, func() {
						w.require(w.lagging("b") == 3 && w.lagging("a")+w.lagging("c") == 0, "the wrong servers lag")
					})
					for _, m := range w.in("b") {
						w.cure(m)
					}
					w.watch(least, func() { w.require(w.lagging("b") == 3, "a verdict is lifted early") })
					w.awaitDone(25*time.Second, "the end of the verdicts", func() bool { return w.lagging("b") == 0 })
				}
			})
		})
	}
}

func TestSickClusterDoesNotLag(t *testing.T) {
	for _, ill := range []illness{slowerLink, swamped, stuckDisk} {
		t.Run(ill.name, func(t *testing.T) {
			playWard(t, withWard(9, 3), func(w *ward) {
				w.infectRegions(ill, "a", "b", "c")
				w.watch(30*time.Second, func() {
					w.require(max(w.lagging("a"), w.lagging("b"), w.lagging("c")) < 2, "most of a region lags")
				})
			})
		})
	}
}

// Here the observers are as starved as the accused.
func TestSickHomeKeepsItsSeats(t *testing.T) {
	m := withWard(12, 3)
	m.Spaces = []space.Space{{Name: "homed", Home: "b", Survive: space.Zone, Shards: 8}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		s.runFor(30 * time.Second)
		w := newWard(s)
		w.infectRegions(swamped, "b")
		w.requireNoMoves(time.Minute)
	})
}

func TestSickRegionIsFoundInAClusterThatHasJustStarted(t *testing.T) {
	for wait := time.Duration(0); wait < 2*timing.IdleProbeRound; wait += 250 * ms {
		slowRegionSoonAfterInit(t, wait)
	}
}

func slowRegionSoonAfterInit(t *testing.T, beforeInit time.Duration) {
	w := newWorld(1, nil)
	w.mix = withWard(6, 3)
	err := w.try(func() {
		w.startFounders()
		w.runFor(beforeInit)
		w.createObjects()
		w.gossip()
		w.initUntilStarted()
		w.runFor(600 * ms)
		slow := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.region != "a" })
		for _, from := range slow {
			for _, to := range w.machines {
				from.route(to.id).calm = 300 * ms
			}
		}
		w.runFor(20 * time.Second)
		for _, m := range slow {
			if !m.proc.node.Status().Sickness().Lagging {
				w.failf("%v takes its slow links for long ones", m)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
