package gossip

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// founders prevents a storm of gossip when a large cluster is bootstrapped. Every
// founder (a server that init included) changes state at the same moment, and n
// announcements to n servers would swamp them. But each founder has the cluster
// config, and can infer the others' new state from it. So only the first few announce
// theirs at once, for the sake of servers that lack the cluster config. The rest
// follow at growing intervals.
type founders struct {
	silent     map[quorum.ServerID]bool
	quietUntil time.Duration // this server need not say that it has joined
}

// SetFounders says which servers this one's cluster has started on. It should
// come before the cluster is set.
func (g *Gossip) SetFounders(ids []quorum.ServerID) {
	f := founders{silent: map[quorum.ServerID]bool{}}
	for i, id := range ids[min(announcers, len(ids)):] {
		f.silent[id] = true
		if rank := time.Duration(i + 1); id == g.id() {
			f.quietUntil = g.now() + rank*rank*timing.SlowPoll
		}
	}
	g.mu.Lock()
	g.founders, g.listed = f, nil
	g.mu.Unlock()
	g.cfg.Changed()
}

// assumeJoined treats a founder as live in the cluster, though it has not yet said so.
// If it really missed the start, it refuses requests until it has fetched the cluster
// config from a server that has announced itself.
func (f *founders) assumeJoined(m Member, cluster uint64) Member {
	if m.Cluster == 0 && m.State == placement.Waiting && f.silent[m.ID] {
		m.Cluster, m.State = cluster, placement.Live
	}
	return m
}

// impliedByBootstrap reports whether the other founders can infer all that has changed
// about this server since its last announcement.
func (f *founders) impliedByBootstrap(said, self Member, now time.Duration) bool {
	return now < f.quietUntil && said.Cluster == 0 && said.State == placement.Waiting && said.Fullness == self.Fullness && (self.State == placement.Waiting || self.State == placement.Live)
}
