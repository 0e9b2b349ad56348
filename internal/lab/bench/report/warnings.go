package report

import (
	"fmt"
	"slices"
)

// addWarnings says what went badly, though it broke no promise.
func (r *Report) addWarnings() {
	warn := func(format string, args ...any) { r.Warnings = append(r.Warnings, fmt.Sprintf(format, args...)) }
	if r.Overall.Failed > 0 {
		warn("%d of %d calls failed", r.Overall.Failed, r.Overall.Ops)
	}
	if kept, total, _ := drains(r.Events...); kept < total {
		warn("%d of %d drains missed their notice", total-kept, total)
	}
	for _, plot := range r.Plots {
		if watched := plot.Name == "latency" || plot.Name == "memory"; !watched {
			continue
		}
		for _, line := range plot.Lines {
			if first, last, rose := rising(line.Points); rose && line.Name != "p99.9" {
				warn("%s (%s) rose from %.0f to %.0f %s, and did not come back", plot.Name, line.Name, first, last, plot.Unit)
			}
		}
	}
}

// rising compares the medians of a run's quarters, so that a spike is no rise.
// The last must be a third above the first, and about as high as any.
func rising(points Points) (first, last float64, rose bool) {
	if len(points) < 4*window {
		return 0, 0, false
	}
	var medians [4]float64
	for i := range medians {
		var values []float64
		for _, p := range points[i*len(points)/4 : (i+1)*len(points)/4] {
			values = append(values, p.Value)
		}
		slices.Sort(values)
		medians[i] = values[len(values)/2]
	}
	first, last = medians[0], medians[3]
	return first, last, last > first*4/3 && last >= 0.9*slices.Max(medians[:])
}
