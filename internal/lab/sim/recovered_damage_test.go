package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// The only survivor can't read a value. A newcomer lacks the version until it takes the tag alone, which
// is no sign that the write never finished. To withhold the object for that would leave it without a quorum.
func TestAValueThatIsDamagedAfterARecoveryCanBeOverwritten(t *testing.T) {
	for wait := time.Duration(0); wait < 8*time.Second; wait += 2 * time.Second {
		overwriteAfterRecovery(t, wait)
	}
}

func overwriteAfterRecovery(t *testing.T, wait time.Duration) {
	play(t, func(s scene) {
		const name = "mass/0"
		survivor := s.machines[0]
		do := func(op node.Op) (status register.Status) {
			ended := false
			survivor.proc.run(func() {
				req := node.Request{Op: op, Name: name, Value: counterValue(1), Timeout: 2 * time.Second}
				survivor.proc.do(req, func(r node.Reply) { status, ended = r.Status, true })
			})
			s.stepUntil(func() bool { return ended })
			return status
		}
		s.require(do(node.Write) == register.OK, "the first write failed")
		s.destroy(s.machines[1].id, s.machines[2].id)
		s.addServer(survivor.region)
		s.runFor(time.Minute)
		stored := survivor.disk.others[name]
		stored.damaged = true
		survivor.disk.others[name] = stored
		s.recoverFromEverything(survivor.proc)
		s.stepUntil(func() bool { return len(s.installed().Members) == 2 })
		s.runFor(wait)
		s.require(do(node.Write) == register.OK, "the object can't be overwritten")
	})
}
