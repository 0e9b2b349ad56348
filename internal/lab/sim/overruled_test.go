package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// leaveOnlyAnOrphan loses every member of the shard, after the last one has handed its copy on.
func (s scene) leaveOnlyAnOrphan() (keeper *machine) {
	survivor := s.machines[0]
	s.do(survivor.id, opWrite)
	s.destroy(s.machines[1].id, s.machines[2].id)
	for range 4 {
		s.addServer(survivor.region)
	}
	s.runFor(10 * time.Second)
	s.drain(survivor)
	s.killOnceHandedOn(survivor)
	s.stepUntil(func() bool { return survivor.gone })
	s.runFor(10 * time.Second)
	return s.awaitMachine(func(m *machine) bool { return m.disk.records[0].Orphan != 0 })
}

// recoverWithout recovers at servers that have not heard what the sleeper keeps.
func (s scene) recoverWithout(sleeper *machine) {
	s.stop(sleeper)
	at := s.other(sleeper).machine
	for _, p := range s.running() {
		s.stop(p.machine)
		p.disk.clusterConfig.Keepers = nil
		s.start(p.machine)
	}
	s.runFor(time.Minute)
	s.recoverTo(at.proc, make([]register.Version, len(s.objects)))
	s.runFor(time.Minute)
}

// requireFound wakes the sleeper and drains it, which must leave v on a majority, and the object as it was.
func (s scene) requireFound(sleeper *machine, v register.Version) {
	s.heal(sleeper)
	s.drain(sleeper)
	s.awaitDone(handoverLimit, "the drain", func() bool { return sleeper.gone })
	s.require(s.installed().Majority(func(id quorum.ServerID) bool { return s.hasFound(id, v) }), "the acknowledged value is gone")
	s.do(s.anyReady().id, opRead)
}

func (s scene) hasFound(id quorum.ServerID, v register.Version) bool {
	for name, o := range s.disks[id].others {
		if strings.HasPrefix(name, "lost+found/k0.") && bytes.Equal(o.Value.Data, v.Value.Data) {
			return true
		}
	}
	return false
}

func TestARecoveryWaitsForTheKeeperOfAnOrphan(t *testing.T) {
	play(t, func(s scene) {
		keeper := s.leaveOnlyAnOrphan()
		at := s.other(keeper)
		s.stop(keeper)
		s.runFor(time.Hour)
		s.hearEveryone(at)
		lost := quorum.Set(slices.Clone(at.node.Status().View(0).Members()))
		if _, err := at.node.Operator().Recover(lost); err == nil || !strings.Contains(err.Error(), keeper.id.String()) {
			s.failf("recover should ask for %v, and says: %v", keeper, err)
		}
		if _, err := at.node.Operator().Salvage(append(lost, keeper.id)); err != nil {
			s.failf("the keeper can't be named as lost: %v", err)
		}
		s.heal(keeper)
		s.runFor(10 * time.Second)
		s.recoverFromEverything(at)
		s.runFor(time.Minute)
		for _, m := range s.machines {
			s.require(len(m.disk.others) == 0 && m.disk.records[0].Orphan == 0, "a copy that was merged is saved again, or kept")
		}
	})
}

func TestARecoveryWaitsForAKeeperThatOnlyOtherServersKnowOf(t *testing.T) {
	play(t, func(s scene) {
		keeper := s.leaveOnlyAnOrphan()
		at := s.other(keeper).machine
		s.stop(keeper)
		s.stop(at)
		at.disk.clusterConfig.Keepers = nil
		s.start(at)
		s.requireAskedFor(keeper, at)
	})
}

func TestARecoveryWaitsForAKeeperAfterAPowerCut(t *testing.T) {
	play(t, func(s scene) {
		keeper := s.leaveOnlyAnOrphan()
		at := s.other(keeper).machine
		s.stop(keeper)
		for _, p := range s.running() {
			s.stop(p.machine)
			s.start(p.machine)
		}
		s.requireAskedFor(keeper, at)
	})
}

