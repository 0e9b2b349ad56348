package node

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

const (
	// mostMissing is the weight of one peer's values that a copy may lack. A fill fetches that in a round trip or two.
	mostMissing = 256 << 10
	// A value weighs its bytes and this, since many small ones take long to list.
	valueWeight = 256
)

// A write ends at a majority, so nothing waits for the last copy, and a full or broken link drops its values. But a stand-in is
// installed only once the survivors are filled. So a copy that lags far holds up the cover of a death, and the next death stops the shard.
//
// Each heartbeat therefore counts the values that its sender has tried to send. A server that is missing many compares
// its copies at once. Those that are not up to date a second later are reported to every server, and count as missing
// in the status, until they have been compared or the values have come after all. Writers are not slowed, or one slow
// region would slow all. No quorum depends on any of this.

// flow is the weight of the values that have passed between this server and a peer, since each started.
type flow struct {
	sent, received uint64

	checkedAt time.Duration
	due, had  uint64 // the peer's sent, and received, at that time
	excused   uint64 // missing, and left to a comparison that has been queued
	lost      uint64 // what had been excused when the peer restarted, and so will never come
}

// shortfall rises when values are found missing, and falls again if they were only late.
func (f *flow) shortfall() uint64 { return f.lost + f.excused }

// miss is a reason to think that a copy lags.
type miss struct {
	from   quorum.ServerID
	before uint64 // the shortfall of that peer's flow until then
}

func weightOf(m *register.Message) uint64 {
	if m.Kind != register.Store && len(m.Value.Data) == 0 {
		return 0
	}
	return uint64(valueWeight + len(m.Value.Data))
}

// lacks takes the peer's count, and reports whether too much has yet to come of what it had sent a second ago.
func (f *flow) lacks(sent uint64, now time.Duration) (lacks bool) {
	switch gap := now - f.checkedAt; {
	case gap < timing.Retry:
		return false
	case max(f.due, f.had) > sent: // it has restarted
		f.received, f.due, f.excused, f.lost = sent, 0, 0, f.shortfall()
	case gap > timing.Stall || f.checkedAt == 0: // one of the two has been away
		f.due = sent
	}
	missing := sent - min(sent, f.received)
	if lacks = f.due > f.received+f.excused+mostMissing; lacks || missing < f.excused {
		f.excused = missing
	}
	f.checkedAt, f.due, f.had = now, sent, f.received
	return lacks
}

// Lag is a server's report of its copies that vote, but may lack many writes.
type Lag struct{ Shards []quorum.Shard }

// lags spreads those reports.
type lags struct {
	*env
	antiEntropy *antiEntropy

	reports    map[quorum.ServerID]heardLag // this server's too
	missed     []miss                       // since the last tick
	suspected  bool                         // some shard may have a lacksSince
	announceAt time.Duration
	retryAt    time.Duration // of the comparisons that have failed
}

type heardLag struct {
	Lag
	at time.Duration
}

// count is told of each message that arrives.
func (l *lags) count(from quorum.ServerID, m *register.Message) {
	if weight := weightOf(m); weight > 0 {
		l.members.server(from).flow.received += weight
	}
}

// hear takes the count in a peer's heartbeat.
func (l *lags) hear(from quorum.ServerID, sent uint64) {
	peer := l.members.servers[from]
	if peer == nil {
		return
	}
	if before := peer.flow.shortfall(); peer.flow.lacks(sent, l.Now()) && plant.Bug != "a copy doesn't notice the values that it has missed" {
		l.missed = append(l.missed, miss{from, before})
		l.ticker.hurry()
	}
}

// review runs at each tick, and reports whether the next should come soon.
func (l *lags) review() (soon bool) {
	for _, m := range l.missed {
		for _, s := range l.shards.held() {
			if s.View().Has(m.from) {
				l.suspect(s, m)
			}
		}
	}
	l.missed = nil
	maps.DeleteFunc(l.reports, func(_ quorum.ServerID, r heardLag) bool { return l.Now()-r.at > timing.Gossip })
	if l.suspected && l.Now() >= l.announceAt {
		l.announce()
	}
	return l.suspected
}

// suspect keeps a copy's earliest miss from each peer.
func (l *lags) suspect(s *shard, m miss) {
	l.antiEntropy.markLagging(s)
	if s.lacksSince == 0 {
		s.lacksSince, s.misses = l.Now(), nil
	}
	if l.suspected = true; !slices.ContainsFunc(s.misses, func(old miss) bool { return old.from == m.from }) {
		s.misses = append(s.misses, m)
	}
}

// madeUp reports whether the values of a miss have come after all.
func (l *lags) madeUp(m miss) bool {
	peer := l.members.servers[m.from]
	return peer != nil && peer.flow.shortfall() <= m.before+mostMissing
}

// announce repeats this server's report, or ends it with an empty one.
func (l *lags) announce() {
	now := l.Now()
	var own Lag
	retry := now >= l.retryAt
	if retry {
		l.retryAt = now + timing.Gossip
	}
	l.suspected, l.announceAt = false, now+timing.Resend
	for _, s := range l.shards.held() {
		if s.misses = slices.DeleteFunc(s.misses, l.madeUp); len(s.misses) == 0 || !s.Serves() || !s.Complete() {
			s.lacksSince = 0
		} else if s.lacksSince != 0 {
			if l.suspected = true; now-s.lacksSince >= timing.Retry {
				own.Shards = append(own.Shards, s.id)
			}
			if retry && !s.beingCompared && l.members.hasQuorum(s) {
				l.antiEntropy.enqueue(s)
			}
		}
	}
	for _, m := range l.members.running {
		if m.ID != l.id && len(own.Shards)+len(l.reports[l.id].Shards) > 0 {
			l.host.Send(m.ID, Envelope{Body: &Gossip{Lag: &own, Replication: l.shards.config.Replication}})
		}
	}
	l.receive(l.id, own)
}

func (l *lags) receive(from quorum.ServerID, report Lag) {
	if l.reports[from] = (heardLag{report, l.Now()}); len(report.Shards) == 0 {
		delete(l.reports, from)
	}
}

// noteLags adds the reports to a survey's doubts.
func (v *Survey) noteLags(n *Status) {
	for id, r := range n.lags.reports {
		for _, s := range r.Shards {
			if int(s) >= len(n.shards.all) || !n.shards.all[s].View().Has(id) || plant.Bug == "the health counts a lagging copy" {
				continue
			}
			if v.doubts[s] == nil {
				v.doubts[s] = &doubts{}
			}
			v.doubts[s].lagging.Add(id)
		}
	}
}
