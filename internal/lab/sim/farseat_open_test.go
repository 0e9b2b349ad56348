package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestAFarCopysDrainEndsWhileItsHomeIsDark(t *testing.T) {
	bug := openbug.Expect(t, "far-copy-drain-never-ends")
	newHomeLayout("aaabbc", space.Zone).compare(t, bug, func(s homeTrial) {
		_, far := s.members()
		if s.triggered {
			for _, m := range s.where("a") {
				s.stop(m)
			}
		}
		s.runFor(10 * time.Second)
		s.drain(far.machine)
		s.runFor(2 * time.Minute)
		s.require(!s.installed().Has(far.id), "the leaver still has a seat in the default space")
		s.expect(far.gone, "after two minutes, the drain has not ended")
	})
}

func TestAServerThatJoinsDuringACutLeavesTheFarCopyAbroad(t *testing.T) {
	l := newHomeLayout("aaa", space.Zone)
	l.Spaces[0].Shards = 6
	l.compare(t, t, func(s homeTrial) {
		s.addServer("b")
		s.awaitDone(handoverLimit, "the far copy", s.hasEveryFarCopy)
		s.runFor(20 * time.Second)
		s.cutOff("b", time.Hour)
		s.runFor(12 * time.Second)
		if s.triggered {
			s.addServer("a")
			s.cutOff("b", time.Hour)
		}
		s.runFor(time.Minute)
		s.expect(s.hasEveryFarCopy(), "a shard has every copy at home")
	})
}

func TestARestartDuringALongCutLeavesTheFarCopyAbroad(t *testing.T) {
	newHomeLayout("aaab", space.Zone).compare(t, t, func(s homeTrial) {
		s.cutOff("b", time.Hour)
		s.runFor(12 * time.Second)
		for _, m := range s.where("a") {
			if s.triggered && !s.chains[1].installed.Has(m.id) {
				s.crash(m, time.Second)
			}
		}
		s.grain = 100 * ms
		s.runFor(timing.DarkRegion + time.Minute)
		s.expect(s.hasEveryFarCopy(), "a shard has every copy at home")
	})
}

func (s homeTrial) hasEveryFarCopy() bool {
	for _, chain := range s.chains[s.mix.Shards:] {
		if s.regionsOf(chain.installed) != "aab" {
			return false
		}
	}
	return true
}
