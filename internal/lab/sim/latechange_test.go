package sim

import (
	"testing"
	"time"
)

// A server is paused just after it is asked for three copies, and the answers to its query wait for it.
// Once its caller has given up, a write could undo the next change that the caller makes.
func TestAChangeOfCopiesIsNotWrittenAfterItsDeadline(t *testing.T) {
	m := plain
	m.Servers = 6
	playWith(t, m, func(s scene) {
		late := s.member(0)
		s.askReplicas(late, 3)
		s.runFor(7 * ms) // the query has left, and no answer has come
		late.pause(4 * time.Second)
		s.runFor(10 * time.Second)
		s.require(late.disk.clusterConfig.Replication.Version == 0, "a change was written after its deadline")
	})
}
