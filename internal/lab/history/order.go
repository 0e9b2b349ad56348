package history

import (
	"cmp"
	"slices"
	"sort"
)

// Zones need a single line of time, and two things don't fit on one: a machine
// knows the order of its own operations exactly but other machines' only
// roughly, and a watch orders values that time leaves unordered. For those,
// every "this cluster comes before that one" becomes an edge of a graph, which
// must have no cycle.
type order struct {
	nodes int32 // the clusters, then the links of the timelines
	edges []edge
}

type edge struct {
	from, to      int32
	before, after *Op // the evidence; either may be nil
}

func (g *order) add(from, to int32, before, after *Op) {
	g.edges = append(g.edges, edge{from, to, before, after})
}

// orderCalls puts each call after the one that its client had made before. It skips an absence
// that any of several deletes may have caused.
func (o *object) orderCalls(g *order) *Violation {
	var calls []*event
	for e := range o.events {
		if o.opts.CallOrder && e.cluster != noCluster && e.op.answered() && e.op.Kind != Update && e.op.Kind != finalValue {
			calls = append(calls, e)
		}
	}
	slices.SortFunc(calls, func(a, b *event) int {
		return cmp.Or(cmp.Compare(clientOf(a.op), clientOf(b.op)), cmp.Compare(a.op.Start, b.op.Start), cmp.Compare(a.position, b.position))
	})
	for i := 1; i < len(calls); i++ {
		switch a, b := calls[i-1], calls[i]; {
		case clientOf(a.op) != clientOf(b.op) || a.op.Start == b.op.Start:
		case a.cluster != b.cluster:
			g.add(a.cluster, b.cluster, a.op, b.op)
		case a.position > b.position:
			return explain(Overtaken, a.op, b.op)
		}
	}
	return nil
}

// A sighting is a cluster's earliest end and latest start on one timeline.
type sighting struct {
	index int32
	cluster
}

// orderByClocks adds the reference clock's timeline, and each machine's own.
func (o *object) orderByClocks(g *order) {
	reference := make([]sighting, len(o.clusters))
	for i, c := range o.clusters {
		reference[i] = sighting{int32(i), c}
	}
	g.addTimeline(reference)
	if !o.manyClocks {
		return
	}
	timelines := make([][]sighting, len(o.clocks))
	// Events come grouped by cluster, so only a timeline's last entry can match.
	for e := range o.events {
		if e.cluster == noCluster {
			continue
		}
		line := &timelines[e.op.Clock]
		if n := len(*line); n == 0 || (*line)[n-1].index != e.cluster {
			*line = append(*line, sighting{e.cluster, cluster{firstEnd: afterAll, lastStart: beforeAll}})
		}
		(*line)[len(*line)-1].include(e.op, e.from, e.to)
	}
	for _, line := range timelines {
		g.addTimeline(line)
	}
}

// addTimeline puts each cluster after all those that ended before it started.
// That could be n² edges, so they go through a chain whose i'th link follows
// the first i+1 clusters to end.
func (g *order) addTimeline(line []sighting) {
	slices.SortFunc(line, func(a, b sighting) int { return cmp.Compare(a.firstEnd, b.firstEnd) })
	chain := g.nodes
	g.nodes += int32(len(line))
	for i, c := range line {
		link := chain + int32(i)
		if i > 0 {
			g.add(link-1, link, nil, nil)
		}
		g.add(c.index, link, c.firstToEnd, nil)
		ended := sort.Search(len(line), func(j int) bool { return line[j].firstEnd >= c.lastStart })
		if through := min(ended, i); through > 0 {
			g.add(chain+int32(through-1), c.index, nil, c.lastToStart)
		}
		// Later links follow c itself, so what ends in its forward zone is
		// joined to it directly.
		for j := i + 1; j < ended; j++ {
			inside := line[j]
			g.add(inside.index, c.index, inside.firstToEnd, c.lastToStart)
			if c.firstEnd < inside.lastStart {
				g.add(c.index, inside.index, c.firstToEnd, inside.lastToStart)
				return // one cycle is enough, and overlapping zones would cost n²
			}
		}
	}
}

// check looks for a cycle.
func (g *order) check() *Violation {
	waiting := g.peel()
	via := map[int32]edge{}
	at := int32(-1)
	for _, e := range g.edges {
		if waiting[e.from] > 0 {
			via[e.to], at = e, e.to
		}
	}
	if at < 0 {
		return nil
	}
	// Every node that is left has a predecessor that is left, so walking
	// backward must come round.
	for visited := map[int32]bool{}; !visited[at]; at = via[at].from {
		visited[at] = true
	}
	var ops []*Op
	for e := via[at]; ; e = via[e.from] {
		ops = append(ops, e.before, e.after)
		if e.from == at {
			return explain(NoOrder, ops...)
		}
	}
}

// peel removes nodes with no predecessor until there are none, and returns how
// many predecessors each node has left.
func (g *order) peel() []int32 {
	slices.SortFunc(g.edges, func(a, b edge) int { return cmp.Compare(a.from, b.from) })
	waiting := make([]int32, g.nodes)
	successors := make([][]edge, g.nodes)
	for i, e := range g.edges {
		waiting[e.to]++
		successors[e.from] = g.edges[i-len(successors[e.from]) : i+1]
	}
	var free []int32
	for node, count := range waiting {
		if count == 0 {
			free = append(free, int32(node))
		}
	}
	for i := 0; i < len(free); i++ {
		for _, e := range successors[free[i]] {
			if waiting[e.to]--; waiting[e.to] == 0 {
				free = append(free, e.to)
			}
		}
	}
	return waiting
}
