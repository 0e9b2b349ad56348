package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

// The text and the page are made from the same tables and sentences.

type table struct {
	Head []string
	Rows [][]string
}

func (t *table) row(format string, args ...any) {
	t.Rows = append(t.Rows, strings.Split(fmt.Sprintf(format, args...), "\t"))
}

func (r *Report) latencyTable() table {
	t := table{Head: []string{"region", "operation", "count", "failed", "floor", "p50", "p99", "p99.9", "worst 5 s p99"}}
	for _, l := range append(slices.Clone(r.Latencies), r.Overall) {
		floor := "-"
		if l.Region != all {
			floor = fmt.Sprint(l.Floor)
		}
		t.row("%s\t%s\t%d\t%d\t%s\t%v\t%v\t%v\t%v", l.Region, l.Class, l.Ops, l.Failed, floor, l.P50, l.P99, l.P999, l.WorstWindow)
	}
	return t
}

func (r *Report) eventTable() table {
	t := table{Head: []string{"at s", "event", "servers", "its clients: failed", "slowest ms", "others: failed", "slowest ms", "outcome"}}
	for _, e := range r.Events {
		servers := strings.Join(e.Servers, " ")
		if len(e.Servers) > 3 {
			servers = fmt.Sprint(len(e.Servers), " servers")
		}
		t.row("%.0f\t%s\t%s\t%d\t%v\t%d\t%v\t%s", e.At, e.Label, cmp.Or(servers, "-"),
			e.OnVictims.Failed, e.OnVictims.Worst, e.OnOthers.Failed, e.OnOthers.Worst, e.outcome())
	}
	return t
}

func (e Event) outcome() string {
	var parts []string
	if e.Skipped {
		parts = append(parts, "skipped: no server was free")
	}
	if kept, total, slowest := drains(e); total > 0 && kept == total {
		parts = append(parts, fmt.Sprintf("drained in %.1f s", slowest))
	} else if total > 0 {
		parts = append(parts, fmt.Sprintf("%d of %d MISSED THE NOTICE", total-kept, total))
	}
	if e.Death {
		if e.Votes != nil {
			parts = append(parts, "could lose another "+after(e.Votes))
		}
		parts = append(parts, "copies restored "+after(e.Restored), "settled "+after(e.Settled))
	}
	if e.Lasted {
		parts = append(parts, fmt.Sprintf("%.0f a second served (%.1f%%)", e.Served, 100*e.ServedShare))
		if e.OnOthers.P99 > 0 {
			parts = append(parts, fmt.Sprintf("others' p99 %v ms", e.OnOthers.P99))
		}
		parts = append(parts, "then all served "+after(e.AllServed), "calm "+after(e.Calm))
	}
	if w := e.Waking; w.Clients > 0 {
		parts = append(parts, fmt.Sprintf("%d clients were served within %v ms, trying no address more than %d times", w.Clients, w.Slowest, w.Attempts))
	}
	return strings.Join(parts, ", ")
}

func drains(events ...Event) (kept, total int, slowest float64) {
	for _, e := range events {
		for _, d := range e.Drains {
			total++
			if slowest = max(slowest, d.Took); d.KeptNotice {
				kept++
			}
		}
	}
	return kept, total, slowest
}

func after(seconds *float64) string {
	if seconds == nil {
		return "not seen"
	}
	return fmt.Sprintf("in %.1f s", *seconds)
}

func (r *Report) serverTable() table {
	t := table{Head: []string{"server", "from s", "until s", "cores", "in the kernel", "waiting for one", "syncing", "peak memory", "copied in", "disk", "live", "goroutines", "links"}}
	for _, s := range r.Servers {
		t.row("%s\t%.0f\t%.0f\t%.2f\t%.2f\t%.2f\t%.0f%%\t%s\t%s\t%s\t%s\t%.0f\t%.0f", s.Name, s.From, s.Until, s.Cores, s.Kernel, s.CoreWait, 100*s.Syncing,
			size(s.PeakMemory), size(s.Copied), size(s.Disk), size(s.Live), s.Goroutines, s.Links)
	}
	return t
}

