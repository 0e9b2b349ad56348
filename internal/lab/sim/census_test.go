package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// A member was replaced while it was down, and all the later members are lost. It
// starts again, and answers the census before it has heard that it is no member.
func TestARecoveryKeepsTheCopyOfAServerThatTakesItselfForAMember(t *testing.T) {
	playWith(t, withServers(6), func(s scene) {
		former := s.member(0).machine
		s.do(former.id, opWrite)
		s.stop(former)
		s.runFor(time.Minute)
		s.require(!s.installed().Has(former.id), "it has not been replaced")
		s.destroy(slices.Clone(s.installed().Members)...)
		at := s.other(former)
		s.runFor(time.Minute)

		at.run(at.node.Operator().BeginRecovery)
		stale := &node.Gossip{Epochs: []quorum.Epoch{former.disk.records[0].View.Epoch()}}
		at.run(func() { at.node.Receive(former.id, node.Envelope{Body: stale}) })
		s.heal(former)
		s.runFor(10 * time.Second)
		s.awaitDone(callLimit, "the census", func() bool { return len(at.node.Operator().AskUnheard()) == 0 })
		s.awaitSalvage(at, at.node.Status().View(0).Members())
		s.chains = nil // no majority chooses what it is about to enter
		_, err := at.node.Operator().Recover(at.node.Status().View(0).Members())
		s.require(err == nil && at.node.Status().View(0).Has(former.id), "the shard starts again without its last copy")
	})
}

// A first recovery merges an orphan that has only begun to arrive, and is given up. The rest arrives before the second.
func TestARecoveryKeepsWhatAnOrphanHasGainedSinceTheLastTry(t *testing.T) {
	play(t, func(s scene) {
		heir, lost := s.machines[0], quorum.Set{s.machines[1].id, s.machines[2].id}
		s.stop(heir)
		s.do(lost[0], opWrite)
		spoilt := s.machines[1]
		s.destroy(lost...)
		s.restartWithDiskSetAside(spoilt)
		leaver := s.machines[len(s.machines)-1]
		s.addServer(heir.region)
		target := s.machines[len(s.machines)-1]
		s.heal(heir)
		s.runFor(time.Minute)

		s.loses = func(k *packet) bool {
			return is[*reconfig.Page](k) && k.from.id == leaver.id
		}
		s.drain(leaver)
		s.awaitMachine(func(m *machine) bool { return m == target && m.disk.records[0].Orphan != 0 })
		s.hearEveryone(heir.proc)
		for range 50 {
			heir.proc.run(func() { heir.proc.node.Operator().Salvage(lost) })
			s.runFor(100 * ms)
		}
		s.loses = nil
		s.awaitDone(handoverLimit, "the drain", func() bool { return leaver.gone })
		s.runFor(10 * time.Second)
		s.recoverFromEverything(heir.proc)
	})
}

// A leaver hands its disk on to a server that has answered the census, and exits before its own answer has arrived.
func TestARecoveryKeepsWhatIsHandedOnDuringItsCensus(t *testing.T) {
	play(t, func(s scene) {
		heir, spoilt, lost := s.machines[0], s.machines[1], quorum.Set{s.machines[1].id, s.machines[2].id}
		s.stop(heir)
		s.do(spoilt.id, opWrite)
		acknowledged := spoilt.disk.objects[0].Tag
		s.destroy(lost...)
		s.restartWithDiskSetAside(spoilt)
		s.addServer(heir.region)
		leaver := s.machines[1]
		s.heal(heir)
		s.runFor(time.Minute)

		handsOnAt := s.now + 3*time.Second
		s.loses = func(k *packet) bool {
			_, isGossip := k.Body.(*node.Gossip)
			return k.from.id == leaver.id && (isGossip || is[*reconfig.Merge](k) && s.now < handsOnAt)
		}
		s.drain(leaver)
		s.runFor(2 * time.Second)
		s.hearEveryone(heir.proc)
		s.require(leaver.gone, "the leaver has answered")
		s.awaitSalvage(heir.proc, lost)
		s.require(heir.disk.objects[0].Tag == acknowledged, "the recovery would go ahead without the acknowledged value")
	})
}

// The surviving member has yet to notice that it can't read a value. A set-aside disk has the same version.
func TestARecoveryKeepsTheOnlyValueThatCanBeRead(t *testing.T) {
	play(t, func(s scene) {
		survivor, spoilt := s.machines[0], s.machines[1]
		s.do(survivor.id, opWrite)
		s.runFor(10 * time.Second)
		s.destroy(spoilt.id, s.machines[2].id)
		s.restartWithDiskSetAside(spoilt)
		s.runFor(time.Minute)
		survivor.disk.damaged[0] = survivor.disk.objects[0].Tag
		s.hearEveryone(survivor.proc)
		s.awaitSalvage(survivor.proc, quorum.Set{2, 3})
		s.runFor(time.Minute) // as for other shards' merges, by when the value has left memory
		s.recoverFromEverything(survivor.proc)
	})
}
