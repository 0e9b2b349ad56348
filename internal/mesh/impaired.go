package mesh

import (
	"slices"
	"time"
)

const (
	// lateBy is how much longer than its region's quickest a round trip must be to count as late.
	// A ping that is half as late on its way in is not prompt, so an equal delay each way never counts.
	lateBy = 150 * time.Millisecond
	// lateAfter is how long a ping says anything about its link.
	lateAfter = 250 * time.Millisecond
	// deafAfter is how long no peer may be heard. It is more than the gap between heartbeats, and than a TCP retransmission takes.
	deafAfter = 300 * time.Millisecond
	// inboundDrift is how much each ping may raise the quickest way in, in case the two clocks differ in rate.
	inboundDrift = 50 * time.Microsecond
)

// inbound follows the one-way delay of a peer's pings. They are stamped by the peer's
// monotonic clock, so only the excess over the quickest of them means anything.
type inbound struct {
	at          time.Duration // when the latest arrived
	least       time.Duration
	promptSince time.Duration // none since then has been late
}

func (in *inbound) add(stamp, arrivedAt time.Duration) {
	delay := arrivedAt - stamp
	if in.least += inboundDrift; in.at == 0 || delay < in.least {
		in.least = delay
	}
	if in.at == 0 || delay-in.least > lateBy/2 {
		in.promptSince = arrivedAt
	}
	in.at = arrivedAt
}

// promptFor reports whether the peer's pings have arrived in their usual time for so long.
func (in *inbound) promptFor(d, now time.Duration) bool {
	return now-in.at <= lateAfter && now-in.promptSince >= d
}

// Impaired reports whether this server alone has trouble in reaching its peers, so that its clients are better off at another.
func (m *Mesh) Impaired() bool { return m.sendsLate() || m.deaf() }

// deaf reports whether several peers owe an answer, and none at all has been heard lately.
func (m *Mesh) deaf() bool {
	now, owing := m.now(), 0
	heard := func(l *link) bool { return m.waited(l.heardAt, now) < deafAfter }
	for _, p := range *m.peers.Load() {
		p.mu.Lock()
		if p.asking && p.suspect.Load() && len(p.links) > 0 {
			owing++
		}
		hears := slices.ContainsFunc(p.links, heard)
		if p.mu.Unlock(); hears {
			return false
		}
	}
	return owing >= 2 && !m.pausedSince(now-deafAfter, now)
}

// sendsLate reports whether what this server sends is late in reaching most of its peers,
// while what they send arrives on time. The fault is then this server's alone. When the whole
// cluster is slow, as in an overload, both directions are late and no server is impaired.
func (m *Mesh) sendsLate() bool {
	now := m.now()
	late, others := 0, 0
	for _, p := range *m.peers.Load() {
		if p.measured.rtt.Load() == 0 { // it has no link, like most of a large fleet
			continue
		}
		p.mu.Lock()
		// A link that either end has stopped pinging says nothing.
		if l := p.lanes[LaneTag].link; l != nil && p.samples.count > 0 && now-min(l.pingedAt, l.inbound.at) <= lateAfter {
			took := p.samples.recent[(p.samples.count-1)%window]
			if l.unansweredAt != 0 {
				took = max(took, m.waited(l.unansweredAt, now))
			}
			if took > time.Duration(p.region.Load().least.Load())+lateBy && l.inbound.promptFor(max(took, lateAfter), now) {
				late++
			} else {
				others++
			}
		}
		p.mu.Unlock()
	}
	return late >= 2 && late >= 2*others
}
