package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// recoverIntoOneRegion leaves shard 1 with one member, at home. It returns that, and the only server outside the home.
func (s homeTrial) recoverIntoOneRegion() (heir, abroad *process) {
	home, far := s.members()
	s.require(s.writesWithin(5*time.Second, home[0]), "the first write fails")
	s.destroy(home[1].id, far.id)
	s.runFor(30 * time.Second)
	s.recover(home[0], quorum.Set{home[1].id, far.id})
	return home[0], s.where("b")[0].proc
}

// The new far copy consents, and is frozen while a server at home joins instead.
func TestAFarCopyThatWasPassedOverJoinsLater(t *testing.T) {
	newHomeLayout("aaabb", space.Region).compare(t, t, func(s homeTrial) {
		heir, abroad := s.recoverIntoOneRegion()
		consented := func() bool { return abroad.disk.records[1].Consent != nil }
		if s.triggered {
			s.loses = func(k *packet) bool { return k.from == abroad && consented() }
			s.awaitDone(time.Minute, "its consent", consented)
			s.cutOff("b", 15*time.Second)
			s.runFor(14 * time.Second)
			s.require(len(heir.node.Status().View(1).Members()) == 2 && !heir.node.Status().View(1).Has(abroad.id), "it has not been passed over")
			s.loses = nil
		}
		s.runFor(time.Minute)
		s.expect(s.writesWithin(5*time.Second, heir), "the shard takes no write")
	})
}

// A former member hears from nobody that it may drop its copy, and is the best choice for a seat.
func playBesideAKeptCopy(t *testing.T, script func(s scene, keeper, leaver *machine)) {
	play(t, func(s scene) {
		keeper := s.machines[0]
		s.do(keeper.id, opWrite)
		s.loses = func(k *packet) bool { return k.to == keeper.id && is[*reconfig.IsInstalled](k) }
		s.addServer("a")
		taker := s.machines[3]
		s.runFor(5 * time.Second)
		members := s.reachableMembers(nil, taker.proc)
		members[slices.IndexFunc(members, func(m node.Member) bool { return m.ID == keeper.id })].State = placement.Leaving
		taker.proc.liedUntil = s.now + 5*time.Second
		taker.proc.tell(members)
		s.runFor(10 * time.Second)
		s.require(!s.installed().Has(keeper.id), "the keeper still has its seat")
		script(s, keeper, s.machines[1])
	})
}

func TestThePlanPassesOverAServerThatKeepsRefusing(t *testing.T) {
	playBesideAKeptCopy(t, func(s scene, keeper, leaver *machine) {
		s.addServer("a")
		s.machines[4].fullness = node.DiskNearlyFull // and so the last choice
		s.drain(leaver)
		s.awaitDone(30*time.Second, "the drain", func() bool { return leaver.gone })
		s.require(slices.Equal(keeper.proc.node.Status().RefusedShards().Shards(), []quorum.Shard{0}), "the keeper doesn't say what it refuses")
	})
}

func TestAServerThatHasRefusedIsChosenOnceItIsAble(t *testing.T) {
	playBesideAKeptCopy(t, func(s scene, keeper, leaver *machine) {
		s.drain(leaver)
		s.awaitDone(30*time.Second, "the refusal", func() bool { return keeper.proc.node.Status().RefusedShards() != "" })
		s.runFor(5 * time.Second)
		s.loses = nil
		s.awaitDone(30*time.Second, "the drain", func() bool { return leaver.gone })
	})
}
