package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// ErrRestart is how Run ends after an announced restart.
var ErrRestart = errors.New("stopped for a restart; keep the disk, and start the server again")

// Restart implements api.Admin.
func (s *Server) Restart(context.Context) error {
	var state placement.State
	if s.event(func() { state = s.node.Status().State() }); state == placement.Leaving {
		return fmt.Errorf("%w: server %s is draining, and will exit when that is done", api.ErrInvalid, s.self.ID)
	}
	s.restartAsked.Wake()
	return nil
}

// restart sends clients and peers elsewhere, and keeps the shards.
func (s *Server) restart() error {
	began := time.Now()
	s.event(func() {
		s.node.Operator().Restart()
		s.announce(s.node.Status().State())
	})
	lingered := s.leave(began)
	s.sleep(timing.Rumour)
	select {
	case <-lingered:
	case <-s.asked.drain.Done(): // which needs the time
	}
	s.depart()
	if s.life.Err() != nil {
		return context.Cause(s.life)
	}
	if s.asked.drain.Err() != nil {
		s.log.Info("told to drain during a restart; starting again to do so")
		return ErrRestart
	}
	s.log.Info(ErrRestart.Error(), "within", timing.Restart, "took", time.Since(began).Round(time.Millisecond))
	return ErrRestart
}

// awaitTurn puts a restart off while a majority needs this server, or until a drain is asked for instead.
func (s *Server) awaitTurn() {
	var needed int
	isNeeded := func() bool { return s.event(func() { needed = s.node.Status().Needed() }) && needed > 0 }
	if !isNeeded() {
		return
	}
	s.log.Warn("putting off the restart: some shards have no majority without this server", "shards", needed, "at_most", timing.RestartTurn)
	for began := time.Now(); s.sleep(timing.Tick) && s.asked.drain.Err() == nil && isNeeded(); {
		if time.Since(began) > timing.RestartTurn {
			s.log.Warn("restarting all the same; those shards will refuse until a server is back", "shards", needed)
			return
		}
	}
}
