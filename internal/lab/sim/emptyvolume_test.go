package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// The newcomer never heard of the restart, and takes its own part of the shards at once. The rest are its neighbours' to take.
func TestARestartThatComesBackEmptyAtANewAddressIsNotAwaited(t *testing.T) {
	m := withHeartbeats(9, 3)
	m.Shards = 32
	playWith(t, m, func(s scene) {
		old, other := s.member(0), s.member(1)
		s.do(old.id, opWrite)
		old.run(old.node.Operator().Restart)
		s.runFor(time.Second)
		s.remove(old.machine, "loses its volume")
		s.runFor(time.Second)
		s.addServer(old.region)
		s.awaitDone(15*time.Second, "its replacement", func() bool {
			return !slices.ContainsFunc(other.node.Status().Views(), func(v quorum.View) bool { return v.Has(old.id) })
		})
	})
}
