package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
)

// One member reboots with an honest disk, while another sets its disk aside and runs on under a new id.
func TestARebootedServerAwaitsNoDiskThatIsSetAside(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		play(t, func(s scene) {
			steady, honest, old := s.member(0).machine, s.member(1).machine, s.member(2).machine
			s.do(steady.id, opWrite)
			s.stop(honest)
			s.remove(old, "is refused")
			s.restartWithDiskSetAside(old)
			honest.proven, s.noOperator = !reboots, true
			s.start(honest)
			s.runFor(2 * time.Minute)
			if status := s.read(steady); status != register.OK {
				s.require(reboots, "a read fails after a mere restart")
				t.Errorf("three servers have run for two minutes, and a read ends as %s: %v", statusNames[status], steady.proc.node.Waits())
			}
		})
	}
}

// A server was started from a copy of a member's disk. That member is later only down, and may have what the rebooted one lacks.
func TestARebootedServerAwaitsADiskWhoseCopyIsSetAside(t *testing.T) {
	play(t, func(s scene) {
		steady, rebooted, original := s.member(0).machine, s.member(1).machine, s.member(2).machine
		s.do(steady.id, opWrite)
		s.restartWithDiskSetAside(original)
		s.runFor(5 * time.Second)
		s.stop(rebooted)
		s.stop(original)
		rebooted.proven, s.noOperator = false, true
		s.start(rebooted)
		s.runFor(2 * time.Minute)
		s.require(!rebooted.proc.node.DiskProven(), "the original has been forgotten")
	})
}
