package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

const (
	ms = time.Millisecond
	// maxEvents is far beyond any honest run, so reaching it means a storm of messages.
	maxEvents = 3_000_000
)

// world is one run. Nothing in it may depend on the order of a map.
type world struct {
	dice
	seed  uint64
	mix   mix
	trace io.Writer
	marks Marks

	now        time.Duration // true time, which no server sees
	epoch      time.Duration // what a right cluster clock read when the run began
	latestTime uint64        // that any server has read from the cluster clock, or stored in a tag
	queue      queue
	events     int

	machines      []*machine // those that still have their disk
	disks         []*disk    // by server id, including the lost
	boots         uint64
	bootstrapped  bool          // some init has reported success
	stormy        bool          // faults are being made
	noOperator    bool          // a scene ends the waits itself
	planTakes     time.Duration // see Compute
	slowSearch    time.Duration // a scene adds this to each search for a server
	informants    quorum.Set    // and has it report these as live
	grain         time.Duration // timers run only at multiples of this, which makes long waits cheap
	shardMessages int           // messages about shards so far
	valuesSent    int
	calmSync      time.Duration      // if a scene sets it, how long every sync takes
	loses         func(*packet) bool // if a scene sets it, the packets that the network loses

	gcAt              time.Duration // when a round of tombstone GC last asked for anything
	tombstonesDropped int

	oracle
	clients
	updaters
	forger
	bank
	falseLosses
	disasters
	wallClocks
	indexers       []*indexer
	replicaChanges replicaChanges
	spaces         spaces
}

func newWorld(seed uint64, trace io.Writer) *world {
	return &world{
		dice: newDice(seed), seed: seed, trace: trace, marks: Marks{}, disks: []*disk{nil}, grain: 1, epoch: 24 * time.Hour,
		clients:  clients{inquired: map[tags.WriteID]bool{}, versions: map[register.Tag]register.Tag{}},
		spaces:   spaces{versions: map[uint64]string{}, rounds: map[uint64]uint64{}, pledged: map[uint64]quorum.Set{}, spaceOf: map[string]string{}},
		updaters: updaters{waitedForValue: map[[2]uint64]bool{}},
		oracle:   oracle{seats: map[seatKey]*seat{}, promises: map[ballotIn]quorum.Set{}, acknowledged: map[string]acknowledgement{}},
	}
}

func (w *world) after(d time.Duration, f func()) { w.queue.push(w.now+d, f) }

// runFor lets d pass.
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

// await runs until missing returns "", and fails with its words if that takes too long.
func (w *world) await(limit time.Duration, missing func() string) {
	for end := w.now + limit; ; w.runFor(max(100*ms, w.grain)) {
		what := missing()
		if what == "" {
			return
		}
		if w.now >= end {
			w.failf("no progress: after %v, %s", limit, what)
		}
	}
}

// awaitDone is await for one thing that is either done or not.
func (w *world) awaitDone(limit time.Duration, what any, done func() bool) {
	w.await(limit, func() string {
		if done() {
			return ""
		}
		return fmt.Sprint(what, " has not finished")
	})
}

// queue is what is going to happen, latest first. It is short, so inserting is as quick as in a heap.
type queue []event

type event struct {
	at time.Duration
	f  func()
}

// push keeps the events of one instant in the order in which they came.
func (q *queue) push(at time.Duration, f func()) {
	i := sort.Search(len(*q), func(i int) bool { return (*q)[i].at <= at })
	*q = slices.Insert(*q, i, event{at, f})
}

// dice is the only source of chance.
type dice struct{ *rand.Rand }

func newDice(seed uint64) dice { return dice{rand.New(rand.NewPCG(seed, quorum.Mix(seed)))} }

// perMille is a probability. Floating point could round differently on another
// processor, and a seed must replay everywhere.
type perMille int

func (d dice) chance(p perMille) bool { return p > 0 && d.IntN(1000) < int(p) }

func (d dice) upTo(limit time.Duration) time.Duration {
	return time.Duration(d.Int64N(int64(limit) + 1))
}

// spell is a random duration up to limit, spread over six powers of two.
func (d dice) spell(limit time.Duration) time.Duration { return d.upTo(limit >> d.IntN(6)) }

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }
