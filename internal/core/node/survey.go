package node

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A Survey is what a node knew of the cluster at one moment. It shares nothing that
// the node will change, so any goroutine may judge it, however long that takes.
type Survey struct {
	placement.Cluster // whose Views are filled in by Health
	frozen            frozenViews
	Load              map[quorum.ServerID]int // as in Health

	voters  voters
	doubts  map[quorum.Shard]*doubts // of the few shards that have any
	evicted quorum.Set               // those whose seats this server's plan is taking
	waits   []Wait
	deaths  deathLog
	now     time.Duration
}

// Survey only copies, and judges nothing.
func (n *Status) Survey() *Survey {
	v := &Survey{Cluster: n.members.cluster(), Load: maps.Clone(n.shards.seats), doubts: map[quorum.Shard]*doubts{}, now: n.Now()}
	if v.Views, v.frozen = nil, n.shards.freeze(); plant.Bug == "a survey shares the views" {
		v.frozen = frozenViews{n.shards.views}
	}
	v.voters, v.waits, v.deaths = n.voters(), n.Waits(), deathLog{n.members.deaths.since, slices.Clone(n.members.deaths.deaths)}
	for _, s := range v.Servers {
		if n.members.servers[s.ID].evictedAt != 0 {
			v.evicted.Add(s.ID)
		}
	}
	for _, s := range n.shards.doubted() {
		if d := s.doubts(); d != nil {
			v.doubts[s.id] = d
		}
	}
	v.noteLags(n)
	return v
}

// Health plans and judges every shard.
func (v *Survey) Health() Health {
	h := Health{Servers: slices.Clone(v.Servers), Load: v.Load, Forgotten: map[quorum.ServerID]int{}, Lagging: map[quorum.ServerID]int{}, HomeDark: map[quorum.ServerID]int{}}
	if v.Views = v.frozen.thaw(); len(v.Views) == 0 {
		return h
	}
	h.Replicas, h.Waits, h.Unreachable = v.Replicas, v.waits, v.voters.unreachable
	h.Evicted, h.OlderPlanner = placement.Evicted(v.Cluster), v.HasOlderPlanner()
	j := newShardJudge(v)
	h.noteSpaces(j.Cluster)
	due := make([]bool, len(v.Views))
	h.Moves = slices.DeleteFunc(placement.Plan(j.Cluster), func(m placement.Move) bool {
		return m.Reason == placement.Balance && len(v.Views[m.Shard].Current.StandIns) > 0 // see mover.plan
	})
	for _, m := range h.Moves {
		due[m.Shard] = !m.Narrowing
	}
	for i := range h.Spaces {
		sp := &h.Spaces[i]
		for id := quorum.Shard(sp.First); int(id) < sp.End(); id++ {
			s := seating{v.Views[id], v.doubts[id]}
			found := j.judge(s, &sp.Space)
			moving := due[id] || s.Joint() || found.leaving
			if s.Joint() {
				h.Moves = append(h.Moves, v.handover(id, s.View))
			} else if marks := s.Current.StandIns; len(marks) > 0 && !due[id] {
				h.Moves, moving = append(h.Moves, placement.Move{Shard: id, In: marks[0].ID, Reason: placement.Rereplicate}), true
			}
			h.add(sp, id, s, found, moving)
		}
	}
	h.Mortality = v.deaths.mortality(j.Cluster, h.Load, v.now)
	return h
}

// add counts a shard under what has been found of it.
func (h *Health) add(sp *SpaceHealth, id quorum.Shard, s seating, found findings, moving bool) {
	count := func(n *int, is bool) {
		if is {
			*n++
		}
	}
	list := func(shards *[]quorum.Shard, is bool) {
		if is {
			*shards = append(*shards, id)
		}
	}
	count(&h.Moving, moving)
	count(&sp.Moving, moving)
	count(&sp.Lost, found.lost || found.blocked)
	count(&sp.Away, found.away)
	count(&sp.NoFarCopy, found.noFarCopy)
	if s.doubts != nil {
		for _, member := range s.forgotten {
			h.Forgotten[member]++
		}
		for _, member := range s.lagging {
			h.Lagging[member]++
		}
	}
	if found.lost {
		h.Lost = append(h.Lost, id)
		for _, member := range s.Members() {
			if sp.HomeDark {
				h.HomeDark[member]++
			}
		}
		return
	}
	farGap := sp.Home != "" && len(s.Predecessors()) > 0 // which no spare copy at home makes up for
	list(&h.Blocked, found.blocked && plant.Bug != "a server that only gossips counts for a majority")
	list(&h.Degraded, found.degraded || farGap)
	list(&h.Exposed, found.exposed)
	list(&h.ZoneExposed, found.zoneExposed)
	list(&h.MachineExposed, found.machineExposed)
	list(&h.RegionExposed, found.regionExposed)
}

// handover describes the move that a joint view is making.
func (v *Survey) handover(s quorum.Shard, view quorum.View) placement.Move {
	m := placement.Move{Shard: s, Reason: placement.Rereplicate}
	for _, id := range view.Members() {
		if !view.Current.Has(id) {
			m.In = id
		} else if !view.Next.Has(id) {
			m.Out = id
		}
	}
	switch v.Server(m.Out).State {
	case placement.Live:
		if m.Reason, m.Eviction = placement.Balance, v.evicted.Has(m.Out); m.Eviction {
			m.Reason = placement.Drain
		}
	case placement.Leaving:
		m.Reason = placement.Drain
	}
	return m
}
