package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// In these scenes a hypervisor has just stopped both of one machine's clocks, and a call is the first thing to reach it.

const clocksStopFor = 1900 * ms

// playStoppedClocks gives each member of the object's shard its turn, so that one is its sequencer.
func playStoppedClocks(t *testing.T, script func(s homeTrial, p *process)) {
	for i := range 3 {
		t.Run(fmt.Sprint("member ", i), func(t *testing.T) {
			clockedHomeLayout("aaabc", 0).compare(t, t, func(s homeTrial) {
				s.awaitDone(time.Minute, "the wait for the time", s.allHaveTheTime)
				script(s, s.where("a")[i].proc)
				s.awaitDone(time.Minute, "the wait for the time", s.allHaveTheTime)
			})
		})
	}
}

// askAfterAStop loses every message meanwhile, so nobody sweeps, and only the call's own answers can give the stop away. With no trigger, p runs on.
func (s homeTrial) askAfterAStop(p *process, req node.Request) (reply *node.Reply, began uint64) {
	if s.triggered {
		s.loses = func(*packet) bool { return p.paused() }
		p.suspend(clocksStopFor)
		p.run(func() { p.wallError -= clocksStopFor })
	} else {
		s.runFor(clocksStopFor)
	}
	req.Name, req.Timeout = s.counter.name, 3*time.Second
	p.run(func() {
		began = s.trueTime()
		p.do(req, func(r node.Reply) { reply = &r })
	})
	s.stepUntil(func() bool { return reply != nil })
	return reply, began
}

func (s homeTrial) lockFor(ttl time.Duration) *counterCall {
	put := s.newCounterCall(s.counter, putWithTTL)
	put.req.Update = &update.Update{Action: update.Put, Value: put.req.Update.Value, TTL: ttl}
	return put
}

func TestAServerWhoseClocksStoppedGrantsNoShortLife(t *testing.T) {
	const ttl = time.Hour
	for _, op := range []node.Op{node.Write, node.Update} {
		playStoppedClocks(t, func(s homeTrial, p *process) {
			s.require(s.succeedsAt(p, s.lockFor(ttl)), "the first put fails")
			req := s.lockFor(ttl).req
			if op == node.Write {
				req = s.newCounterCall(s.counter, writeCounter).req
				req.Attempt.TTL = ttl
			}
			reply, began := s.askAfterAStop(p, req)
			s.require(s.triggered || reply.Status == register.OK, "the put fails with no stop")
			if reply.Status == register.OK {
				read := s.ask(s.where("b")[0].proc, node.Request{Op: node.Read, Name: s.counter.name})
				s.expect(read.Version.Value.Expires+uint64(earliness.Microseconds()) >= began+uint64(ttl.Microseconds()), "a put has succeeded, and will expire early")
			} else {
				s.expect(reply.Status != register.Unknown || reply.Misdated, "a retry would report the put as a success")
			}
		})
	}
}

func TestAServerWhoseClocksStoppedShowsNothingOverdue(t *testing.T) {
	for _, op := range []counterOp{readCounter, putIfAbsent} {
		playStoppedClocks(t, func(s homeTrial, p *process) {
			s.require(s.succeedsAt(p, s.lockFor(clocksStopFor-earliness-100*ms)), "the put fails")
			reply, began := s.askAfterAStop(p, s.newCounterCall(s.counter, op).req)
			s.expect(reply.Status != register.OK || !reply.Version.Value.Overdue(began), "the call shows an object whose time was over")
		})
	}
}
