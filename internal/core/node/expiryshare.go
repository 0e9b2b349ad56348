package node

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// An expiry in a sequenced place may take a ballot, which costs every member of the shard as much as several calls.
// So a server has fewer under way while clients would wait behind them, here or at another member.
// That member may have all the clients, and since a quorum can do without it, nothing else would slow this one down.
const (
	pressedExpiring = 16
	// From a stall of timing.SickLate, that is halved for each stallStep more, down to one.
	// With a single threshold, a server that was just below it started enough to fail calls.
	stallStep = timing.SickLate / 4
	// mostYielded is how far a lasting load may leave a shard behind, in microseconds, unless a member is starved.
	mostYielded = 6 * mostOverdue
)

// yielded is how much of maxExpiring a shard leaves unused. What watchers wait for yields less.
// A shard that is short of room yields nothing, since its puts would soon be refused.
func (x *expirer) yielded(s *shard, followed bool) int {
	if !s.Sequenced() || s.shortOfRoom() {
		return 0
	}
	c, beyond := s.Copy(), x.worstStall(s)-timing.SickLate
	watched := followed || c.Feed.Followed(0)
	switch starved := beyond >= 0; {
	case starved && !watched:
		return maxExpiring - max(pressedExpiring>>(beyond/stallStep), 1)
	case starved, !watched && x.host.Pressure().Queued() && c.Expiry.Next() >= x.host.Time()-mostYielded:
		return maxExpiring - pressedExpiring
	}
	return 0
}

// worstStall is how late the timers of a shard's members are apt to ring. Their heartbeats say so.
func (x *expirer) worstStall(s *shard) time.Duration {
	worst := x.heartbeats.prober.currentStall()
	for id := range s.View().Others(x.id) {
		if stall, _ := x.heartbeats.Stall(id, 0, x.Now()); !x.members.server(id).silent && plant.Bug != "expiry yields only to its own server" {
			worst = max(worst, stall)
		}
	}
	return worst
}
