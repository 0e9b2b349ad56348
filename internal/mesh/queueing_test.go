package mesh

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestOnlyADelayToMostPeersIsAQueueInOurLink(t *testing.T) {
	const ms, least = time.Millisecond, 40 * time.Millisecond
	for want, delays := range map[time.Duration][]time.Duration{30 * ms: {30 * ms, 50 * ms, 70 * ms}, ms: {ms, 90 * ms, 90 * ms}, 0: {90 * ms}} {
		m, peers, r := &Mesh{}, map[quorum.ServerID]*peer{}, &region{}
		r.least.Store(int64(least))
		for i, delay := range delays {
			p := &peer{}
			p.region.Store(r)
			p.samples.add(least + delay)
			p.lanes[LaneTag].link = &link{pingedAt: time.Minute}
			peers[quorum.ServerID(i+1)] = p
		}
		m.peers.Store(&peers)
		if got, stale := m.queueingAt(time.Minute), m.queueingAt(time.Hour); got != want || stale != 0 {
			t.Errorf("delays of %v make a queue of %v, and of %v when they are old", delays, got, stale)
		}
	}
}
