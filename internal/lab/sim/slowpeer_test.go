package sim

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// Gossip lists the slow member only after the search for it has ended. It may be the only one to know that the disk has gone back.
func TestARestartedServerWaitsForAMemberThatIsListedLate(t *testing.T) {
	m := plain
	m.Replicas, m.Servers = 5, 5
	playWith(t, m, func(s scene) {
		restarted, late, slow := s.machines[0], s.machines[2:], s.machines[4]
		s.stop(restarted)
		for _, m := range late {
			s.stop(m)
		}
		s.start(restarted)
		s.runFor(timing.SlowPeer / 3)

		s.loses = func(k *packet) bool {
			return k.from.id == slow.id && k.to == restarted.id || k.from.id == restarted.id && k.to == slow.id
		}
		s.start(slow)
		s.runFor(timing.SlowPeer / 10)
		s.start(late[0])
		s.start(late[1])
		s.runFor(timing.SlowPeer / 3)
		s.require(restarted.proc.node.Status().Muted(0), "the server votes before a running member has checked its disk")
		s.loses = nil
		s.awaitDone(bootstrapLimit, "the check", func() bool { return !restarted.proc.node.Status().Muted(0) })
	})
}
