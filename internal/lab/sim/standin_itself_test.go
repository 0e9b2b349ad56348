package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
)

// A member crashes, and comes back with amnesia in the shard. Its stand-in dies before its backfill
// has ended, and the first server is invited to stand in. With no further fault the shard must settle.
func TestAServerThatStandsInForItselfSettles(t *testing.T) {
	playWith(t, withHeartbeats(4, 1), func(s scene) {
		owner, observer := s.member(0).machine, s.member(1)
		s.do(observer.id, opWrite)
		standIn := s.voteOut(owner.proc, time.Hour)
		s.loses = func(k *packet) bool { // its backfill takes a while, as that of a large shard does
			return k.to == standIn.id && is[*reconfig.Values](k)
		}
		s.stop(owner)
		s.forgetShard(owner, 0, 1000)
		s.start(owner)
		s.runFor(35 * time.Second) // a server that holds no shard is established after 30 s

		s.chains[0].leap = 1 << 40 // or the oracle ends the run at once, since the view doesn't mark its stand-in
		standIn.pause(time.Hour)
		s.runFor(1500 * ms)
		s.remove(standIn.machine, "has died")
		s.require(s.installed().Has(owner.id), "the first server has no seat")

		s.do(observer.id, opDelete)
		s.grain = 500 * ms
		s.runFor(30 * time.Minute)
		if h := observer.node.Status().Health(); !h.Settled() || s.objects[0].collected.IsZero() {
			c := observer.node.Status().View(0).Current
			s.failf("the shard is on %v with the marks %v.\nAfter 30 minutes: settled=%v, moving=%d, tombstone collected=%v",
				quorum.View{Current: c}, c.StandIns, h.Settled(), h.Moving, !s.objects[0].collected.IsZero())
		}
	})
}
