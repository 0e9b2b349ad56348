package report

import (
	"fmt"
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

// Window is a region's worst window, beside what may have made it so. It counts, whatever did.
type Window struct {
	Region string `json:"region"`
	At     int    `json:"at_s"`
	P99    Millis `json:"p99_ms"`

	// InServers bounds the p99 from a call's arrival at one of the region's servers to its answer. The rest
	// of P99 went in the generator, in the client's order of calls and its retries, and on the way.
	InServers Millis `json:"p99_in_servers_under_ms"`

	// These are of the region's load generators.
	LateP99  Millis `json:"late_p99_ms"`
	LateMost Millis `json:"late_max_ms"`

	// These are the worst second of any server or machine, since a call needs other regions too.
	Sync        Millis  `json:"mean_sync_ms"`
	CoreWait    float64 `json:"threads_waiting_for_a_core"`
	Stolen      float64 `json:"stolen_share"`
	Collections int     `json:"generator_collections"` // on all machines
}

func (r *Report) addWindows(run *record.Run) {
	for _, l := range append(slices.Clone(r.Latencies), r.Overall) {
		if l.Class == all && l.Ops > 0 {
			w := Window{Region: l.Region, At: l.WorstWindowAt, P99: l.WorstWindow}
			w.addGenerators(run)
			w.addServers(run)
			r.Windows = append(r.Windows, w)
		}
	}
}

func during[T any](w *Window, seconds []T) []T {
	return seconds[min(w.At, len(seconds)):min(w.At+window, len(seconds))]
}

func (w *Window) covers(region string) bool { return w.Region == all || w.Region == region }

func (w *Window) addGenerators(run *record.Run) {
	var late record.Histogram
	for _, load := range run.Loads {
		for _, second := range during(w, load.Seconds) {
			if w.covers(load.Part.Region) {
				late.Merge(second.Late)
			}
		}
	}
	w.LateP99, w.LateMost = Millis(late.Quantile(0.99)), Millis(late.Quantile(1))
	for _, m := range run.Machines {
		for _, second := range during(w, m.Seconds) {
			w.Stolen, w.Collections = max(w.Stolen, second.Stolen), w.Collections+second.Collections
		}
	}
}

func (w *Window) addServers(run *record.Run) {
	answered := map[float64]float64{}
	for _, host := range run.Hosts {
		for _, series := range host.Servers {
			for _, in := range intervals(series, run.Workload.Duration) {
				if in.At <= float64(w.At) || in.from >= float64(w.At+window) {
					continue
				}
				c := in.Counters
				w.Sync = max(w.Sync, Millis(1000*ratio(c[record.SyncTime], c[record.Syncs])))
				w.CoreWait, w.Stolen = max(w.CoreWait, c[record.CoreWait]), max(w.Stolen, c[record.Stolen])
				for within, calls := range in.Answered {
					if w.covers(series.Region) {
						answered[within] += calls
					}
				}
			}
		}
	}
	w.InServers = Millis(1000 * bucketOf(0.99, answered))
}

// bucketOf returns the first bound of a cumulative histogram that holds a quantile, or zero if it is empty.
func bucketOf(q float64, counts map[float64]float64) float64 {
	bounds := slices.Sorted(maps.Keys(counts))
	for _, bound := range bounds {
		if counts[bound] > 0 && counts[bound] >= q*counts[bounds[len(bounds)-1]] {
			return bound
		}
	}
	return 0
}

func (r *Report) windowTable() table {
	t := table{Head: []string{fmt.Sprintf("worst %d s", window), "from s", "p99", "in servers", "generator late: p99", "most", "collections", "slowest syncs", "waiting for a core", "stolen"}}
	for _, w := range r.Windows {
		t.row("%s\t%d\t%v\t<%v\t%v\t%v\t%d\t%v\t%.2f\t%.0f%%", w.Region, w.At, w.P99, w.InServers, w.LateP99, w.LateMost, w.Collections, w.Sync, w.CoreWait, 100*w.Stolen)
	}
	return t
}
