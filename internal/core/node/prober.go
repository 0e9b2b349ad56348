package node

import (
	"slices"
	"sort"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

const (
	// A server probes so many of its own region, and of each other, and of all the others together.
	// Those far away are the majority, so that a fault of the way between regions shows too.
	nearTargets, targetsPerRegion = 3, 2
	farTargets                    = health.MostTargets - nearTargets
	// saturated is the share of its time for which a busy event loop works.
	saturated = 0.9
	// Fewer clients than a crowd are application servers. Their work would move in lumps, and mostly come back relayed.
	crowd = 100
	// One in so many of a region's servers may be without clients.
	relievedShare = 3
)

// prober runs a health.Judge: it exchanges probes with a few servers of every region, whether
// or not it shares a shard with them, and tells the judge what this server has seen of itself.
type prober struct {
	*env
	judge      *health.Judge
	heartbeats *heartbeats
	timeBound  *timeBound

	roundAt    time.Duration
	asked      int           // then
	stall      time.Duration // the worst since then
	handled    uint64        // likewise: clients' calls, and peers' messages about objects
	heardAt    time.Duration
	askedUntil time.Duration // a worried peer wants a comparison
}

// review runs at each tick, and reports whether the next should come soon.
func (p *prober) review(state placement.State) (soon bool) {
	now := p.Now()
	p.stall = max(p.stall, p.ticker.late)
	testing := p.judge.Worried(now) || now < p.askedUntil
	// Lateness is measured from the quickest probe, so a fault that came before a target's first would never show.
	soon = testing || p.handled > 0 || state == placement.Live && len(p.targets()) > p.asked
	if gap := now - p.roundAt; gap < timing.ProbeRound || !soon && gap < timing.IdleProbeRound {
		return soon
	}
	p.judge.Review(p.own(), now)
	if verdict := p.judge.Verdict(); verdict != p.members.sickness {
		p.members.sickness = verdict
		p.heartbeats.backfill.mover.replanSoon()
	}
	p.roundAt, p.stall, p.handled = now, 0, 0

	var targets []health.Target
	if state == placement.Live || state == placement.Leaving && p.members.sickness.Sick() { // a drain may fill a healthy link
		targets = p.targets()
	}
	probe := p.judge.Ask(targets, now)
	p.asked = len(targets)
	for _, t := range targets {
		p.host.Send(t.ID, Envelope{Body: &probe})
	}
	if testing && p.synced >= p.written && plant.Bug != "an empty server doesn't test its disk" {
		p.wrote(p.host.SaveTimeBound(p.timeBound.written)) // a write that changes nothing, to time the disk
	}
	p.ticker.brisk = p.judge.Worried(now)
	return soon
}

func (p *prober) own() health.Own {
	now, h, pressure := p.Now(), p.heartbeats, p.host.Pressure()
	own := health.Own{
		Stall: p.stall, Heard: now-p.heardAt < timing.Retry, Work: p.handled * uint64(time.Second) / uint64(now-p.roundAt),
		Copying: len(h.backfill.mover.warming)+h.backfill.filling > 0, Busy: h.admitter.behind() || pressure.Busy >= saturated,
	}
	own.Stuck, own.Copied, own.CPU = p.members.hasSlowDisk(), pressure.Copied, pressure.CPU
	own.Relievable = pressure.Clients >= crowd && p.neighboursCanTakeClients()
	own.Home = slices.ContainsFunc(p.shards.spaces.All(), func(s space.Space) bool { return s.Home == p.region })
	if p.syncedAt > p.roundAt {
		own.Sync = p.lastSync
	}
	if p.synced < p.written {
		own.Sync = max(own.Sync, now-p.syncingSince)
	}
	return own
}

// neighboursCanTakeClients is false beside a server of an earlier release, whose advice would send them back.
func (p *prober) neighboursCanTakeClients() bool {
	out := 1
	for _, m := range p.members.running {
		if m.OlderPlanner {
			return false
		}
		if m.Region == p.region && m.ID != p.id && m.State == placement.Live && (m.Sickness.Sick() || m.Sickness.Strained) {
			out++
		}
	}
	return out*relievedShare <= p.members.neighbours
}

// currentStall adds what the judge has yet to be told, since a starved server may fall silent within one round.
func (p *prober) currentStall() time.Duration {
	return max(p.judge.Stall(), p.stall, p.ticker.late, p.Now()-p.ticker.due)
}

// targets prefers the servers to which there are links already. Otherwise each
// takes those that follow it in the order of ids, so that all are probed about equally.
func (p *prober) targets() (targets []health.Target) {
	rank := func(m *Member) int {
		_, watched := slices.BinarySearch(p.heartbeats.Watched(), m.ID)
		switch {
		case m.Region == p.region: // the sick too, or they could become the majority
			return 0
		case m.Sickness.Sick():
			return 3
		case watched:
			return 1
		}
		return 2
	}
	var byRank [4][]*Member
	running := p.members.running
	next := sort.Search(len(running), func(i int) bool { return running[i].ID > p.id })
	for i := range running {
		if m := &running[(next+i)%len(running)]; m.ID != p.id && m.State == placement.Live {
			at := rank(m)
			byRank[at] = append(byRank[at], m)
		}
	}
	taken, far := map[string]int{}, 0
	for _, m := range slices.Concat(byRank[:]...) {
		if near := m.Region == p.region; near && taken[m.Region] == nearTargets || !near && (taken[m.Region] == targetsPerRegion || far == farTargets) {
			continue
		} else if !near {
			far++
		}
		taken[m.Region]++
		targets = append(targets, health.Target{ID: m.ID, Region: m.Region, Sick: m.Sickness.Sick(), Strained: m.Sickness.Strained})
	}
	return targets
}

// count notes a message that is part of some client's call.
func (p *prober) count(e Envelope) {
	switch e.Body.(type) {
	case *register.Message, *Request:
		p.handled++
	}
}

func (p *prober) receive(from quorum.ServerID, m *health.Probe) {
	now := p.Now()
	if p.members.noteCarried(from, m) {
		return
	}
	if m.Answer != nil {
		p.judge.Answered(from, m.Seq, *m.Answer, now)
		return
	}
	if m.Worried {
		p.askedUntil = now + timing.Retry
		p.ticker.hurry()
	}
	report := p.judge.Report(p.members.Region(from), now)
	report.Boot = p.boot
	p.host.Send(from, Envelope{Body: &health.Probe{Seq: m.Seq, Large: m.Large, Answer: &report}})
}

// Sickness is what the node wants gossip to say of it in Member.Sickness.
func (n *Status) Sickness() health.Sickness { return n.members.sickness }

// Signs are the measures behind Sickness.
func (n *Status) Signs() health.Signs { return n.heartbeats.prober.judge.Signs() }