func (s scene) requireAskedFor(keeper, at *machine) {
	s.runFor(time.Minute)
	s.hearEveryone(at.proc)
	if _, err := at.proc.node.Operator().Salvage(at.proc.node.Status().View(0).Members()); err == nil || !strings.Contains(err.Error(), keeper.id.String()) {
		s.failf("recover should ask for %v, and says: %v", keeper, err)
	}
}

func TestAnOverruledOrphanIsSaved(t *testing.T) {
	play(t, func(s scene) {
		keeper := s.leaveOnlyAnOrphan()
		acknowledged := keeper.disk.objects[0]
		s.recoverWithout(keeper)
		s.requireFound(keeper, acknowledged)
	})
}

// The members answer the orphan, and no write gets through.
func TestAnOverruledOrphanIsKeptUntilItIsSaved(t *testing.T) {
	play(t, func(s scene) {
		keeper := s.leaveOnlyAnOrphan()
		acknowledged := keeper.disk.objects[0]
		s.recoverWithout(keeper)
		s.loses = func(k *packet) bool {
			r, ok := k.Body.(*node.Request)
			return ok && r.Op == node.Write
		}
		s.heal(keeper)
		s.runFor(time.Minute)
		s.stop(keeper)
		s.loses = nil
		s.requireFound(keeper, acknowledged)
	})
}

func TestAnOverruledMemberIsSaved(t *testing.T) {
	playWith(t, withServers(7), func(s scene) {
		member := s.member(0).machine
		s.do(member.id, opWrite)
		acknowledged := member.disk.objects[0]
		s.destroy(s.member(1).id, s.member(2).id)
		member.disk.lost = true // so that the operator names it
		s.recoverWithout(member)
		member.disk.lost = false
		s.loses = func(k *packet) bool {
			_, ok := k.Body.(*node.Request)
			return ok
		}
		s.heal(member)
		s.runFor(time.Minute)
		s.loses = nil
		s.requireFound(member, acknowledged)
	})
}

func TestAnOverruledWarmUpIsSaved(t *testing.T) {
	playWith(t, withServers(7), func(s scene) {
		members := slices.Clone(s.installed().Members)
		s.do(members[0], opWrite)
		acknowledged := s.member(0).disk.objects[0]
		s.drain(s.member(0).machine)
		newcomer := s.awaitMachine(func(m *machine) bool {
			return !slices.Contains(members, m.id) && slices.ContainsFunc(m.proc.unsynced, func(c change) bool { return c.object != nil })
		})
		p := newcomer.proc
		p.pause(time.Hour)
		s.destroy(members...)
		at := s.other(newcomer)
		s.runFor(time.Minute)
		at.liedUntil = s.now + time.Minute // gossip has given it up
		at.tell(slices.DeleteFunc(slices.Clone(at.members), func(m node.Member) bool { return m.ID == newcomer.id }))
		s.recoverTo(at, make([]register.Version, 1))
		s.runFor(time.Minute)
		view := at.node.Status().View(0) // the first that it hears on waking
		p.node.Receive(at.id, node.Envelope{Body: &node.Gossip{Views: []node.ShardView{{View: view}}}})
		s.requireFound(newcomer, acknowledged)
	})
}

func TestAnOverruledSetAsideDiskIsSaved(t *testing.T) {
	playWith(t, withServers(7), func(s scene) {
		member := s.member(0).machine
		s.do(member.id, opWrite)
		acknowledged := member.disk.objects[0]
		s.destroy(slices.Clone(s.installed().Members)...)
		s.restartWithDiskSetAside(member)
		keeper := s.machines[len(s.machines)-1]
		s.runFor(10 * time.Second)
		s.recoverWithout(keeper)
		s.loses = func(k *packet) bool { return k.from.id == keeper.id && is[*node.Request](k) }
		s.after(10*time.Second, func() { s.loses = nil }) // so that its farewell is over first
		s.requireFound(keeper, acknowledged)
	})
}
