package node

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// WorkingNearby reports whether the node has just worked for a shard whose quorum is near. No round trip
// hides the host's batching from such a call, so the host should do less of it.
func (n *Status) WorkingNearby() bool { return n.host.Now() < n.nearUntil }

// noteWork is called for each request, and each message of a read, write or update.
func (s *shard) noteWork(now time.Duration) {
	if now >= s.measureAt {
		s.measureAt = now + timing.NearCheck
		s.near = s.View().Current.Majority(func(id quorum.ServerID) bool {
			p := s.Peer(id)
			return !p.Down && p.RTT < timing.Near
		})
	}
	if s.near {
		s.node.nearUntil = now + timing.Near
	}
}
