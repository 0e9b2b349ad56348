package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// Tombstone GC changes the view, which costs a warming newcomer its copy. One whose
// chunks are far apart must still finish, while tombstones keep coming.
func TestDeletesDoNotStarveASlowNewcomer(t *testing.T) {
	m := plain
	m.Objects = maxObjects
	m.Limits.ListingPage, m.Limits.FetchNames, m.Limits.FetchBytes = maxObjects, 1, 1
	m.Padding = 40
	playWith(t, m, func(s scene) {
		for _, o := range s.objects {
			for len(s.disks[1].objects[o.index].Value.Data) < m.Padding {
				s.doTo(o, 1, opWrite)
			}
		}
		leaver := s.machines[2]
		s.mix.CopyRate = 1 // for the newcomer alone: a value in 40 s
		s.swap(leaver.proc)
		s.runFor(5 * time.Second)
		if moves := s.listener(1).node.Status().Health().Moves; len(moves) != 1 || moves[0].Out != leaver.id {
			s.failf("the dashboard would be told of the moves %v", moves)
		}
		for began := s.now; !leaver.gone; s.runFor(time.Second) {
			if s.do(1, opDelete); s.now-began > 20*time.Minute {
				s.failf("the shard has not moved, and its newcomer has started again %d times", s.marks[string(reconfig.Abandoned)])
			}
		}
	})
}

// A relay's probes are in a hurry, which is no reason for a stalled server to
// refuse them: whoever watches the refusals would take the stall for an overload.
func TestAStallRefusesNotEvenProbes(t *testing.T) {
	play(t, func(s scene) {
		s.addServer("a") // which is given no shard
		s.runFor(time.Second)
		for _, p := range s.running()[:3] {
			p.busyUntil = s.now + 300*ms
		}
		s.do(4, opRead)
		s.runFor(5 * time.Second)
		for _, p := range s.running() {
			if n := p.node.Status().Refused(); n > 0 {
				s.failf("%v has refused %d", p, n)
			}
		}
	})
}
