package node

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// wayProbe sets these probes' numbers apart from the prober's. The other bits say when one was sent.
const wayProbe = 1 << 63

// way says whether values get to a server and back. Heartbeats are too small to show that.
type way struct {
	askedAt   time.Duration
	carriedAt time.Duration // when the latest probe was sent that was answered in time
}

// carried reports whether a large probe has been answered that was sent since then. If not, it sends one.
func (m *membership) carried(id quorum.ServerID, since time.Duration) bool {
	now, to := m.Now(), &m.server(id).way
	if to.carriedAt != 0 && to.carriedAt >= since {
		return true
	}
	if to.askedAt < since || now-to.askedAt >= timing.Resend {
		to.askedAt = now
		m.host.Send(id, Envelope{Body: &health.Probe{Seq: wayProbe | uint64(now), Large: true}})
	}
	return false
}

// noteCarried reports whether p answers one of these probes.
func (m *membership) noteCarried(from quorum.ServerID, p *health.Probe) bool {
	if p.Answer == nil || p.Seq&wayProbe == 0 {
		return false
	}
	sentAt, to := time.Duration(p.Seq&^wayProbe), &m.server(from).way
	if sentAt <= to.askedAt && m.Now()-sentAt < timing.Stall {
		to.carriedAt = max(to.carriedAt, sentAt)
	}
	return true
}
