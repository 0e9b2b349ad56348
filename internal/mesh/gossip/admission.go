package gossip

import (
	"fmt"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// A cluster goes on calling its seeds and its lost members, whose addresses may have been given to another cluster's new servers.
//
// Invariant: a server with no cluster hears a cluster only if it has found that at one of its own
// seeds, or its disk names it (Allow). Whoever calls it, or is passed on by a peer, proves nothing.

// admission is guarded by Gossip.mu. It matters only while the server has no cluster.
type admission struct {
	allowed map[uint64]bool

	stranger        uint64 // the cluster that it has last turned away
	firstAt, lastAt time.Duration
	warned          bool
}

// Allow lets this server join a cluster.
func (g *Gossip) Allow(cluster uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.admission.allowed[cluster] = true
}

// Shuns reports whether a cluster's servers must be turned away, as it is neither this server's nor one that it may join.
func (g *Gossip) Shuns(cluster uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.shunsLocked(cluster)
}

func (g *Gossip) shunsLocked(cluster uint64) bool {
	a := &g.admission
	if cluster == 0 || g.self.Cluster != 0 || a.allowed[cluster] {
		return Foreign(cluster, g.self.Cluster)
	}
	if a.lastAt = g.now(); a.stranger != cluster {
		if a.stranger == 0 {
			g.nudge.Wake()
		}
		a.stranger, a.firstAt = cluster, a.lastAt
	}
	if !a.warned && a.lastAt-a.firstAt > timing.Start {
		a.warned = true
		g.cfg.Logger.Warn("a cluster keeps calling this server, but no server in --join belongs to it; if this server should join it, name one of its servers in --join",
			"cluster", fmt.Sprintf("%016x", cluster))
	}
	return true
}

// doubtsSeeds reports whether a cluster has just been turned away. A seed that had no cluster may have joined
// it since, so even those that are listed must be asked again. The caller holds g.mu.
func (g *Gossip) doubtsSeeds() bool {
	a := &g.admission
	return g.self.Cluster == 0 && a.stranger != 0 && !a.allowed[a.stranger] && g.now()-a.lastAt < timing.Recent
}
