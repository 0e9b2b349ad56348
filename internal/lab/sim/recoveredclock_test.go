package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/clock"
)

// A power cut destroys two of three disks. The survivor starts with a fast clock, beside two empty servers whose clocks are right.
func TestARecoveryDoesNotConfirmOneFastClock(t *testing.T) {
	m := plain
	m.Walls, m.Skew = wrongMinority, clock.Tolerance
	for _, fast := range []time.Duration{0, 2 * time.Hour} {
		playWith(t, m, func(s scene) {
			survivor := s.machines[0]
			s.awaitTime()
			s.runFor(3 * time.Second) // in which all save the time
			s.stop(survivor)
			s.destroy(2, 3)
			survivor.wallError, s.noOperator = fast, true
			s.start(survivor)
			s.addServer(survivor.region)
			s.addServer(survivor.region)
			s.runFor(15 * time.Second)

			s.mix.Walls = setRight // so that the oracle leaves a lead to this test
			s.acceptLossAt(survivor)
			s.runFor(30 * time.Second)
			for _, p := range s.running() {
				s.require(fast > 0 || p.TimeConfirmed(), "the time is in doubt, though every clock is right")
				if lead := p.keeper.At(p.timer()) - s.epoch - s.now; p.TimeConfirmed() && lead > earliness {
					s.require(fast > 0, "the time is ahead, though every clock is right")
					s.failf("%v has confirmed a time that is %v ahead", p, lead)
				}
			}
		})
	}
}
