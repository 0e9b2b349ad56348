package node

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// A server whose syncs take seconds can't keep its time bound ahead (timebound.go), and so hears most messages only after
// its next sync. If its peers' disks are quicker, it relays its clients' calls to them, and leaves updates to them.
// That is a hint, like every estimate of health. See journal/bugs/one-slow-disk-fails-calls.md.

// noteQuickerDisk is told what each peer reports of its syncs.
func (m *membership) noteQuickerDisk(theirs time.Duration) {
	if own := m.latestSync(); own >= timing.SlowSync && theirs < own/4 {
		m.slowUntil = m.Now() + timing.SlowSync
	}
}

// self is the estimate of this server's own health.
func (m *membership) self() health.Peer {
	p := health.Peer{Region: m.region, Sync: m.latestSync(), Sick: m.sickness.Cause}
	if m.hasSlowDisk() {
		p.Lag, p.SyncLag = timing.SlowSync, max(p.Sync, timing.SlowSync)
	}
	return p
}

func (m *membership) hasSlowDisk() bool { return m.Now() < m.slowUntil }

// reportedSync is what peers are told. They must hear of a very slow sync at once, and the mean is slow to learn.
func (s *scheduler) reportedSync() time.Duration {
	if latest := s.latestSync(); latest >= timing.SlowSync/4 {
		return max(latest, s.syncTime())
	}
	return s.syncTime()
}
