package sim

import (
	"slices"
	"testing"
	"time"
)

// recoverAlone restarts an only heir on an unproven disk, and runs the command that it asks for.
func (s scene) recoverAlone(heir *machine) {
	heir.proven, s.noOperator = false, true
	s.start(heir)
	s.runFor(10 * time.Second)
	heir.proc.run(heir.proc.node.Operator().BeginRecovery)
	s.awaitDone(time.Minute, "the recovery", func() (done bool) {
		heir.proc.run(func() {
			_, err := heir.proc.node.Operator().Recover(heir.proc.node.Status().View(0).Members())
			done = err == nil
		})
		return done
	})
	s.runFor(5 * time.Second)
}

// rollBackOnlyHeir has an only heir's disk go back while the later members, which have x at 2, are down. It is recovered,
// and sets x to 3, as the only server that knows of that. The disk has forgotten some recoveries and starts.
func (s scene) rollBackOnlyHeir(lostRecoveries, lostStarts int) (heir *machine, later []*machine) {
	heir = s.machines[0]
	s.setX(heir, 1)
	s.destroy(2, 3)
	s.acceptLossAt(heir)
	snapshot := heir.disk.clone()
	for range lostRecoveries {
		s.stop(heir)
		s.recoverAlone(heir)
	}
	s.addServer(heir.region)
	s.addServer(heir.region)
	s.runFor(30 * time.Second)
	later = slices.Clone(s.machines[1:])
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
	*heir.disk = *snapshot
	heir.disk.old = true
	s.recoverAlone(heir)
	s.setX(heir, 3)
	return heir, later
}

// startAll starts each machine, and first kills it if it runs.
func (s scene) startAll(machines ...*machine) {
	for _, m := range machines {
		if m.proc != nil {
			s.stop(m)
		}
		s.start(m)
	}
}

func TestLaterMembersHearOfTheRecoveryOfAnOldOnlyHeir(t *testing.T) {
	for lostStarts := range 3 {
		play(t, func(s scene) {
			heir, _ := s.rollBackOnlyHeir(0, lostStarts)
			s.startAll(s.machines...)
			s.runFor(2 * time.Minute)
			s.require(!heir.gone, "the heir has lost its disk")
			for _, m := range s.machines {
				s.requireCount(m, 3)
				s.require(heir.proc.node.Status().View(0).Has(m.id), "a later member has no seat again")
			}
		})
	}
}
