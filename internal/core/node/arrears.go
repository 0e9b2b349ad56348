package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/detector"
	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// arrears puts a drain or a repair that is behind its deadline before clients. A deadline only raises the rate
// that copying is allowed, and a server whose clients use up its processors never reaches that rate.
//
// Whoever has the deadline says in its heartbeats that it is late. Both ends of the copying then make room:
//
//   - If a leaver's kill would cost a shard its majority, an end that can't keep up takes almost no calls. Much of
//     its work comes from the other members of its shards, so it asks them to take none for those shards either.
//   - Otherwise no data is at stake yet. An end that must refuse calls anyway serves half as many for a while.
//
// Invariant: calls are throttled only for a server that is copying, and is short of CPU. So a drain that has nowhere
// to go stops no clients, nor does one that waits for a thin link while its ends keep up. journal/late-copies.md has the measurements.
type arrears struct {
	*env
	node *Node

	own     health.Arrears
	heardAt [health.Endangering + 1]time.Duration // when a peer last reported each

	reviewedAt time.Duration
	owingSince time.Duration // or zero, while this server has no deadline to keep
	owedAtKill int           // the most that its seats have cost since then, if it is going to be killed

	spareAt                     time.Duration // when this server last had CPU to spare, or was not copying
	halvedUntil, needsRoomUntil time.Duration
	served                      [2]int        // the weight of reads and of writes in the second before they were halved
	askedAt                     time.Duration // when a peer last needed room
	throttling, ownShards       bool          // the second: for this server's sake, and so every call
}

func (a *arrears) hear(from quorum.ServerID, m *detector.Heartbeat) {
	a.heardAt[m.Arrears] = a.Now()
	if s := a.members.servers[from]; s != nil && m.NeedsRoom {
		s.needsRoomAt, a.askedAt = a.Now(), a.Now()
		a.ticker.hurry()
	}
}

func (a *arrears) needsRoom() bool { return a.Now() < a.needsRoomUntil }

func (a *arrears) fresh(at time.Duration) bool { return at != 0 && a.Now()-at < timing.Retry }

// throttles reports whether a call to s must wait its turn behind the copying.
func (a *arrears) throttles(s *shard) bool {
	return a.throttling && (a.ownShards || slices.ContainsFunc(s.View().Members(), func(id quorum.ServerID) bool { return a.fresh(a.members.server(id).needsRoomAt) }))
}

// review runs at each tick, and reports whether the next should come soon.
func (a *arrears) review() (soon bool) {
	now, admitter := a.Now(), a.node.admitter
	if now-a.reviewedAt >= timing.Adjust {
		a.reviewedAt, a.own = now, a.judge()
	}
	if a.copying() || plant.Bug == "a drain that is stuck stops clients" {
		a.makeRoom()
	} else {
		a.spareAt = now
	}
	stopped := a.needsRoom() || a.fresh(a.askedAt)
	a.ownShards = a.needsRoom() || now < a.halvedUntil
	a.throttling = (stopped || a.ownShards) && plant.Bug != "clients come before a late drain"

	all := admitter.all()
	for kind, l := range all[2*besideLateCopy:] {
		switch {
		case !a.throttling:
			l.Unthrottle()
		case stopped:
			l.Throttle(0)
		default:
			l.Throttle(a.served[kind] / 2)
		}
	}
	return a.throttling || a.own != health.OnTime
}

// copying leaves out comparisons and attempts to join, which cost less than a handover a second.
func (a *arrears) copying() bool {
	pace := a.node.deadlines.pace
	return a.Now()-pace.workedAt < timing.Gossip && pace.rate > float64(a.background.Cost(background.Work{Handovers: 1}))
}

// makeRoom is for a server that is copying.
func (a *arrears) makeRoom() {
	if a.node.admitter.hasSpareCPU() {
		if a.spareAt = a.Now(); !a.node.admitter.behind() {
			return
		}
	}
	for _, m := range a.node.mover.warming { // a newcomer shares no shard with the server that it replaces
		if a.members.Draining(m.Out) {
			a.node.heartbeats.probe(m.Out)
		}
	}
	switch {
	case a.own == health.Endangering || a.fresh(a.heardAt[health.Endangering]):
		if a.needsRoom() || a.overloaded() || a.Now()-a.spareAt >= timing.Recent { // a server that keeps up has busy moments too
			a.needsRoomUntil = a.Now() + timing.Retry
		}
	case (a.own == health.Late || a.fresh(a.heardAt[health.Late])) && a.overloaded():
		if a.Now() >= a.halvedUntil {
			a.served = [2]int{}
			for i, l := range a.node.admitter.all() {
				a.served[i%2] += l.Throughput(a.Now())
			}
		}
		a.halvedUntil = a.Now() + timing.CopyWithin
	}
}

// overloaded reports whether this server is refusing calls for want of CPU.
func (a *arrears) overloaded() bool {
	admitter := a.node.admitter
	return admitter.behind() && admitter.isRecent(admitter.refusedAt)
}

// judge compares the pace of this server's copying with what its deadlines need.
func (a *arrears) judge() health.Arrears {
	now, d, f := a.Now(), a.node.deadlines, a.node.failover
	if d.leastIntake == 0 && now >= f.killAt {
		a.owingSince, a.owedAtKill = 0, 0
		return health.OnTime
	}
	if a.owingSince == 0 {
		a.owingSince = now
	}
	owed, doomed := a.owed()
	a.owedAtKill = max(a.owedAtKill, owed)
	age := now - a.owingSince
	if age < min(timing.Active, d.notice/10) && (doomed == 0 || !a.overloaded()) { // the first seconds don't show the pace
		return health.OnTime
	}
	// A leaver is usually the source. If it isn't, only the seats that have gone show the pace.
	hoped := max(d.pace.rate, float64(a.owedAtKill-owed)/max(age, timing.Retry).Seconds()) * max(f.resignAt-now, 0).Seconds()
	switch {
	case float64(doomed) > hoped:
		return health.Endangering
	case float64(owed) > hoped || d.pace.rate < d.leastIntake:
		return health.Late
	}
	return health.OnTime
}

// owed is the cost of handing over the seats that this server would be killed with, and those of them in doomed shards.
func (a *arrears) owed() (all, doomed int) {
	if a.Now() >= a.node.failover.killAt {
		return 0, 0
	}
	for _, s := range a.shards.held() {
		if s.View().Has(a.id) {
			cost := a.node.deadlines.cost(s) + a.background.Cost(background.Work{Handovers: 1})
			if all += cost; a.members.doomed(s) {
				doomed += cost
			}
		}
	}
	return all, doomed
}

// staying counts a shard's members that are neither leaving nor down.
func (m *membership) staying(s *shard) (n int) {
	for _, id := range s.View().Current.Members {
		if member := m.servers[id]; member != nil && !member.silent && member.State().Up() && member.State() != placement.Leaving {
			n++
		}
	}
	return n
}

// doomed reports whether a shard would have no majority once its leavers had gone.
func (m *membership) doomed(s *shard) bool { return 2*m.staying(s) <= len(s.View().Current.Members) }
