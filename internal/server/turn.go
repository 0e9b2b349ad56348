package server

import (
	"math"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/engine"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/dashboard"
	"github.com/theseus-mem/theseus/internal/loop"
)

var errNotReady, errNoQuorum, errNoTime = engine.ErrNotReady, engine.ErrNoQuorum, engine.ErrNoTime

// A loop is saturated if its turns take this share of the time.
const saturated = 0.8

// driver runs the engine on the event loop. Peers' messages reach it as the loop reads them,
// clients' calls later in the same turn, and everything else by post.
type driver struct {
	loop    *loop.Loop
	clients *loop.Loop // its guest, for native clients' connections
	engine  *engine.Engine
	ration  frontend.Ration

	// The rest belongs to the loop.
	node           *node.Node // the engine's
	chunks         heldChunks
	savedClock     savedClock
	startClock     uint64        // what the last process saved
	tellingViews   bool          // see tellViews
	viewsSetAtOnce uint64        // likewise
	viewsTold      uint64        // see tellViews
	viewsDueAt     time.Duration // likewise
	now            time.Duration // as of the last enter
	lastRequest    time.Duration // when a peer last relayed one
	proven         bool          // the witness vouches for the disk
	sampler        dashboard.Sampler
}

// Do implements api.Objects.
func (s *Server) Do(req api.Request, done func(api.Result)) {
	if err := s.checkVersion(&req); err != nil {
		done(api.Result{Err: err})
	} else if req.Op == api.ReadLog {
		s.readLog(req, done)
	} else {
		s.engine.Do(req, s.raisingVersion(&req, done))
	}
}

// post has f run on the loop, after all that was posted before it, unless the server has stopped by then. It never blocks.
func (s *Server) post(f func()) {
	s.loop.Post(func() {
		if s.enter() {
			f()
		}
	})
}

// event runs f and waits for it. It reports false if the server has stopped. It must not be called from the loop.
func (s *Server) event(f func()) (ran bool) {
	s.loop.Call(func() {
		if ran = s.enter(); ran {
			f()
		}
	})
	return ran
}

// enter reports whether the node may be given events.
func (s *Server) enter() bool {
	if s.engine == nil { // the server failed to open
		return false
	}
	running := s.engine.Enter()
	s.now = s.engine.Now()
	return running
}

// turn is the server's work in each of the loop's turns. It returns how soon it needs the next.
func (s *Server) turn() time.Duration {
	if s.enter() {
		s.releaseChunks()
	}
	if !s.engine.Work() {
		return time.Hour
	}
	s.vouch()
	s.publishState()
	s.setRation()
	nextSecond := s.saveClock()
	ready := s.engine.Ready()
	if ready.Hurry {
		s.loop.Hurry()
	}
	if ready.Commit {
		s.store.Flush()
		if ready.Hurry {
			s.store.Hurry()
		} else if s.loop.Busy() {
			s.store.Steady()
		}
	}
	return min(ready.Wait, nextSecond)
}

// setRation keeps a server that is short of CPU from spending it on large writes that it would then refuse.
func (s *Server) setRation() {
	bytes := math.MaxInt
	if share, _ := s.loop.Utilization(); share >= saturated {
		bytes = s.node.Status().Ration()
	}
	s.ration.Set(bytes)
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
