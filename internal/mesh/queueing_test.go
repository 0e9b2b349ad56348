package mesh

import (
	"math/rand/v2"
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

func TestJitterIsNoQueueAndHidesNone(t *testing.T) {
	const ms, least, jitter, pings = time.Millisecond, 40 * time.Millisecond, 60 * time.Millisecond, 1000
	m, peers, r := &Mesh{}, map[quorum.ServerID]*peer{}, &region{}
	r.least.Store(int64(least))
	for id := range quorum.ServerID(4) {
		p := &peer{}
		p.region.Store(r)
		p.lanes[LaneTag].link = &link{}
		peers[id+1] = p
	}
	m.peers.Store(&peers)
	dice := rand.New(rand.NewPCG(1, 2))
	alarms := func(queue time.Duration) (n int) {
		for range pings {
			for id := range quorum.ServerID(len(peers)) {
				peers[id+1].samples.add(least + queue + time.Duration(dice.Int64N(int64(jitter))))
			}
			if m.queueingAt(0) > 15*ms {
				n++
			}
		}
		return n
	}
	if calm, queued := alarms(0), alarms(60*ms); calm > pings/100 || queued < pings*95/100 {
		t.Errorf("of %d pings, %d showed a queue that wasn't there, and %d one that was", pings, calm, queued)
	}
}
