package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// starveAllBut loses the shard's values on their way to any server outside the home, but for one.
func (s farScene) starveAllBut(far *process) {
	s.loses = func(k *packet) bool {
		return k.Shard == 1 && s.disks[k.to].region != "a" && k.to != far.id && carriesValues(k.Envelope)
	}
}

// handOverBehind gives the far seat to a server that lacks a write, and goes on lacking it.
func (s farScene) handOverBehind() (home []*process, leaver *process) {
	home, leaver = s.members()
	s.starveAllBut(leaver)
	s.drain(leaver.machine)
	s.stepUntil(func() bool { return len(s.chains[1].proposals) > 0 })
	s.doTo(s.object, home[0].id, opWrite)
	s.stepUntil(func() bool { return !s.chains[1].installed.Has(leaver.id) })
	return home, leaver
}

func (s farScene) awaitFarCopy(at *process) {
	s.awaitDone(handoverLimit, "the far copy's catching up", func() bool {
		_, far := s.members()
		return far != nil && s.object.tagOn(far.disk) == s.object.told && at.node.Status().Health().Spaces[1].NoFarCopy == 0
	})
}

// A stopped server's disk is cleared for wiping only while no shard is degraded.
func (s farScene) requireShortOfFarCopy() {
	for _, p := range s.running() {
		h := p.node.Status().Health()
		s.require(slices.Contains(h.Degraded, 1) && h.Spaces[1].NoFarCopy == 1, fmt.Sprint(p, " counts a far copy that lacks a write"))
	}
}

// Only the disk's own record keeps a newcomer from warming from the copy.
func (s farScene) requireGapOn(d *disk) {
	s.require(d.records[1].StandsInFor != 0, "a disk that lacks a write calls its copy complete")
}

func TestANewFarCopyCountsOnlyOnceItHasCaughtUp(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, leaver := s.handOverBehind()
		_, successor := s.members()
		s.stop(leaver.machine)
		s.crash(successor.machine, ms)
		s.runFor(time.Minute)
		s.requireGapOn(successor.disk)
		s.requireShortOfFarCopy()
		s.loses = nil
		s.awaitFarCopy(home[0])
	})
}

func TestAFarCopyThatTakesItsSeatBackCountsOnlyOnceItHasCaughtUp(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, far := s.members()
		backfills := func(k *packet) bool {
			return k.Shard == 1 && is[*reconfig.List](k) && k.from.region != "a" && k.from.id != far.id
		}
		s.loses = func(k *packet) bool {
			return backfills(k) || k.Shard == 1 && k.to == far.id && carriesValues(k.Envelope)
		}
		s.crash(far.machine, 5*time.Second)
		s.stepUntil(func() bool { return far.disk.records[1].Consent != nil })
		s.doTo(s.object, home[0].id, opWrite)
		s.runFor(time.Minute)
		s.require(s.chains[1].installed.Has(far.id) && s.object.tagOn(far.disk) != s.object.told, "it has not come back without the write")
		s.requireGapOn(far.disk)
		s.requireShortOfFarCopy()
		s.loses = nil
		s.awaitFarCopy(home[0])
	})
}

// Five copies and three servers at home make two far copies. Only the one that is removed has confirmed the write.
func TestAFarCopyThatOutlastsAnotherCountsOnlyOnceItHasCaughtUp(t *testing.T) {
	outlasted := false
	for laggard := range 2 {
		playWithFarCopy(t, space.Region, 5, func(s farScene) {
			for _, m := range s.where("a")[:2] {
				s.drain(m)
				s.awaitDone(handoverLimit, "the drain", func() bool { return m.gone })
			}
			s.runFor(time.Minute)
			home, _ := s.members()
			far := slices.DeleteFunc(slices.Clone(s.chains[1].installed.Members), func(id quorum.ServerID) bool { return s.disks[id].region == "a" })
			s.starveAllBut(s.listener(far[1-laggard]))
			s.doTo(s.object, home[0].id, opWrite)
			s.askReplicas(home[0], 3)
			s.awaitDone(handoverLimit, "the removal", func() bool { return !s.chains[1].installed.Has(far[0]) || !s.chains[1].installed.Has(far[1]) })
			if s.runFor(20 * time.Second); s.chains[1].installed.Has(far[laggard]) {
				outlasted = true
				s.requireShortOfFarCopy()
				s.require(home[0].node.Status().View(1).Predecessors().Has(far[1-laggard]), "a recovery would not ask for the removed copy")
			}
			s.loses = nil
			s.awaitFarCopy(home[0])
			s.awaitDone(handoverLimit, "the fall to three copies", func() bool { return len(s.chains[1].installed.Members) == 3 })
		})
	}
	if !outlasted {
		t.Error("the laggard was removed both times")
	}
}

