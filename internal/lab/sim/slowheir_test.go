package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// In these scenes an add takes x from 1 to 11. The heir has that version, and not the add's outcome. Its clock then goes back.

// addOfTen is a client's first attempt, made now.
func (s scene) addOfTen(at *machine) node.Request {
	born := at.proc.Time()
	return node.Request{Op: node.Update, Update: &update.Update{Action: update.Add, Delta: 10},
		Attempt: register.Attempt{ID: tags.NewWriteID(7, born), Born: born, Until: born + 100_000}}
}

func retryOf(req node.Request) node.Request {
	req.Attempt.From, req.Attempt.Until = req.Attempt.Until, req.Attempt.Until+100_000
	return req
}

// playSlowHeir dates the recovery this long before the add, and goes on once the heir would take an attempt of that.
func playSlowHeir(t *testing.T, before time.Duration, then func(s scene, heir *machine, add node.Request)) {
	m := plain
	m.Limits.OutcomeWindow = time.Hour
	playWith(t, m, func(s scene) {
		sequencer, heir := s.machines[0], s.machines[2]
		s.addToX(sequencer, 1)
		s.loses = loseVotesTo(heir, update.Propose)
		add := s.addOfTen(sequencer)
		s.require(s.ask(sequencer.proc, add).Status == register.OK, "the add failed")
		s.requireCount(heir, 11)
		s.destroy(1, 2)
		s.addServer(heir.region)
		heir.proc.skew = -15*time.Second - before // acceptLossAt waits first
		s.acceptLossAt(heir)
		s.loses = nil
		s.require(heir.disk.records[0].Horizon.RecoveredAt < add.Attempt.Born, "the recovery is dated after the add")
		s.stepUntil(func() bool { return heir.proc.Time() >= add.Attempt.Born })
		then(s, heir, add)
	})
}

func TestAnAddCountsOnceThoughTheHeirsClockIsSlow(t *testing.T) {
	for _, before := range []time.Duration{2 * time.Second, timing.RetryWindow} {
		playSlowHeir(t, before, func(s scene, heir *machine, add node.Request) {
			s.require(s.ask(heir.proc, retryOf(add)).Status == register.Unknown, "the retry's outcome is known")
			s.ask(heir.proc, add) // the refusal holds for every attempt
			s.requireCount(heir, 11)

			s.require(s.ask(heir.proc, s.addOfTen(heir)).Status == register.OK, "a new add failed")
			s.runFor(15 * time.Second)
			s.require(s.ask(heir.proc, retryOf(s.addOfTen(heir))).Status == register.OK, "a later retry failed")
			s.requireCount(heir, 31)
		})
	}
}

// It was a retry that was applied. The network held the first attempt up until the heir's clock had reached its id again.
func TestALateFirstAttemptCountsOnceAfterARecovery(t *testing.T) {
	bug := openbug.Expect(t, "late-first-attempt-repeats-update")
	playSlowHeir(t, 5*time.Second, func(s scene, heir *machine, add node.Request) {
		s.ask(heir.proc, add)
		if got := s.ask(heir.proc, node.Request{Op: node.Read}).Version.Value.Data; string(got) != "11" {
			bug.Errorf("x is %s, not 11", got)
		}
	})
}

// The first attempt has a long timeout, and waits at the heir. A retry has been applied elsewhere.
func TestAnAddThatWaitsThroughARecoveryCountsOnce(t *testing.T) {
	m := plain
	m.Limits.OutcomeWindow = time.Hour
	playWith(t, m, func(s scene) {
		sequencer, heir := s.machines[0], s.machines[2]
		s.addToX(sequencer, 1)
		s.loses = loseVotesTo(heir, update.Propose)
		add, ended := s.addOfTen(heir), false
		add.Name, add.Timeout = "x", time.Minute
		s.require(s.ask(sequencer.proc, retryOf(add)).Status == register.OK, "the add failed")
		s.requireCount(heir, 11)
		s.destroy(1, 2)
		heir.proc.run(func() { heir.proc.do(add, func(node.Reply) { ended = true }) })
		s.addServer(heir.region)
		heir.proc.skew, s.loses = -time.Minute, nil
		s.acceptLossAt(heir)
		s.stepUntil(func() bool { return ended })
		s.requireCount(heir, 11)
	})
}
