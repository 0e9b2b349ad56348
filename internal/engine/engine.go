// Package engine is one turn of a server, with no I/O.
//
// Peers' frames (Receive), clients' calls (Do), finished syncs (Synced) and the time go in. Frames, answers and changes to the log
// come out through the World, which only copies them into queues. A turn ends with Ready, which says whether those changes make a commit,
// and when the next turn is due. A real server drives this from its event loop, and a simulator from a seed.
//
// Invariant: once the server has stopped, the node gets no event, because a disk that
// can't be trusted must not cast one more vote.
package engine

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
	"github.com/theseus-mem/theseus/internal/wire"
)

// Engine runs a node. Only Do may be called outside a turn.
type Engine struct {
	world World

	mu      sync.Mutex
	arrived []call // since the last turn

	answering atomic.Int32 // batches of answers that have been handed over, and are yet to be given

	// The rest belongs to the turn.
	node             *node.Node
	spare            []call
	wanted, loading  []load        // see loadWanted
	helperLoads      bool          // loading belongs to a helper
	answers          *answers      // of this turn; may be nil
	now              time.Duration // read before each batch of events
	tickAt, tickedAt time.Duration
	outran           bool // this turn has started none of the requests that wait
	codec            wire.Codec
	version          [tags.MaxSize]byte // of the result that is being delivered
	wrote            bool               // since the last commit

	calls, callBytes int64  // clients' requests under way
	awaits           int64  // those of them that are watches waiting for a change
	refused          uint64 // by the bounds on those
	shared           uint64 // see SharedReads
}

// New makes a node from what its disk had.
func New(saved node.Config, world World) *Engine {
	e := &Engine{world: world}
	e.node = node.New(saved, host{world, e})
	return e
}

// Node is for all but clients' calls and peers' frames. It may be used only after Enter has reported true.
func (e *Engine) Node() *node.Node { return e.node }

// Enter reads the time, and reports whether the node may be given events. It comes before each batch of them.
func (e *Engine) Enter() bool {
	e.now = e.world.Now()
	return !e.world.Stopped() || plant.Bug == "an engine that has stopped goes on"
}

// Now is the time as of the last Enter.
func (e *Engine) Now() time.Duration { return e.now }

// Calls returns how many clients' requests are under way, and how many the engine's own bounds have refused.
func (e *Engine) Calls() (underWay int64, refused uint64) { return e.calls, e.refused }

// Receive decodes a frame, which is lent. The node gets the message if accept reports true.
func (e *Engine) Receive(from quorum.ServerID, frame []byte, accept func(node.Envelope) bool) error {
	envelope, err := e.codec.Decode(frame)
	if err == nil && accept(envelope) {
		e.node.Receive(from, envelope)
	}
	return err
}

// Synced says that every change up to seq is durable.
func (e *Engine) Synced(seq uint64) { e.node.Synced(seq) }

// Work follows a turn's frames and syncs. It begins the calls that have arrived, runs the timers that are due,
// and reads the values that are wanted. It reports false if the server has stopped, and those calls are then refused.
func (e *Engine) Work() bool {
	e.mu.Lock()
	calls := e.arrived
	e.arrived = e.spare
	e.mu.Unlock()
	e.shareReads(calls)
	for i := range calls {
		if !calls[i].shares {
			e.begin(&calls[i])
		}
		calls[i].request.Value.Free()
	}
	clear(calls)
	if e.spare = calls[:0]; !e.Enter() {
		e.handOverAnswers()
		return false
	}
	// The node starts one tick's requests for each turn of the slower loop. If the clients' loop
	// could be outrun, an overload would wait in their sockets, where nothing can refuse it.
	if e.outran = e.world.ClientsInTurnSince(e.tickedAt); e.outran {
		e.node.TickTimers()
	} else {
		e.tickedAt = e.now
		e.node.Tick()
	}
	e.loadWanted()
	return true
}

// Ready is what a turn leaves for its driver to do.
type Ready struct {
	Commit bool          // the log has been changed, and all of the turn's changes must share a commit
	Hurry  bool          // no long round trip would hide a wait for that commit, or for the next turn (journal/near-peers.md)
	Wait   time.Duration // the next turn is due after this long, if nothing arrives before
}

// Ready ends a turn.
func (e *Engine) Ready() Ready {
	e.handOverAnswers()
	if next := e.node.NextTick(); next <= e.now && e.outran {
		e.tickAt = e.now + timing.TimerGrain/8
	} else if next <= e.now {
		e.tickAt = e.now
	} else if next = max(next, e.now+timing.TimerGrain); next+timing.TimerGrain < e.tickAt || e.tickAt <= e.now {
		e.tickAt = next
	}
	r := Ready{Commit: e.wrote, Hurry: e.node.Status().WorkingNearby(), Wait: e.tickAt - e.now}
	e.wrote = false
	return r
}

// Changed has this turn end in a commit. It returns seq, which is the number of a change to the log.
func (e *Engine) Changed(seq uint64) uint64 {
	e.wrote = true
	return seq
}
