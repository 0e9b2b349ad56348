package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// Both members at home are down, and another server runs there. At first the far copy's server is the only one outside.
func TestAFarCopyIsSafeOnlyWithAKeeperOutsideTheHome(t *testing.T) {
	newHomeLayout("aab", space.Region).compare(t, t, func(s homeTrial) {
		_, far := s.members()
		s.require(s.writesWithin(5*time.Second, far), "the write failed")
		for _, m := range s.where("a") {
			s.stop(m)
		}
		if s.triggered {
			s.addServer("a")
		}
		s.runFor(20 * time.Second)
		s.drain(far.machine)
		isSafe := func() bool {
			shards, handedOn := far.node.Status().Outstanding()
			return shards == handedOn
		}
		s.runFor(20 * time.Second)
		s.expect(!isSafe(), "it calls its data safe, which the loss of the home would take")
		s.require(!s.triggered || s.machines[len(s.machines)-1].disk.records[1].Orphan != 0, "the home has no second copy")
		s.addServer("c")
		s.runFor(20 * time.Second)
		s.expect(isSafe() && s.machines[len(s.machines)-1].disk.records[1].Orphan != 0, "the copy has not reached the third region")
	})
}

// There is no such hold, so a release that runs fails its condition.
func TestAReleaseRunsWhileItsShardLiesInOneRegion(t *testing.T) {
	newHomeLayout("aab", space.Region).compare(t, t, func(s homeTrial) {
		hold := update.HoldTag(s.trueTime(), false)
		if s.triggered {
			s.stop(s.where("b")[0])
		}
		s.runFor(20 * time.Second)
		reply, p := node.Reply{Result: register.Result{Status: register.Unknown}}, s.where("a")[0].proc
		p.run(func() {
			p.node.Operator().ReleasePlace(space.Qualify("plaza", "{p}"), hold, func(r node.Reply) { reply = r })
		})
		s.runFor(5 * time.Second)
		s.expect(reply.Status == register.OK && reply.Verdict == update.ConditionFailed, "the release has not been judged")
	})
}