func (r *Report) facts() (t table) {
	t.row("rate\t%.0f operations a second offered, %.0f succeeded", r.Offered, r.Succeeded)
	t.row("worst window\tp99 %v ms in the %d s from %d s", r.Overall.WorstWindow, window, r.Overall.WorstWindowAt)
	for _, l := range append(slices.Clone(r.Latencies), r.Overall) {
		if l.Class == all && l.Calm > 0 {
			t.row("over calm, %s\tworst %d s %.2f times (from %d s), whole run %.2f times the p99 of %v ms before the first event",
				l.Region, window, l.WorstWindow/l.Calm, l.WorstWindowAt, l.P99/l.Calm, l.Calm)
		}
	}
	r.steadyFacts(&t)
	if len(r.Failures) == 0 {
		t.row("failures\tnone")
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Failures)) {
		t.row("failures\t%d %s, such as %.120q", r.Failures[kind], kind, r.Examples[kind])
	}
	if stall := r.LongestStall; stall.Object != "" {
		t.row("longest stall\t%v ms, of %s at %.0f s", stall.For, stall.Object, stall.At)
	}
	if len(r.HotReadsFrom) > 0 {
		var shares []string
		for _, region := range r.Workload.RegionNames() {
			shares = append(shares, fmt.Sprintf("%s %.0f%%", region, 100*r.HotReadsFrom[region]))
		}
		t.row("hot reads\treturned writes from %s", strings.Join(shares, ", "))
	}
	r.updateFacts(&t)
	if len(r.Servers) > 0 {
		r.serverFacts(&t)
	}
	g := r.Generators
	t.row("generators\t%d clients; late by %v ms at p50, %v at p99, %v at most; %.1f cores used, the busiest at %.0f%% of its machine",
		g.Clients, g.LateP50, g.LateP99, g.LateMost, g.Cores, 100*g.Busiest)
	if g.Echoed {
		t.row("network\t%s; clocks known to within %v ms", networkStalls(g.Stalls), g.ClockError)
	}
	return t
}

func (r *Report) serverFacts(t *table) {
	c := r.Cost
	t.row("server CPU\t%.0f µs an operation, %.2f cores a server", c.CPUPerOp, c.MeanCores)
	t.row("an operation\t%.1f allocations of %s, %s system calls, %s context switches", c.Allocations, size(c.AllocatedBytes), counted(c.SystemCalls), counted(c.Switches))
	t.row("server memory\t%s on average, %s at most, without the page cache", size(c.MeanMemory), size(c.PeakMemory))
	t.row("across regions\t%s an operation, which is %.2f times two copies of the %s written", size(c.AcrossPerOp), c.OverTwoCopies, size(c.Written))
	if r.Workload.Zones > 1 {
		t.row("across zones\t%s an operation", size(ratio(c.AcrossZones, float64(r.Overall.Ops-r.Overall.Failed))))
	}
	t.row("relayed\t%.1f%% of the operations; clients opened %.1f connections a second", 100*c.Relayed, c.Connections)
	t.row("copied\t%s within regions, %s across", size(c.CopiedInRegion), size(c.CopiedAcross))
	t.row("false alarms\t%.0f running servers voted out", c.FalseAlarms)
	r.seatFacts(t)
	t.row("churn\t%d of the %d original servers wiped; the hot shard reconfigured %d times", r.Originals-r.Survivors, r.Originals, r.Reconfigurations)
	if kept, total, slowest := drains(r.Events...); total > 0 {
		t.row("drains\t%d of %d kept their notice; the slowest took %.1f s", kept, total, slowest)
	}
	if r.WorstBalance > 0 {
		t.row("balance\twhen settled, no server held over %.2f times its region's mean", r.WorstBalance)
	}
}

func counted(n float64) string {
	if n == 0 {
		return "uncounted"
	}
	return fmt.Sprintf("%.2f", n)
}

func networkStalls(stalls []record.Stall) string {
	if len(stalls) == 0 {
		return "the idle echo never stalled"
	}
	worst := slices.MaxFunc(stalls, func(a, b record.Stall) int { return cmp.Compare(a.For, b.For) })
	return fmt.Sprintf("the idle echo stalled %d times, longest for %.2f s from %s at %.0f s", len(stalls), worst.For, worst.Machine, worst.At)
}

func (r *Report) heading() string {
	w := r.Workload
	return fmt.Sprintf("%s on %s: %d servers, %d copies, %d objects, %g s", w.Name, r.System, w.Servers, w.Replicas, w.AllObjects(), w.Duration)
}

func (v Verdict) String() string {
	scope := "every object"
	if v.Sample > 1 {
		scope = fmt.Sprintf("the hot objects and one in %d of the rest", v.Sample)
	}
	checked := fmt.Sprintf("%d operations checked (%s), %d objects read back", v.CheckedOps, scope, v.ReadBack)
	if v.CheckedEvents > 0 {
		checked += fmt.Sprintf(", %d events of rooms checked", v.CheckedEvents)
	}
	if v.OK {
		return "atomic, and no write lost: " + checked
	}
	return "FAILED: " + checked
}

func size(bytes float64) string { return humanize.SIWithDigits(math.Round(bytes), 1, "B") }