// Halfway through the move, the old home and the new one acknowledge writes without the far copy.
func TestAFarCopyThatAMovePassesByCountsOnlyOnceItHasCaughtUp(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, far := s.members()
		newHome := map[string]string{"b": "c", "c": "b"}[far.region]
		s.loses = func(k *packet) bool { return k.Shard == 1 && k.to == far.id && carriesValues(k.Envelope) }
		home[0].run(func() { home[0].node.Operator().MoveSpace("plaza", newHome, far.region, callLimit, func(error) {}) })
		s.stepUntil(func() bool { return s.regionsOf(s.chains[1].installed) == "abc" })
		home, _ = s.members()
		s.doTo(s.object, home[0].id, opWrite)
		s.runFor(time.Minute)
		s.require(s.chains[1].installed.Has(far.id) && !s.chains[1].installed.Has(home[0].id), "the move has not passed the far copy by")
		s.requireShortOfFarCopy()
		s.require(far.node.Status().View(1).Predecessors().Has(home[0].id), "a recovery would not ask for the old home's copy")
		s.loses = nil
		s.awaitDone(handoverLimit, "the catching up", func() bool { return far.node.Status().Health().Settled() })
		s.require(s.object.tagOn(far.disk) == s.object.told, "the far copy lacks the write")
	})
}

func TestTheLagCoversAFarCopyThatHasNotCaughtUp(t *testing.T) {
	playWithFarCopy(t, space.Zone, 3, func(s farScene) {
		began := s.now
		home, leaver := s.handOverBehind()
		lag := func() time.Duration { return home[0].node.Status().FarLags()["plaza"] }
		s.runFor(2 * time.Minute)
		s.require(!leaver.gone && s.object.tagOn(leaver.disk) == s.object.told, "the leaver has gone with the write")
		s.require(lag() >= 2*time.Minute, "the lag hides the handover")
		s.remove(leaver.machine, "runs out of notice")
		s.runFor(15 * time.Second)
		s.require(lag() >= s.now-began, "the lag is less than the age of a write that only the home has")
		s.loses = nil
		s.awaitFarCopy(home[0])
		s.awaitDone(handoverLimit, "the lag", func() bool { return lag() == 0 })
	})
}

// Each server that has had the seat since it last had a complete copy may be alone in having some write.
func TestARecoveryAsksForEveryFormerFarCopy(t *testing.T) {
	for votedOut := 1; votedOut <= 3; votedOut++ {
		playWithFarCopy(t, space.Region, 3, func(s farScene) {
			home, _ := s.members()
			s.loses = func(k *packet) bool { return k.Shard == 1 && is[*reconfig.List](k) && k.from.region != "a" }
			var down []*machine
			for range votedOut {
				_, far := s.members()
				s.doTo(s.object, home[0].id, opWrite)
				s.stop(far.machine)
				down = append(down, far.machine)
				s.runFor(time.Minute)
			}
			var lost quorum.Set
			for _, m := range s.where("a") {
				if m.proc.node.Status().Health().Load[m.id] > 0 {
					lost.Add(m.id)
				}
				s.remove(m, "is destroyed with its region")
			}
			for _, m := range down {
				p := s.anyReadyAfter(20 * time.Second)
				s.hearEveryone(p)
				named := slices.Clone(lost)
				for _, other := range down {
					if other != m {
						named.Add(other.id)
					}
				}
				s.requireRecoveryAsksFor(p, named, m)
			}
		})
	}
}

