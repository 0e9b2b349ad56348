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

// The pause ends before the deadline. The caller hung up during it, which the server learns only after it has read the answers.
func TestAChangeOfCopiesCanBeWithdrawnAfterAPause(t *testing.T) {
	for _, withdrawn := range []bool{true, false} {
		m := plain
		m.Servers = 6
		playWith(t, m, func(s scene) {
			late, withdraw := s.member(0), func() {}
			late.run(func() { withdraw = late.node.Operator().SetReplicas(3, 15*time.Second, func(error) {}) })
			s.runFor(7 * ms) // the query has left, and no answer has come
			late.pause(3 * time.Second)
			s.runFor(3*time.Second + ms)
			if withdrawn {
				late.run(withdraw)
			}
			s.runFor(15 * time.Second)
			written := late.disk.clusterConfig.Replication.Version > 0
			s.require(!withdrawn || !written, "a change was written on answers from before the pause")
			s.require(withdrawn || written, "a change whose caller waited was not written")
		})
	}
}
