package server

import (
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/frontend/dashboard"
	"github.com/theseus-mem/theseus/internal/wire"
)

// engine serializes the node's events by flat combining.
//
// A goroutine with an event adds it to the queue. If no other goroutine is running
// events, this one takes a turn: it runs the whole queue, gives up the turn, and then
// makes the system calls for the messages that those events sent. Otherwise it returns
// at once. So an idle server answers without a wake-up, and a busy one runs and writes
// in batches. (With a plain mutex, a holder that lost its core for a moment left
// hundreds of goroutines to be woken one by one.)
type engine struct {
	mu      sync.Mutex
	room    sync.Cond // signalled when the queue may have room
	queue   []event
	turning bool // someone has the turn

	helper  chan struct{} // wakes runLeftovers
	yielded chan func()   // for runYielded; it always has room

	// The rest belongs to whoever has the turn.
	node    *node.Node
	spare   []event
	epoch   time.Time
	now     time.Duration // read once for each turn
	alarm   *time.Timer
	alarmAt time.Duration

	encoder  wire.Encoder
	wrote    bool // since the store was last flushed
	finished []finished
	lent     [][]byte // frames that results in finished may have borrowed

	calls, callBytes int64  // clients' requests under way
	refused          uint64 // by the bounds on those
	sampler          dashboard.Sampler
}

// event is one call into the node. Once the server has stopped, no event is run,
// because a disk that can't be trusted must not cast one more vote.
type event struct {
	run     func()
	dropped func() // if set, is called instead of run
}

// finished is a result on its way to a frontend. It is delivered after the turn,
// because the frontend may call Do again at once.
type finished struct {
	done   func(api.Result)
	result api.Result
}

func (e *engine) init() {
	e.room.L, e.helper, e.yielded = &e.mu, make(chan struct{}), make(chan func(), 1)
	e.epoch, e.alarm = time.Now().Add(-time.Second), time.NewTimer(0)
}

// post has e run soon, after every event posted before it.
func (s *Server) post(e event) {
	s.mu.Lock()
	for s.turning && len(s.queue) >= maxEvents {
		s.room.Wait()
	}
	s.queue = append(s.queue, e)
	s.turn()
}

// event runs f and waits for it. It reports false if the server has stopped.
func (s *Server) event(f func()) bool {
	ran := make(chan bool, 1)
	s.post(event{func() { f(); ran <- true }, func() { ran <- false }})
	return <-ran
}

// turn runs the queue, unless someone else is doing so. It is called with mu, and releases it.
func (s *Server) turn() {
	if s.turning {
		s.mu.Unlock()
		return
	}
	events := s.queue
	s.turning, s.queue = true, s.spare
	s.room.Broadcast()
	s.mu.Unlock()

	s.now = time.Since(s.epoch)
	stopped := s.run(events)
	clear(events)
	s.spare = events[:0]
	var few [8]finished
	finished := append(few[:0], s.finished...)
	clear(s.finished)
	s.finished = s.finished[:0]
	var fewLent [8][]byte
	lent := append(fewLent[:0], s.lent...)
	clear(s.lent)
	s.lent = s.lent[:0]

	s.mu.Lock()
	s.turning = false
	more := len(s.queue) > 0
	s.room.Broadcast()
	s.mu.Unlock()
	if more {
		s.leaveQueue()
	}
	s.mesh.Flush()
	for _, f := range finished {
		f.done(f.result)
	}
	for _, frame := range lent {
		bufpool.Put(frame)
	}
	for _, dropped := range stopped {
		dropped()
	}
}

// leaveQueue has the next turn taken by another goroutine, while this one writes.
// A new goroutine is the second choice, as it has to grow its stack first.
func (s *Server) leaveQueue() {
	select {
	case s.helper <- struct{}{}:
	default:
		go s.takeTurn()
	}
}

func (s *Server) takeTurn() {
	s.mu.Lock()
	s.turn()
}

func (s *Server) runLeftovers() {
	for {
		select {
		case <-s.helper:
			s.takeTurn()
		case <-s.life.Done():
			return
		}
	}
}

func (s *Server) run(events []event) (stopped []func()) {
	for _, e := range events {
		if s.life.Err() == nil {
			e.run()
		} else if e.dropped != nil {
			stopped = append(stopped, e.dropped)
		}
	}
	if s.life.Err() != nil {
		return stopped
	}
	s.node.Tick()
	if next := max(s.node.NextTick(), s.now+tickGap); next+tickGap < s.alarmAt || s.alarmAt <= s.now {
		s.alarmAt = next
		s.alarm.Reset(next - s.now)
	}
	if s.wrote {
		s.wrote = false
		s.store.Flush()
	}
	return nil
}

func (s *Server) runTimers() {
	for {
		select {
		case <-s.alarm.C:
			s.post(event{run: func() {
				s.alarmAt = 0
				s.node.Tick()
				s.publishState()
			}})
		case <-s.life.Done():
			return
		}
	}
}

// runYielded implements the node's Yield.
func (s *Server) runYielded() {
	for {
		select {
		case f := <-s.yielded:
			s.marker.Wait()
			s.post(event{run: func() { s.node.Run(f) }})
		case <-s.life.Done():
			return
		}
	}
}

func (s *Server) runLoads(queue chan func()) {
	for {
		select {
		case load := <-queue:
			load()
		case <-s.life.Done():
			return
		}
	}
}
