// Package sim runs the production protocol (package node and all below it) on a
// seeded network, clock and disk, and checks the promises.
//
// A seed decides everything: the shape of the cluster, which faults it meets and
// how often (mix.go), and every delay. A run has four phases (phases.go):
//
//  1. Bootstrap, with rival inits (bootstrap.go).
//  2. The storm: clients work while faults overlap (faults.go, stale.go, olddisks.go, falselosses.go, wallclocks.go, spaces.go).
//  3. Only a majority of each configuration is healed. Every operation and
//     every handover must finish.
//  4. Everything is healed. The copies must converge, and the servers go quiet.
//
// Seeds from FirstDisasterSeed have several storms, between which majorities are lost (disasters.go).
//
// The oracle sees every disk and message, and fails the run at the first step
// that could lead to a broken promise (oracle.go). What the clients saw is also
// checked on its own, by package history.
package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"
)

// Outcome is how one seed went.
type Outcome struct {
	Seed   uint64
	Err    error
	Events int
	Ops    int
	Marks  Marks
}

// Run simulates one seed, and describes each step to trace unless that is nil.
func Run(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	if w.mix = drawMix(w.dice); hasBank(seed) {
		w.drawBank()
	} else if hasSpaces(seed) {
		w.drawSpaces()
	}
	if hasDisasters(seed) {
		w.drawDisasters()
	} else if hasHomes(seed) {
		w.drawHomes()
	}
	w.logf(nil, "seed %d: %+v", seed, w.mix)
	err := w.try(func() {
		if w.createCounters(); hasClusterClock(seed) {
			w.drawWallClocks()
		}
		if w.bootstrap(); hasClusterClock(seed) {
			w.settleClocks()
		}
		if w.disastrous {
			w.weatherDisasters()
		} else if w.weather(); hasFalseLosses(seed) {
			w.feignLateLosses()
		}
		w.healMajorities()
		w.healAll()
		w.spoilFarCopy()
		w.checkHistory()
		w.checkCounters()
	})
	return Outcome{Seed: seed, Err: err, Events: w.events, Ops: len(w.history), Marks: w.marks}
}

// weather is a storm, with the faults that only some seeds have.
func (w *world) weather() {
	if w.grain = 1; hasClusterClock(w.seed) {
		w.startClockFaults()
	}
	if hasSlowPlans(w.seed) {
		w.planTakes = oneOf(w.dice, ms, 40*ms, 300*ms)
	}
	if hasOldDisks(w.seed) {
		w.repeat(time.Second, w.rewindLater)
	}
	if hasFalseLosses(w.seed) && !w.disastrous {
		w.beginFalseLosses()
	}
	if hasWorseDisasters(w.seed) {
		w.takeSnapshots()
	}
	w.storm()
}

// violation unwinds a run from the step that broke a promise.
type violation struct{ error }

func (w *world) failf(format string, args ...any) {
	panic(violation{fmt.Errorf(format, args...)})
}

func (w *world) try(f func()) (err error) {
	defer func() {
		switch r := recover().(type) {
		case nil:
			return
		case violation:
			err = fmt.Errorf("at %v: %w", w.now.Round(time.Microsecond), r.error)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", w.now, r, debug.Stack())
		}
		w.logf(nil, "FAILED %v", err)
		w.logState()
	}()
	f()
	return nil
}
