package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A server has a hotspot once, for hotRounds in a row, its loop has been this busy, and one shard has had so much of its work.
const (
	hotBusy   = 0.7
	hotShare  = 1.0 / 3
	hotRounds = 6 // of timing.Report; a crowd that passes sooner is not worth the copying
	// hotFactor times the mean of the others, too. A server with two shards has half of its work in each.
	hotFactor = 4
)

// hotspot has a server with a crowded place give its other shards to its neighbours, the busiest first.
//
// The neighbours hold as many shards, and so have about as much work but for the hot one. How much to give up follows from that
// shard's work alone, which no move of the others changes. So the server never has to be filled again until the crowd has gone.
// journal/balance-at-scale.md has the reasons.
type hotspot struct {
	*env
	said placement.Hotspot

	roundAt       time.Duration
	busy, samples float64 // in this round
	suspect       *shard  // the hottest of the latest rounds
	rounds, lulls int     // in a row, in which it has been hot; and in which the declared one has not
	hot           shardWork
	others        []shardWork // when it was declared, busiest first
	toYield       float64     // of their work
}

// shardWork is in messages of calls a second.
type shardWork struct {
	*shard
	rate float64
}

// review runs at each tick.
func (h *hotspot) review() {
	h.busy, h.samples = h.busy+h.host.Pressure().Busy, h.samples+1
	if took := h.Now() - h.roundAt; took >= timing.Report {
		h.judge(h.measure(took))
		h.roundAt, h.busy, h.samples = h.Now(), 0, 0
	}
	h.said = placement.Hotspot{}
	if h.hot.shard == nil || !h.hot.View().Has(h.id) {
		h.hot, h.others = shardWork{}, nil
		return
	}
	h.said.Hot, h.said.Shard = true, h.hot.id
	yielded := 0.0
	for _, w := range h.others {
		if !w.View().Newest().Has(h.id) {
			yielded += w.rate
		} else if !h.said.Yielding && !h.movesWithHot(w.shard) {
			h.said.Yielding, h.said.Yields = true, w.id
		}
	}
	if yielded >= h.toYield || !h.said.Yielding {
		h.said.Yielding, h.said.Yields, h.others = false, 0, nil
	}
}

// movesWithHot reports whether the plan may take a shard to be in one group with the hot one.
func (h *hotspot) movesWithHot(s *shard) bool {
	return s.space.Number == h.hot.space.Number && placement.MayShareGroup(*s.space, s.id, h.hot.id)
}

// measure ends the count of each shard that is held, and lists those with any work, busiest first.
func (h *hotspot) measure(took time.Duration) (works []shardWork) {
	for _, s := range h.shards.held() {
		if s.work > 0 && s.Serves() {
			works = append(works, shardWork{s, float64(s.work) / took.Seconds()})
		}
		s.work = 0
	}
	slices.SortStableFunc(works, func(a, b shardWork) int { return cmp.Compare(b.rate, a.rate) })
	return works
}

func (h *hotspot) judge(works []shardWork) {
	if h.lulls++; slices.ContainsFunc(works, func(w shardWork) bool { return w.shard == h.hot.shard && w.rate >= h.hot.rate/2 }) {
		h.lulls = 0
	} else if h.lulls >= hotRounds && plant.Bug != "a hotspot outlasts its crowd" {
		h.hot = shardWork{}
	}
	all := 0.0
	for _, w := range works {
		all += w.rate
	}
	if len(works) < 2 || h.busy/h.samples < hotBusy || works[0].rate < max(hotShare*all, hotFactor*(all-works[0].rate)/float64(len(works)-1), 2*h.hot.rate) {
		h.rounds = 0
		return
	}
	if works[0].shard != h.suspect {
		h.suspect, h.rounds = works[0].shard, 0
	}
	// The shard's other members in this region are as hot. The rest share what all of them give up, and should end as busy.
	region, cool := h.members.neighbours, h.members.neighbours
	for _, id := range h.suspect.View().Current.Members {
		if h.members.Region(id) == h.region {
			cool--
		}
	}
	if h.rounds++; h.rounds >= hotRounds && cool > 0 {
		h.hot, h.others, h.toYield, h.rounds, h.lulls = works[0], works[1:], works[0].rate*float64(cool)/float64(region), 0, 0
	}
}

// Hotspot is what the node wants gossip to say of it in Member.Hotspot.
func (n *Node) Hotspot() placement.Hotspot { return n.hotspot.said }
