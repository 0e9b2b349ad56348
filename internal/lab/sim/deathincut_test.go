package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestAServerThatDiesDuringACutGetsAStandInAfterTheHeal(t *testing.T) {
	bug := openbug.Expect(t, "death-during-cut-keeps-seats")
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
				bug.Error("4 s after its region is back, the dead server still has its seat")
			}
			s.awaitDone(2*time.Minute, "its replacement", func() bool { return !s.installed().Has(victim.id) })
		})
	}
}
