package outside

import (
	"math/rand/v2"
	"testing"
	"time"
)

// TestAWrongClockLeavesNothingBehind restarts servers with clocks that are hours or days
// out, and then sets the clocks right. Every operation must work again soon afterwards,
// whatever times the wrong clocks have put into tags, tag ranges and records of updates.
func TestAWrongClockLeavesNothingBehind(t *testing.T) {
	needLong(t)
	eachSeed(t, func(t *testing.T, r *rand.Rand, sh shape) {
		c := startCluster(t, evidence(t), sh)
		c.timeout = generous
		l := startLoad(t, c.site)
		l.startAtomics()
		storm := newChaos(c, l)
		setClock := func(s *server, wrong time.Duration) {
			storm.note("%s: its clock is out by %v", s.name, wrong)
			s.clockError.Store(int64(wrong))
			storm.restart(s, r)
			storm.awaitReady()
			time.Sleep(3 * time.Second)
		}
		servers := c.all()[:1+r.IntN(2)]
		for _, s := range servers {
			setClock(s, []time.Duration{time.Hour, 240 * time.Hour, -time.Hour}[r.IntN(3)])
		}
		for _, s := range servers {
			setClock(s, 0)
		}
		c.await("the cluster to settle", c.settled)
		time.Sleep(generous)
		healed := l.now()
		time.Sleep(5 * time.Second)
		l.halt()
		l.checkNoneFailed(healed, func(op) bool { return true })
		storm.finish(l)
	})
}
