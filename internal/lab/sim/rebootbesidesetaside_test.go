package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// One member reboots with an honest disk, while another sets its disk aside and runs on under a new id.
func TestARebootedServerAwaitsNoDiskThatIsSetAside(t *testing.T) {
	bug := openbug.Expect(t, "reboot-beside-death-waits")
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
				bug.Errorf("three servers have run for two minutes, and a read ends as %s: %v", statusNames[status], steady.proc.node.Waits())
			}
		})
	}
}
