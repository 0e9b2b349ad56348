package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// The first run only finds out which members stay. In the second, those have damage that nobody has noticed.
func TestFewerCopiesDoNotLoseTheLastReadableValue(t *testing.T) {
	m := plain
	m.Replicas, m.Servers = 5, 5
	var staying []quorum.ServerID
	for range 2 {
		playWith(t, m, func(s scene) {
			s.do(1, opWrite)
			s.runFor(time.Second)
			for _, id := range staying {
				s.disks[id].damaged[0] = s.objects[0].told
			}
			s.askReplicas(s.member(0), 3)
			s.awaitDone(time.Minute, "the change", func() bool { return len(s.installed().Members) == 3 })
			s.await(settleLimit, s.unsettled)
			for _, id := range staying {
				s.require(s.installed().Has(id), "other members have stayed this time")
			}
			staying = s.installed().Members
			s.runFor(5 * time.Second)
			s.do(staying[0], opRead)
		})
	}
}

// As above, but each member that stays is killed and started again as soon as it has synced a smaller view.
func TestFewerCopiesDoNotLoseTheLastReadableValueAcrossRestarts(t *testing.T) {
	m := plain
	m.Replicas, m.Servers = 5, 5
	var staying []quorum.ServerID
	for range 2 {
		playWith(t, m, func(s scene) {
			s.do(1, opWrite)
			s.runFor(time.Second)
			sizes := map[quorum.ServerID]int{}
			for _, id := range staying {
				s.disks[id].damaged[0], sizes[id] = s.objects[0].told, 5
			}
			s.askReplicas(s.member(0), 3)
			for end := s.now + 30*time.Second; s.now < end; s.runFor(ms / 10) {
				for _, id := range staying {
					if n := len(s.disks[id].records[0].View.Newest().Members); n < sizes[id] {
						stayer := s.listener(id).machine
						s.stop(stayer)
						s.start(stayer)
						sizes[id] = n
					}
				}
			}
			staying = s.installed().Members
			s.require(len(staying) == 3, "the change has not ended")
			readable := func(m *machine) bool { return m.disk.objects[0].Tag == s.objects[0].told && !m.disk.unreadable(0) }
			if !slices.ContainsFunc(s.machines, readable) {
				t.Error("two servers could read an acknowledged value, and have dropped it. No disk has it now")
			}
		})
	}
}
