// Package turns runs the engine that ships (package engine) from a seed.
//
// Package sim gives a node envelopes and requests, and its oracle reads every disk and message. These seeds see only what a server's
// loop does: frames as bytes, clients' calls, commits and the time. So they cover the codec, the translation of calls and answers,
// loads, the work that is left to other cores, and the end of a turn. What clients saw is checked by package history.
//
// A run founds a cluster, and has clients work through crashes, pauses, cuts and replacements. It then heals everything, and reads every object back.
package turns

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sort"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

const (
	ms = time.Millisecond
	// maxEvents is far beyond any honest run.
	maxEvents = 3_000_000
	// patience bounds each wait for a healthy cluster.
	patience = 2 * time.Minute
)

// Outcome is how one seed went.
type Outcome struct {
	Err    error
	Events int
	Marks  map[string]int // how often each situation was reached
}

// world is one run. Nothing in it may depend on the order of a map.
type world struct {
	*rand.Rand
	mix
	trace io.Writer
	marks map[string]int

	now    time.Duration
	queue  []event // latest first
	events int

	machines []*machine // by id, from 1
	stormy   bool
	clients
	ledger
}

type event struct {
	at time.Duration
	f  func()
}

// mix is the shape of one seed. Each seed turns some things off, and the rest far up.
type mix struct {
	Replicas, Servers, Shards, Objects, Clients int
	Latency, Sync, Think, TurnGap, FaultGap     time.Duration
	Loss, Straggle, Uncached, Helped, Apart     int  // in a thousand
	Space, Transactions                         bool // there is a second space, and it has them
	ReadWeight                                  int
}

// Run simulates one seed, and describes it to trace unless that is nil.
func Run(seed uint64, trace io.Writer) (o Outcome) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, quorum.Mix(seed))), trace: trace, marks: map[string]int{}, now: time.Second}
	w.mix = mix{
		Replicas: oneOf(w, 3, 3, 5), Shards: oneOf(w, 1, 2, 4), Objects: oneOf(w, 1, 3, 12, 40), Clients: oneOf(w, 3, 8, 16),
		Latency: oneOf(w, 2*ms, 20*ms, 60*ms), Sync: oneOf(w, ms/10, 3*ms, 80*ms), Think: oneOf(w, 20*ms, 200*ms, 2000*ms),
		TurnGap: oneOf(w, 0, ms/2, 10*ms), FaultGap: oneOf(w, 300*ms, 1000*ms, 4000*ms),
		Loss: oneOf(w, 0, 0, 20, 100), Straggle: oneOf(w, 0, 50, 300), Uncached: oneOf(w, 0, 300), Helped: oneOf(w, 0, 500), Apart: oneOf(w, 0, 800),
		ReadWeight: oneOf(w, 3, 10, 60),
	}
	w.Servers, w.Space = w.Replicas+w.IntN(4), w.chance(500)
	w.Transactions = w.Space && w.chance(600)
	w.logf("seed %d: %+v", seed, w.mix)
	defer func() {
		switch r := recover().(type) {
		case nil:
		case violation:
			o.Err = fmt.Errorf("at %v: %w", w.now, r.error)
		default:
			o.Err = fmt.Errorf("at %v: panic: %v\n%s", w.now, r, debug.Stack())
		}
		o.Events, o.Marks = w.events, w.marks
	}()
	w.found()
	w.storm(8 * time.Second)
	w.heal()
	w.readBack()
	w.checkHistory()
	return o
}

// violation unwinds a run from the step that broke a promise.
type violation struct{ error }

func (w *world) failf(format string, args ...any) { panic(violation{fmt.Errorf(format, args...)}) }

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) mark(what string) { w.marks[what]++ }

// after keeps the events of one instant in the order in which they came.
func (w *world) after(d time.Duration, f func()) {
	at := w.now + max(d, 0)
	w.queue = slices.Insert(w.queue, sort.Search(len(w.queue), func(i int) bool { return w.queue[i].at <= at }), event{at, f})
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for n := len(w.queue); n > 0 && w.queue[n-1].at <= end; n = len(w.queue) {
		e := w.queue[n-1]
		w.now, w.queue = e.at, w.queue[:n-1]
		if w.events++; w.events > maxEvents {
			w.failf("the servers never stop talking")
		}
		e.f()
	}
	w.now = end
}

func (w *world) await(what string, done func() bool) {
	for end := w.now + patience; !done(); w.runFor(100 * ms) {
		if w.now >= end {
			w.failf("no progress: waited in vain for %s", what)
		}
	}
}

func (w *world) chance(perMille int) bool { return perMille > 0 && w.IntN(1000) < perMille }

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.Int64N(int64(limit) + 1))
}

// spell is a random duration up to limit, spread over six powers of two.
func (w *world) spell(limit time.Duration) time.Duration { return w.upTo(limit >> w.IntN(6)) }

func oneOf[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }
