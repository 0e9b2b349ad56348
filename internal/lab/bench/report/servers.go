package report

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

// Cost is what the servers spent in the measured time.
type Cost struct {
	CPUPerOp       float64 `json:"cpu_us_per_operation"`
	Allocations    float64 `json:"allocations_per_operation"`
	AllocatedBytes float64 `json:"bytes_allocated_per_operation"`
	SystemCalls    float64 `json:"system_calls_per_operation,omitempty"`
	Switches       float64 `json:"context_switches_per_operation,omitempty"`
	MeanCores      float64 `json:"mean_cores_per_server"`
	MeanMemory     float64 `json:"mean_memory_bytes"`
	PeakMemory     float64 `json:"peak_memory_bytes"`
	Written        float64 `json:"bytes_written"`
	Across         float64 `json:"bytes_across_regions"`
	AcrossPerOp    float64 `json:"bytes_across_regions_per_operation"`
	OverTwoCopies  float64 `json:"across_regions_over_two_copies"` // of what was written
	InRegion       float64 `json:"bytes_in_regions"`
	AcrossZones    float64 `json:"bytes_across_zones"`          // of those in regions
	CopiedAcross   float64 `json:"bytes_copied_across_regions"` // by handover and repair
	CopiedInRegion float64 `json:"bytes_copied_in_regions"`
	FalseAlarms    float64 `json:"false_alarms"`      // times that a running server was voted out
	Relayed        float64 `json:"relayed_share"`     // of the operations, which came to a server that didn't hold them
	Connections    float64 `json:"connections_per_s"` // that clients opened
}

// Server is one server's share of the measured time.
type Server struct {
	Name       string  `json:"name"`
	From       float64 `json:"from_s"`
	Until      float64 `json:"until_s"`
	Cores      float64 `json:"mean_cores"`
	Kernel     float64 `json:"mean_cores_in_kernel"` // of those
	CoreWait   float64 `json:"mean_threads_waiting_for_a_core"`
	Syncing    float64 `json:"share_of_time_syncing"`
	Copied     float64 `json:"bytes_copied_in"`
	PeakMemory float64 `json:"peak_memory_bytes"`
	Disk       float64 `json:"last_disk_bytes"`
	Live       float64 `json:"last_live_bytes"`
	Goroutines float64 `json:"last_goroutines"`
	Links      float64 `json:"last_peer_links"`
}

// growth is how much each counter grew since the sample before, or since a restart.
func growth(before, now record.Sample) record.Sample {
	stolen := 0.0 // the machine's count goes on through a restart, and began before a newcomer
	if before.Counters[record.Stolen] > 0 {
		stolen = now.Counters[record.Stolen] - before.Counters[record.Stolen]
	}
	if now.Counters[record.CPU] < before.Counters[record.CPU] || now.Counters[record.SentAcross] < before.Counters[record.SentAcross] {
		before = record.Sample{}
	}
	now.Counters, now.Answered = now.Counters.Plus(-1, before.Counters), maps.Clone(now.Answered)
	now.Counters[record.Stolen] = stolen
	for within := range now.Answered {
		now.Answered[within] -= before.Answered[within]
	}
	return now
}

// interval is the time between two samples. Its counters are rates.
type interval struct {
	record.Sample
	from     float64
	measured float64 // seconds of it that fall in the measured time
}

func intervals(series record.Series, duration float64) (list []interval) {
	samples := series.Samples
	if series.Newcomer && len(samples) > 0 {
		samples = slices.Concat([]record.Sample{{At: samples[0].At - 1}}, samples)
	}
	for i := 1; i < len(samples); i++ {
		before, now := samples[i-1], samples[i]
		if measured := min(now.At, duration) - max(before.At, 0); measured > 0 {
			now = growth(before, now)
			now.Counters = record.Counters{}.Plus(1/(now.At-before.At), now.Counters)
			list = append(list, interval{now, before.At, measured})
		}
	}
	return list
}

