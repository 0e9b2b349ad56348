package sim

import (
	"slices"
	"testing"
	"time"
)

// An only heir's disk goes back while the later members are down. It is recovered, and is then the only server that knows of that.
func TestLaterMembersHearOfTheRecoveryOfAnOldOnlyHeir(t *testing.T) {
	for lostStarts := range 3 {
		play(t, func(s scene) {
			heir := s.machines[0]
			s.setX(heir, 1)
			s.destroy(2, 3)
			s.addServer(heir.region)
			s.addServer(heir.region)
			s.runFor(15 * time.Second)
			s.chains = nil
			s.require((&eras{world: s.world}).operate(heir.proc), "no view was forced")
			s.stepUntil(heir.isAQuorum)
			snapshot, later := heir.disk.clone(), slices.Clone(s.machines[1:])
			s.runFor(10 * time.Second)
			for range lostStarts {
				s.stop(heir)
				s.start(heir)
				s.runFor(10 * time.Second)
			}
			s.setX(heir, 2)
			s.runFor(10 * time.Second)
			for _, m := range s.machines {
				s.stop(m)
			}
			*heir.disk, heir.proven, s.noOperator = *snapshot, false, true
			heir.disk.old = true
			s.start(heir)
			s.runFor(10 * time.Second)
			heir.proc.run(heir.proc.node.BeginRecovery)
			s.awaitDone(time.Minute, "the recovery", func() (done bool) {
				heir.proc.run(func() {
					_, err := heir.proc.node.Recover(heir.proc.node.View(0).Members())
					done = err == nil
				})
				return done
			})
			s.runFor(5 * time.Second)
			s.setX(heir, 3)
			s.stop(heir)
			s.start(heir)
			for _, m := range later {
				s.start(m)
			}
			s.runFor(2 * time.Minute)
			s.require(!heir.gone, "the heir has lost its disk")
			for _, m := range s.machines {
				s.requireCount(m, 3)
				s.require(heir.proc.node.View(0).Has(m.id), "a later member has no seat again")
			}
		})
	}
}
