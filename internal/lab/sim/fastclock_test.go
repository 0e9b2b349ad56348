package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// Two clocks are an hour fast, and server 2 agrees to a sweep by server 1. No answer arrives, so nothing
// is swept, and no other horizon rises. Then the clocks are set right, and every server is up.
func TestOneMembersHorizonThatIsAheadRefusesNoAdd(t *testing.T) {
	leased(t, 10*time.Minute, func(s scene, o *counter) {
		sweeper, member := s.listener(1), s.listener(2)
		s.loses = func(k *packet) bool {
			return !is[*reconfig.Sweep](k) || k.from != sweeper || k.to != member.id
		}
		sweeper.skew, member.skew = time.Hour, time.Hour
		s.runFor(10 * time.Second)
		sweeper.skew, member.skew = 0, 0
		s.runFor(5 * time.Second)
		s.loses = nil
		for _, p := range s.running() {
			ahead := p.disk.records[0].Horizon.Expired > s.trueTime()
			s.require(ahead == (p == member), "it is not one member's horizon alone that is ahead")
		}

		s.runFor(5 * time.Minute)
		s.requireAddKeepsCount(member, o)
		s.runFor(6 * time.Minute)
		s.require(s.succeedsAt(member, s.newCounterCall(o, addTo)), "an add failed after the counter's time")
	})
}

// retriedAt ends a write whose first attempt, a second ago, reached no server that is still up.
func (s scene) retriedAt(p *process) register.Status {
	s.instant++
	c := &call{number: len(s.calls), kind: opWrite, object: s.objects[0], at: p, start: s.instant}
	s.prepare(c, 5*time.Second)
	s.calls, s.open = append(s.calls, c), append(s.open, c)
	born := p.Time() - uint64(time.Second.Microseconds())
	until := born + uint64(s.mix.TagRange.Microseconds())
	c.retrying = &retrying{attempt: register.Attempt{ID: tags.NewWriteID(1, 1), Born: born, From: until, Until: until}, deadline: s.now + 5*time.Second}
	s.sendAttempt(c, p)
	s.awaitDone(time.Minute, "the retry", func() bool { return c.ended })
	return c.status
}

// A server that has saved no time reboots, and its clock is fast until it has met its peers. After some calm, another dies with a write.
func TestAFastClockAtAFirstRebootFailsNoRetry(t *testing.T) {
	m := plain
	m.Latency, m.TagRange = 5*ms, 500*ms
	for _, fast := range []time.Duration{0, time.Hour} {
		playWith(t, m, func(s scene) {
			rebooted, dying, stayer := s.member(0).machine, s.member(1).machine, s.member(2)
			s.stop(rebooted)
			s.require(rebooted.disk.timeBound == 0, "the server has saved a time")
			rebooted.proven = false
			s.epoch += fast // which only the starting server reads
			s.start(rebooted)
			s.epoch -= fast
			s.runFor(time.Minute)
			s.require(rebooted.proc.node.Status().DiskProven(), "the server has not caught up")

			s.stop(dying)
			if status := s.retriedAt(stayer); status != register.OK {
				s.require(fast > 0, "a retry fails although the clock was right")
				t.Errorf("a quorum is up and has lost none of the write's votes, but the write ends as %s", statusNames[status])
			}
		})
	}
}

// Two clocks were an hour fast, and their servers swept. Then one server is down, and none can take its seat.
// The first add is the control: its counter has no time to live.
func TestAHorizonThatIsAheadRefusesNoAddBesideADeadServer(t *testing.T) {
	bug := openbug.Expect(t, "horizon-ahead-beside-dead-member")
	leased(t, 10*time.Minute, func(s scene, _ *counter) {
		s.mix.Unconfirmed = false // the first counter does go early, by the true time
		expiring, lasting, p := s.sweptByALostTime(1, 2), s.newCounter("u2"), s.listener(1)
		s.counters = append(s.counters, lasting)
		s.stop(s.listener(3).machine)
		s.runFor(10 * time.Second)
		s.require(s.succeedsAt(p, s.newCounterCall(lasting, addTo)), "an add to a counter that never expires fails")
		for range 5 {
			if s.succeedsAt(p, s.newCounterCall(expiring, addTo)) {
				return
			}
		}
		bug.Error("a majority is up, but five adds in a row have failed")
	})
}
