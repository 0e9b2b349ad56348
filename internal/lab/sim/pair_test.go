package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

func TestAChangeOfCopiesNeverDependsOnOneRegion(t *testing.T) {
	m := withHeartbeats(6, 3)
	m.Shards, m.Objects = 3, 3
	playWith(t, m, func(s scene) {
		for _, copies := range []int{5, 3} {
			s.do(1, opWrite)
			s.askReplicas(s.listener(1), copies)
			s.runFor(time.Second)
			s.await(time.Minute, s.wrongReplicas)
		}
		for _, c := range s.chains {
			for _, config := range c.configs {
				for _, region := range []string{"a", "b", "c"} {
					if !config.Majority(func(id quorum.ServerID) bool { return s.disks[id].region != region }) {
						s.failf("%v had no majority without region %s", short(config.Members), region)
					}
				}
			}
		}
	})
}

func TestAChangeOfCopiesSurvivesTheDeathOfEitherNewcomer(t *testing.T) {
	for _, secondDies := range []bool{true, false} {
		playWith(t, withHeartbeats(9, 3), func(s scene) {
			s.do(1, opWrite)
			var dying quorum.ServerID
			s.loses = func(k *packet) bool {
				if is[*reconfig.Invite](k) && dying == 0 {
					if dying = k.from.id; secondDies {
						dying = k.to
					}
				}
				return false
			}
			s.askReplicas(s.member(0), 5)
			s.stepUntil(func() bool { return dying != 0 })
			s.remove(s.listener(dying).machine, "dies")
			s.await(time.Minute, s.wrongReplicas)
			s.await(time.Minute, s.deadSeat)
			named := slices.ContainsFunc(s.chains[0].configs, func(c quorum.Config) bool { return c.Has(dying) })
			s.require(named != secondDies, "a newcomer should be seated only if both have consented")
			s.do(s.member(0).id, opRead)
		})
	}
}
