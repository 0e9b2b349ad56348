package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// writeAsAClient makes one attempt after another at p, each once the last has been answered, until the retry window ends.
func (s scene) writeAsAClient(p *process) register.Status {
	c, ends := s.newCall(p, opWrite, s.objects[0], time.Minute, nil), s.now+timing.RetryWindow
	req, reply := c.req, &node.Reply{Result: register.Result{Status: register.Unavailable}}
	for n := range uint64(100) {
		a := &req.Attempt
		if !a.IsRetry() {
			a.ID, a.Born = tags.NewWriteID(1, n+1), p.Time()
		}
		a.Until = max(p.Time(), a.From, reply.Earliest) + uint64((500 * ms << min(n, 2)).Microseconds())
		reply = nil
		p.run(func() { p.do(req, func(r node.Reply) { reply = &r }) })
		s.awaitDone(time.Minute, "an attempt", func() bool { return reply != nil })
		if reply.Status == register.OK || s.now > ends {
			break
		} else if reply.Status == register.Unknown {
			a.From = cmp.Or(reply.Until, a.Until)
		}
	}
	s.end(c, *reply)
	return reply.Status
}

// Two copies of three have rebooted. A write begins while they catch up, so afterwards neither can say that it had no part in it.
func TestAWriteOutwaitsTheCatchUpOfAMajority(t *testing.T) {
	m := withServers(4)
	m.Latency = 5 * ms
	for catchUp := 100 * ms; catchUp < 4*time.Second; catchUp += catchUp / 4 {
		for _, relayed := range []bool{false, true} {
			playWith(t, m, func(s scene) {
				at := s.member(0)
				for _, p := range s.running() {
					if relayed && !s.installed().Has(p.id) {
						at = p
					}
				}
				for range 100 { // which earns its router a budget for retries
					s.do(at.id, opRead)
				}
				s.loses = is[*reconfig.Recalled]
				for _, m := range []*machine{s.member(1).machine, s.member(2).machine} {
					s.stop(m)
					m.proven = false
					s.start(m)
				}
				s.runFor(timing.Start)
				s.after(catchUp, func() { s.loses = nil })
				if status := s.writeAsAClient(at); status != register.OK {
					s.failf("with a catch-up of %v, the write ends as %s (relayed: %v)", catchUp, statusNames[status], relayed)
				}
				s.require(s.loses == nil, "the write did not wait for a majority")
			})
		}
	}
}
