package sim

import (
	"testing"
	"time"
)

// A member is replaced while it is down, and reboots with a slow disk. All that it has to catch up on is the view.
// If it were proven before that is synced, a restart would let it vote in the old view with whatever the disk has.
func TestADiskIsProvenOnlyOnceWhatItHasLearntIsSynced(t *testing.T) {
	m := plain
	m.Servers = 4
	playWith(t, m, func(s scene) {
		old := s.member(0).machine
		s.do(old.id, opWrite)
		s.stop(old)
		s.awaitDone(time.Minute, "the swap", func() bool { return !s.installed().Has(old.id) })
		s.runFor(5 * time.Second)
		old.proven, s.calmSync = false, time.Second
		s.start(old)
		for end := s.now + time.Minute; !old.proc.node.Status().DiskProven(); s.runFor(ms) {
			s.require(s.now < end, "the disk has not caught up")
		}
		s.require(!old.disk.records[0].View.Has(old.id), "the disk is proven, and still says that it has a seat")
	})
}
