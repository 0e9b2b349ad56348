package sim

import (
	"testing"
	"time"
)

// The last member drains. Each of a client's updates fails, but makes it promise, which changes its copy.
// They come more often than the copy can be read.
func TestFailingUpdatesHoldUpNoSalvage(t *testing.T) {
	m := plain
	m.Objects, m.Limits.FetchNames = 6, 1
	playWith(t, m, func(s scene) {
		leaver := s.machines[0]
		for _, o := range s.objects {
			s.doTo(o, leaver.id, opWrite)
		}
		s.destroy(s.machines[1].id, s.machines[2].id)
		s.addServer(leaver.region)
		keeper := s.machines[1]
		s.runFor(time.Minute)
		leaver.route(keeper.id).calm = 400 * ms

		s.seed = updateSeeds
		s.createCounters()
		s.drain(leaver)
		for end := s.now + 30*time.Second; s.now < end; s.runFor(500 * ms) {
			s.attemptAt(leaver.proc, s.newCounterCall(s.counters[0], addTo), 200*ms)
		}
		for i := range m.Objects {
			s.require(keeper.disk.objects[i].Tag == leaver.disk.objects[i].Tag, "an acknowledged value is on the leaver alone")
		}
	})
}
