package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/space"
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
			shards, handedOn := far.node.Outstanding()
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
