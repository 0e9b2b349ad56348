package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// amnesia tells the other servers of the seats in which this server can't vote, because its disk
// may have forgotten something (reconfig/amnesia.go). Gossip says that the server is up, so without
// this they would count it in status, drains, restarts and recoveries. No quorum depends on it.
type amnesia struct {
	*env
	cataloguer *cataloguer
	over       bool // in every shard; it can begin only at a start, or with a new space
	announceAt time.Duration
}

// announce reports whether this server still has amnesia in some shard.
func (a *amnesia) announce() (busy bool) {
	if a.over || a.Now() < a.announceAt {
		return !a.over
	}
	views := a.shards.amnesia()
	a.over, a.announceAt = len(views) == 0, a.Now()+timing.Retry
	seats := slices.DeleteFunc(views, func(v ShardView) bool { return !v.View.Has(a.id) })
	for _, m := range a.members.running {
		if len(seats) > 0 && m.ID != a.id {
			a.host.Send(m.ID, Envelope{Body: &Gossip{Amnesia: seats, Catalogue: a.cataloguer.sum, Replication: a.shards.config.Replication}})
		}
	}
	return !a.over
}

// amnesia lists the shards in which this server has amnesia.
func (t *shardTable) amnesia() (views []ShardView) {
	for _, s := range t.held() {
		if s.HasAmnesia() {
			views = append(views, ShardView{s.id, s.View()})
		}
	}
	return views
}

// Amnesia counts the shards from which the node has yet to withdraw.
func (n *Status) Amnesia() int { return len(n.shards.amnesia()) }
