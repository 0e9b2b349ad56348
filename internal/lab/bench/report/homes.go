package report

import (
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// floorOf is the least that the p99 of a class can be, in milliseconds.
func floorOf(w *workload.Workload, region string, class record.Class) float64 {
	return w.ClientLink.MeanRTT() + floorAtServer(w, region, class)
}

// floorAtServer leaves out the client's own link. For visitors the furthest home sets it.
func floorAtServer(w *workload.Workload, region string, class record.Class) float64 {
	nearest, furthest := w.Abroad(region)
	switch {
	case class == record.HomeWrite && w.HasHomes() && w.Places.Home.Survive == space.Region:
		return nearest
	case class == record.HomeRead || class == record.HomeWrite:
		return w.LocalRTT
	case class == record.VisitorRead || class == record.VisitorWrite:
		return furthest
	}
	return w.Floor(region)
}

// addHomes sums up the regions by where their calls went: home, to another's home, or to the default space.
func (r *Report) addHomes(run *record.Run) {
	if !run.Workload.HasHomes() {
		return
	}
	add := func(name string, classes ...record.Class) {
		if row := r.summarise(all, name, 0, bySecond(run, all, classes...)); row.Ops > 0 {
			r.Latencies = append(r.Latencies, row)
		}
	}
	for _, class := range []record.Class{record.HomeRead, record.HomeWrite, record.VisitorRead, record.VisitorWrite} {
		add(class.String(), class)
	}
	add("spread read", record.HotRead)
	add("spread write", record.HotWrite, record.Add, record.Swap)
}