// handOnFarCopy has the far copy drain while the home is cut off, and be wiped as soon as it says that its data is safe.
func (s farScene) handOnFarCopy() (keeper *machine) {
	_, far := s.members()
	s.divide(time.Minute, func(m *machine) bool { return m.region == "a" })
	healed := s.now + time.Minute
	s.runFor(15 * time.Second)
	s.drain(far.machine)
	s.awaitDone(30*time.Second, "the handoff", func() bool { return handedOn(far.machine) })
	keeper = s.awaitMachine(func(m *machine) bool { return m.disk.records[1].Orphan != 0 })
	s.remove(far.machine, "runs out of notice")
	s.runFor(healed - s.now)
	return keeper
}

func TestAFarCopyThatWasHandedOnStaysUntilThereIsAnother(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, far := s.members()
		s.doTo(s.object, home[0].id, opWrite)
		s.starveAllBut(far)
		keeper := s.handOnFarCopy()
		s.runFor(2 * time.Minute)
		s.require(s.object.tagOn(keeper.disk) == s.object.told, "the write is only in the home")
		s.loses = nil
		s.awaitFarCopy(home[0])
		s.awaitDone(handoverLimit, "the orphan's release", func() bool { return keeper.disk.records[1].Orphan == 0 })
	})
}

// The keeper sleeps through a stand-in, a delete and its collection. Then it is the only server left outside the home.
func TestAnOldOrphanBecomesTheFarCopyWithoutAGapOrADeletedValue(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, _ := s.members()
		deleted := s.objects[2]
		s.doTo(s.object, home[0].id, opWrite)
		s.doTo(deleted, home[0].id, opWrite)
		keeper := s.handOnFarCopy()
		s.stop(keeper)
		s.awaitFarCopy(home[0])
		s.deleteAndCollectAt(home[0], deleted)
		s.require(!keeper.disk.objects[deleted.index].Tag.IsZero(), "the orphan has no deleted value")
		s.requireFarCopyOn(keeper)
		s.require(s.marks[string(reconfig.Sifted)] > 0 && keeper.disk.objects[deleted.index].Tag.IsZero(), "the deleted value has a vote")
	})
}

func (s farScene) deleteAndCollectAt(p *process, o *object) {
	s.doTo(o, p.id, opDelete)
	s.awaitDone(time.Hour, "the collection", func() bool { return p.disk.objects[o.index].Tag.IsZero() })
	s.runFor(5 * time.Second)
}

// requireFarCopyOn destroys every other server outside the home, and starts m.
func (s farScene) requireFarCopyOn(m *machine) {
	home, _ := s.members()
	for _, p := range s.running() {
		if p.region != "a" {
			s.remove(p.machine, "dies")
		}
	}
	s.start(m)
	s.awaitFarCopy(home[0])
	s.doTo(s.object, home[0].id, opWrite)
}

func TestAFormerFarCopyThatMissedACollectionIsTheFarCopyAgain(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, first := s.members()
		deleted := s.objects[2]
		s.doTo(s.object, home[0].id, opWrite)
		s.doTo(deleted, home[0].id, opWrite)
		s.stop(first.machine)
		s.awaitFarCopy(home[0])
		s.deleteAndCollectAt(home[0], deleted)
		s.requireFarCopyOn(first.machine)
		s.require(first.disk.objects[deleted.index].Tag.IsZero(), "the deleted value has a vote")
	})
}

func TestAStandInThatWasNeverFilledIsTheFarCopyAgain(t *testing.T) {
	playWithFarCopy(t, space.Region, 3, func(s farScene) {
		home, first := s.members()
		s.loses = func(k *packet) bool { return is[*reconfig.List](k) && k.from.region != "a" && k.from.id != first.id }
		s.stop(first.machine)
		s.doTo(s.object, home[0].id, opWrite)
		_, standIn := s.members()
		s.stop(standIn.machine)
		s.start(first.machine)
		s.awaitFarCopy(home[0])
		s.loses = nil
		s.require(standIn.disk.records[1].StandsInFor != 0, "the stand-in was filled")
		s.requireFarCopyOn(standIn.machine)
	})
}
