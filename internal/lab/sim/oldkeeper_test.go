package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// The last member has handed its copy on to the only server that stays. That one's orphan had
// taken in a set-aside disk before, and so counts as older. No newcomer finishes copying before the notice runs out.
func TestARecoveryKeepsTheOnlyOrphanThoughItCountsAsOlder(t *testing.T) {
	play(t, func(s scene) {
		leaver := s.machines[0]
		s.do(leaver.id, opWrite)
		snapshot := s.machines[2].disk.clone()
		s.do(leaver.id, opWrite)
		acknowledged := leaver.disk.objects[0].Tag
		keeper := s.leaveAnOrphanOf(snapshot)

		s.drain(leaver)
		s.runFor(10 * time.Second)
		shards, handedOn := leaver.proc.node.Status().Outstanding()
		s.require(shards == 1 && handedOn == 1, "the leaver doesn't say that its data survives it")
		s.require(keeper.disk.objects[0].Tag == acknowledged, "the orphan lacks the acknowledged value")

		s.loses = func(k *packet) bool {
			return is[*reconfig.Values](k)
		}
		s.recoverFromEverything(keeper.proc)
		s.runFor(10 * time.Second)
		if !leaver.gone {
			s.remove(leaver, "runs out of notice")
		}
		s.require(s.newestOnAnyDisk(s.objects[0]).Tag == acknowledged, "the acknowledged value has gone with the leaver")
		s.loses = nil
		s.runFor(time.Minute)
		s.do(keeper.id, opRead)
	})
}

// The orphan has an object that was deleted since, and its tombstone collected. The leaver has handed nothing on yet.
func TestAnOrphanThatTakesALeaversPlaceBringsNoDeletedObjectBack(t *testing.T) {
	m := plain
	m.Objects, m.Limits.FetchNames = 3, 1
	playWith(t, m, func(s scene) {
		leaver := s.machines[0]
		s.doTo(s.objects[1], leaver.id, opWrite)
		snapshot := s.deleteAndCollect(s.machines[2])
		s.doTo(s.objects[2], leaver.id, opWrite)
		want := slices.Clone(leaver.disk.objects[:len(s.objects)])
		keeper := s.leaveAnOrphanOf(snapshot)

		s.loses = func(k *packet) bool {
			m, ok := k.Body.(*reconfig.Merge)
			return ok && m.Purpose == reconfig.ForHandoff
		}
		s.drain(leaver)
		s.runFor(10 * time.Second)
		s.require(!keeper.disk.objects[0].Tag.IsZero(), "the orphan lacks the deleted object")
		s.recoverTo(keeper.proc, want)
		s.require(keeper.proc.node.Status().View(0).Has(keeper.id), "the leaver is the heir")
		s.runFor(time.Minute)
		for _, o := range s.objects {
			s.doTo(o, keeper.id, opRead)
		}
	})
}

// leaveAnOrphanOf destroys all members but the first. It returns the only other server, which has an orphan of the third's old disk.
func (s scene) leaveAnOrphanOf(snapshot *disk) *machine {
	old := s.machines[2]
	s.destroy(s.machines[1].id, old.id)
	s.restartWithDiskSetAside(&machine{id: old.id, region: old.region, disk: snapshot})
	s.addServer(s.machines[0].region)
	spoilt, keeper := s.machines[1], s.machines[2]
	s.runFor(time.Minute)
	s.drain(spoilt)
	s.stepUntil(func() bool { return spoilt.gone })
	s.runFor(10 * time.Second)
	return keeper
}