func (r *Report) addServers(run *record.Run) {
	var total record.Counters
	var serverSeconds, memorySeconds float64
	seconds := map[int][]record.Sample{}
	for _, host := range run.Hosts {
		r.Originals += host.Originals
		r.Survivors += host.Survivors
		for _, series := range host.Servers {
			list := intervals(series, run.Workload.Duration)
			if len(list) == 0 {
				continue
			}
			var spent record.Counters
			last := list[len(list)-1]
			s := Server{
				Name: series.Name, From: max(list[0].At-1, 0), Until: min(last.At, run.Workload.Duration),
				Disk: last.Disk, Live: last.Live, Goroutines: last.Goroutines, Links: last.Links,
			}
			var lived float64
			for _, in := range list {
				spent = spent.Plus(in.measured, in.Counters)
				lived += in.measured
				memorySeconds += in.Memory * in.measured
				s.PeakMemory = max(s.PeakMemory, in.Memory)
				if at := int(math.Floor(in.At)); at > 0 && float64(at) < run.Workload.Duration {
					seconds[at] = append(seconds[at], in.Sample)
				}
			}
			s.Cores, s.Copied = spent[record.CPU]/lived, spent[record.CopiedAcross]+spent[record.CopiedInRegion]
			s.Kernel, s.CoreWait, s.Syncing = spent[record.KernelCPU]/lived, spent[record.CoreWait]/lived, spent[record.SyncTime]/lived
			r.Servers = append(r.Servers, s)
			r.Cost.PeakMemory = max(r.Cost.PeakMemory, s.PeakMemory)
			total, serverSeconds = total.Plus(1, spent), serverSeconds+lived
		}
	}
	c, perOp := &r.Cost, record.Counters{}.Plus(ratio(1, float64(r.Overall.Ops-r.Overall.Failed)), total)
	c.Allocations, c.AllocatedBytes = perOp[record.Allocations], perOp[record.AllocatedBytes]
	c.SystemCalls, c.Switches = perOp[record.SystemCalls], perOp[record.ContextSwitches]
	c.CPUPerOp, c.MeanCores, c.MeanMemory = perOp[record.CPU]*1e6, ratio(total[record.CPU], serverSeconds), ratio(memorySeconds, serverSeconds)
	c.Across, c.AcrossPerOp, c.OverTwoCopies = total[record.SentAcross], perOp[record.SentAcross], ratio(total[record.SentAcross], 2*c.Written)
	c.InRegion, c.CopiedAcross, c.CopiedInRegion = total[record.SentInRegion], total[record.CopiedAcross], total[record.CopiedInRegion]
	c.Relayed, c.Connections = ratio(total[record.Relayed], total[record.Requests]), total[record.Connections]/run.Workload.Duration
	c.AcrossZones = total[record.SentAcrossZones]
	c.FalseAlarms = math.Round(total[record.FalseAlarms])
	r.plotServers(seconds)
	r.addPlacement(run)
}

func (r *Report) plotServers(seconds map[int][]record.Sample) {
	type gauge = func(record.Sample) float64
	fold := func(g gauge) (mean, most, total Line) {
		mean.Name, most.Name = "mean server", "highest server"
		for _, at := range slices.Sorted(maps.Keys(seconds)) {
			var sum, highest float64
			for _, sample := range seconds[at] {
				sum, highest = sum+g(sample), max(highest, g(sample))
			}
			mean.Points = append(mean.Points, Point{float64(at), sum / float64(len(seconds[at]))})
			most.Points = append(most.Points, Point{float64(at), highest})
			total.Points = append(total.Points, Point{float64(at), sum})
		}
		return mean, most, total
	}
	spread := func(name, title, unit string, g gauge) {
		mean, most, _ := fold(g)
		r.plot(name, title, unit, mean, most)
	}
	total := func(name string, g gauge) Line {
		_, _, line := fold(func(s record.Sample) float64 { return g(s) / 1e6 })
		line.Name = name
		return line
	}
	spread("cpu", "Server CPU", "cores", func(s record.Sample) float64 { return s.Counters[record.CPU] })
	spread("memory", "Server memory", "MB", func(s record.Sample) float64 { return s.Memory / 1e6 })
	spread("goroutines", "Server goroutines", "", func(s record.Sample) float64 { return s.Goroutines })
	r.plot("disk", "Data on all servers", "MB",
		total("on disk", func(s record.Sample) float64 { return s.Disk }),
		total("live", func(s record.Sample) float64 { return s.Live }))
	r.plot("traffic", "Traffic between servers", "MB a second",
		total("across regions", func(s record.Sample) float64 { return s.Counters[record.SentAcross] }),
		total("within regions", func(s record.Sample) float64 { return s.Counters[record.SentInRegion] }),
		total("of which copying", func(s record.Sample) float64 {
			return s.Counters[record.CopiedAcross] + s.Counters[record.CopiedInRegion]
		}))
}

func observations(run *record.Run) (list []record.Observation) {
	for _, host := range run.Hosts {
		list = append(list, host.Observations...)
	}
	slices.SortFunc(list, func(a, b record.Observation) int { return cmp.Compare(a.At, b.At) })
	return list
}

func (r *Report) addPlacement(run *record.Run) {
	balances, degraded := Line{Name: "highest server"}, Line{Name: "shards"}
	next := 0.0
	for _, seen := range observations(run) {
		if seen.Settled {
			r.WorstBalance = max(r.WorstBalance, balance(seen))
		}
		if seen.At >= next && seen.At < run.Workload.Duration {
			next = math.Floor(seen.At) + 1
			balances.Points = append(balances.Points, Point{seen.At, balance(seen)})
			degraded.Points = append(degraded.Points, Point{seen.At, float64(seen.Degraded)})
		}
	}
	r.plot("balance", "Shards on a server, over its region's mean", "times", balances)
	r.plot("degraded", "Shards short of a copy", "", degraded)

	var configs []uint64
	for _, host := range run.Hosts {
		configs = append(configs, host.HotConfig...)
	}
	if len(configs) > 0 {
		r.Reconfigurations = slices.Max(configs) - slices.Min(configs)
	}
}

// balance is the most that any staying server holds, over the mean of those in its region.
func balance(seen record.Observation) (worst float64) {
	type region struct{ servers, shards, most int }
	regions := map[string]region{}
	for _, m := range seen.Members {
		if m.Up && !m.Leaving {
			r := regions[m.Region]
			regions[m.Region] = region{r.servers + 1, r.shards + m.Shards, max(r.most, m.Shards)}
		}
	}
	for _, r := range regions {
		worst = max(worst, ratio(float64(r.most*r.servers), float64(r.shards)))
	}
	return worst
}
