package sim

import (
	"testing"
	"time"
)

func TestAServerThatDiesDuringACutGetsAStandInAfterTheHeal(t *testing.T) {
	const dark = 20 * time.Second
	m := plain
	m.Servers, m.Regions, m.Silence = 6, 3, 800*ms
	for _, cutOff := range []bool{false, true} {
		playWith(t, m, func(s scene) {
			victim := s.member(2).machine
			for _, inside := range s.machines {
				for _, outside := range s.machines {
					if cutOff && inside.region == victim.region && outside.region != victim.region {
						s.cutBothWays(inside, outside, dark)
					}
				}
			}
			s.runFor(dark - time.Second)
			s.stop(victim)
			s.runFor(5 * time.Second)
			seated := s.installed().Has(victim.id)
			s.require(cutOff || !seated, "with no cut, the dead server keeps its seat")
			if seated {
				t.Error("4 s after its region is back, the dead server still has its seat")
			}
			s.awaitDone(2*time.Minute, "its replacement", func() bool { return !s.installed().Has(victim.id) })
		})
	}
}

// The links between regions stall again and again, as on starved machines. No stall is long enough to be called a cut.
func TestStandInsReplaceADeadServerBetweenStallsOfTheNetwork(t *testing.T) {
	playWith(t, withHeartbeats(12, 3), func(s scene) {
		victim := s.member(2).machine
		for _, p := range s.running() {
			p.liedUntil = s.now + time.Hour // the plan stays out of it, as when its copies take minutes
		}
		for round := range 6 {
			s.cutOffFor(2*time.Second, func(m *machine) bool { return m.region == victim.region })
			if round == 3 {
				s.remove(victim, "runs out of notice")
			}
			s.runFor(5 * time.Second)
		}
		s.require(!s.installed().Has(victim.id), "15 s after its death, the server still has its seat")
	})
}

// A switch fails, and one server's links heal long before the others'.
func TestStandInsLeaveARegionAloneWhileMostOfItIsMissing(t *testing.T) {
	m := withHeartbeats(12, 3)
	m.Shards = 16
	playWith(t, m, func(s scene) {
		first := s.machines[0]
		for _, inside := range s.machines {
			if inside.proc.liedUntil = s.now + time.Hour; inside == first {
				s.cutOffFor(10*time.Second, func(m *machine) bool { return m == inside })
			} else if inside.region == first.region {
				s.cutOffFor(25*time.Second, func(m *machine) bool { return m == inside })
			}
		}
		s.runFor(24 * time.Second)
		s.require(s.standIns() == 0, "the first server to return has convicted its neighbours")
	})
}

func (s scene) cutOffFor(d time.Duration, inside func(*machine) bool) {
	for _, a := range s.machines {
		for _, b := range s.machines {
			if inside(a) && !inside(b) {
				s.cutBothWays(a, b, d)
			}
		}
	}
}
