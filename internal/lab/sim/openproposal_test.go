package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// The survivor is the sequencer. It has proposed an add, and heard no vote for it.
func TestAnUpdateThatARecoveryHidesStaysLost(t *testing.T) {
	bug := openbug.Expect(t, "update-returns-after-recovery")
	play(t, func(s scene) {
		survivor, lost := s.machines[0], quorum.Set{s.machines[1].id, s.machines[2].id}
		ask := func(req node.Request) (reply node.Reply) {
			done := false
			req.Name, req.Timeout = "mass/0", callLimit
			survivor.proc.run(func() { survivor.proc.node.Do(req, func(r node.Reply) { reply, done = r, true }) })
			s.stepUntil(func() bool { return done })
			return reply
		}
		add := func() node.Reply {
			return ask(node.Request{Op: node.Update, Update: &update.Update{Action: update.Add, Delta: 1}})
		}
		s.require(add().Status == register.OK, "the first add failed")
		s.loses = loseVotesTo(survivor, update.Accepted)
		proposal := update.ProposalRecord("mass/0")
		s.runFor(10 * ms)
		before := survivor.disk.others[proposal].Tag
		survivor.proc.run(func() {
			survivor.proc.node.Do(node.Request{Op: node.Update, Name: "mass/0", Timeout: callLimit, Update: &update.Update{Action: update.Add, Delta: 10}}, func(node.Reply) {})
		})
		s.stepUntil(func() bool { return survivor.disk.others[proposal].Tag != before })
		s.stop(survivor)
		s.runFor(time.Second)
		s.destroy(lost...)
		s.loses = nil
		s.start(survivor)
		s.addServer(survivor.region)
		s.runFor(time.Minute)
		s.recover(survivor.proc, lost)

		read := ask(node.Request{Op: node.Read})
		s.require(read.Status == register.OK, "the read failed")
		swap := ask(node.Request{Op: node.Update, Update: &update.Update{Action: update.Add, Delta: 1, Condition: update.IfVersion, Version: read.Version.Tag}})
		s.require(swap.Status == register.OK, "the last add failed")
		if swap.Verdict != update.Applied {
			bug.Errorf("a read shows version %v, and with no other call under way a condition finds %v", read.Version.Tag, swap.Version.Tag)
		}
	})
}
