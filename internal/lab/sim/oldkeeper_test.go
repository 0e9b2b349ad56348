package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// The last member has handed its copy on to the only server that stays. That one's orphan had
// taken in a set-aside disk before, and so counts as older. No newcomer finishes copying before the notice runs out.
func TestARecoveryKeepsTheOnlyOrphanThoughItCountsAsOlder(t *testing.T) {
	bug := openbug.Expect(t, "recover-drops-older-orphan")
	play(t, func(s scene) {
		leaver, old := s.machines[0], s.machines[2]
		s.do(leaver.id, opWrite)
		snapshot := old.disk.clone()
		s.do(leaver.id, opWrite)
		acknowledged := leaver.disk.objects[0].Tag
		s.destroy(s.machines[1].id, old.id)
		s.restartWithDiskSetAside(&machine{id: old.id, region: old.region, disk: snapshot})
		s.addServer(leaver.region)
		spoilt, keeper := s.machines[1], s.machines[2]
		s.runFor(time.Minute)
		s.drain(spoilt)
		s.stepUntil(func() bool { return spoilt.gone })
		s.runFor(10 * time.Second)

		s.drain(leaver)
		s.runFor(10 * time.Second)
		shards, handedOn := leaver.proc.node.Outstanding()
		s.require(shards == 1 && handedOn == 1, "the leaver doesn't say that its data survives it")
		s.require(keeper.disk.objects[0].Tag == acknowledged, "the orphan lacks the acknowledged value")

		s.loses = func(k *packet) bool {
			m, ok := k.Body.(*reconfig.Message)
			return ok && m.Kind == reconfig.Values
		}
		s.recoverFromEverything(keeper.proc)
		s.runFor(10 * time.Second)
		s.remove(leaver, "runs out of notice")
		if s.newestOnAnyDisk(s.objects[0]).Tag != acknowledged {
			bug.Error("the acknowledged value has gone with the leaver")
			return
		}
		s.loses = nil
		s.runFor(time.Minute)
		s.do(keeper.id, opRead)
	})
}
