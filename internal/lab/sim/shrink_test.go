package sim

import (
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
