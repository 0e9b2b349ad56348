// Package dashboard is the page at / on every server, and the figures behind it.
package dashboard

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

const hotInAll = 8

// Overview is all that the page shows, as one server sees it.
type Overview struct {
	Self    string             `json:"self"`
	Status  api.Status         `json:"status"`
	Moving  []quorum.Shard     `json:"moving"`
	Flows   []Flow             `json:"flows"`   // largest first
	Traffic map[string]Traffic `json:"traffic"` // by id, of the servers that have answered lately
	Hot     []Hot              `json:"hot"`
	History map[string][]Step  `json:"history"` // by region, from the same servers
	Marks   []Mark             `json:"marks"`
	// Suspects are the servers whose answers to this one are overdue. Gossip takes
	// seconds longer to declare a server dead, and until then Status calls it live.
	Suspects []string `json:"suspects,omitempty"`
}

// Flow is the shards that are moving, or due to, from one server to another.
type Flow struct {
	From   string `json:"from"` // empty for copies that replace none
	To     string `json:"to"`
	Reason string `json:"reason"`
	Shards int    `json:"shards"`
}

// Traffic is what one server's clients have asked of it lately. Rates are per second.
type Traffic struct {
	// FloorMS is the round trip to a majority of a typical shard's copies, which
	// no atomic operation can beat.
	FloorMS  float64 `json:"floor_ms"`
	Reads    Latency `json:"reads"`
	Writes   Latency `json:"writes"`
	Failures float64 `json:"failures"`
	Limited  float64 `json:"limited,omitempty"` // the failures that tokens' rights and limits have caused, which are not among the reads and writes
	Hot      []Hot   `json:"hot,omitempty"`
	History  History `json:"history,omitzero"`
}

// Latency is measured from a request's arrival at a frontend to its answer.
type Latency struct {
	Rate     float64 `json:"rate"`
	MedianMS float64 `json:"median_ms"`
	P99MS    float64 `json:"p99_ms"`
}

// Hot is a busy object.
type Hot struct {
	Name   string  `json:"name"`
	Reads  float64 `json:"reads"`
	Writes float64 `json:"writes"`
	Space  string  `json:"space,omitempty"`
}

var reasons = map[placement.Reason]string{placement.Rereplicate: "repair", placement.Drain: "drain", placement.Balance: "balance"}

// NewOverview puts together one server's view of the shards and all servers' traffic.
func NewOverview(self string, status api.Status, moves []placement.Move, traffic map[quorum.ServerID]Traffic) Overview {
	o := Overview{Self: self, Status: status, Moving: []quorum.Shard{}, Flows: flows(moves), Traffic: map[string]Traffic{}, History: map[string][]Step{}}
	for _, m := range moves {
		o.Moving = append(o.Moving, m.Shard)
	}
	objects := map[string]Hot{}
	for id, t := range traffic {
		for _, hot := range t.Hot {
			name := space.Qualify(hot.Space, hot.Name)
			sum := objects[name]
			objects[name] = Hot{hot.Name, sum.Reads + hot.Reads, sum.Writes + hot.Writes, hot.Space}
		}
		if i := slices.IndexFunc(status.Servers, func(s api.ServerStatus) bool { return s.ID == id.String() }); i >= 0 {
			region := status.Servers[i].Region
			o.History[region], o.Marks = merge(o.History[region], t.History.Steps), append(o.Marks, t.History.Marks...)
		}
		t.Hot, t.History = nil, History{}
		o.Traffic[id.String()] = t
	}
	o.Hot, o.Marks = hottest(objects, hotInAll), firstMarks(o.Marks)
	return o
}

func flows(moves []placement.Move) []Flow {
	counts := map[placement.Move]int{}
	for _, m := range moves {
		m.Shard = 0
		counts[m]++
	}
	flows := []Flow{}
	for m, n := range counts {
		f := Flow{To: m.In.String(), Reason: reasons[m.Reason], Shards: n}
		if m.Out != 0 {
			f.From = m.Out.String()
		}
		flows = append(flows, f)
	}
	slices.SortFunc(flows, func(a, b Flow) int { return cmp.Or(b.Shards-a.Shards, cmp.Compare(a.From+a.To, b.From+b.To)) })
	return flows
}
