package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// Every member turns the update away, again and again. Whenever its deadline falls, the caller is told that it had no effect.
func TestAnUpdateThatEveryMemberTurnsAwayIsNotLeftUnknown(t *testing.T) {
	leased(t, time.Hour, func(s scene, o *counter) {
		for _, p := range s.running() {
			p.unconfirmed = unconfirmed{never, -time.Minute}
		}
		s.runFor(2 * time.Second)
		for timeout := 3 * time.Second; timeout < 3500*ms; timeout += 5 * ms {
			got, p, req := register.OK, s.listener(1), s.newCounterCall(o, addTo).req
			req.Timeout = timeout
			p.run(func() { p.node.DoInShard(0, req, func(r node.Reply) { got = r.Status }) })
			if s.runFor(4 * time.Second); got != register.Unavailable {
				s.failf("with a timeout of %v, it ends as %s", timeout, statusNames[got])
			}
		}
	})
}
