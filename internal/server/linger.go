package server

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/wait"
)

// lastCalls is how long a leaver serves once load balancers have noticed. Busy HTTP connections move meanwhile.
const lastCalls = time.Second

// leave sends our own clients away and fails /readyz. The channel is closed once the ports may close: when other
// callers have stopped coming, or half a notice after the order, which leaves the other half for departing.
func (s *Server) leave(ordered time.Time) (lingered <-chan struct{}) {
	close(s.leaving)
	left, notice, over := time.Now(), s.cfg.notice(), make(chan struct{})
	lag := s.frontends.http.BalancerLag
	if s.cfg.Linger != nil {
		lag = func() time.Duration { return *s.cfg.Linger }
	}
	if lag() == 0 {
		close(over)
		return over
	}
	timeLeft := func() time.Duration {
		if wait.Closed(s.asked.killed) && s.asked.killAt.Add(-notice).Before(ordered) { // the process has started this server since
			return time.Until(s.asked.killAt) - notice/2
		}
		return notice/2 - time.Since(ordered)
	}
	s.log.Info("serving on until load balancers have noticed that this server is leaving", "for", min(lag()+lastCalls, max(timeLeft(), 0)).Round(timing.Tick))
	s.background.Go(func() {
		defer close(over)
		for time.Since(left) < lag() && timeLeft() > lastCalls && s.sleep(timing.Tick) {
		}
		s.frontends.http.SendAway()
		s.sleep(min(lastCalls, timeLeft()))
	})
	return over
}
