// Package report checks a run's record, and presents it as a table, as JSON, as
// an HTML page and as SVG plots.
package report

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// Report is everything that a run showed. Times are seconds from the end of the warm-up.
type Report struct {
	System   string             `json:"system"`
	Start    time.Time          `json:"start"`
	Workload *workload.Workload `json:"workload"`
	Verdict  Verdict            `json:"verdict"`
	Warnings []string           `json:"warnings"`

	Overall      Latency                   `json:"overall"`
	Latencies    []Latency                 `json:"latencies"`
	Windows      []Window                  `json:"windows"`
	Steady       []Steady                  `json:"steady,omitempty"`
	Offered      float64                   `json:"offered_per_s"`
	Succeeded    float64                   `json:"succeeded_per_s"`
	Failures     map[record.Failure]int64  `json:"failures"`
	Examples     map[record.Failure]string `json:"failure_examples,omitempty"`
	LongestStall Stall                     `json:"longest_stall"`
	HotReadsFrom map[string]float64        `json:"hot_reads_by_writer_region"`
	SwapsWon     map[string]float64        `json:"swaps_won_by_region,omitempty"` // the share of that region's swaps
	Counters     []Counter                 `json:"counters,omitempty"`

	Rooms   []Room    `json:"rooms,omitempty"`
	Commits []Commits `json:"commits,omitempty"`

	Cost             Cost     `json:"cost"`
	Servers          []Server `json:"servers"`
	Events           []Event  `json:"events"`
	Originals        int      `json:"original_servers"`
	Survivors        int      `json:"original_servers_left"`
	Reconfigurations uint64   `json:"hot_shard_reconfigurations"`
	WorstBalance     float64  `json:"worst_settled_balance"` // a server's shards over its region's mean
	Evicted          []string `json:"evicted"`               // running servers that lost their seats
	Forgets          int      `json:"forgets"`
	RefusedForgets   int      `json:"refused_forgets"`

	Generators Generators `json:"generators"`
	Plots      []Plot     `json:"plots"`
}

// Millis is a latency. It is infinite, and null in JSON, where it falls on a failure.
type Millis float64

func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(m)*100) / 100)
}

func (m Millis) String() string {
	if math.IsInf(float64(m), 0) {
		return "inf"
	}
	return fmt.Sprintf("%.1f", float64(m))
}

func millis(d time.Duration) Millis { return Millis(d.Seconds() * 1000) }

// New analyses and checks a run.
func New(run *record.Run) *Report {
	r := &Report{System: run.System, Start: run.Start, Workload: run.Workload, Verdict: judge(run), LongestStall: longestStall(run)}
	r.addLatencies(run)
	r.addSteady(run)
	r.addRooms(run)
	r.addCommits(run)
	r.addTraffic(run)
	r.addRoomFailures(run)
	r.addUpdates(run)
	r.addServers(run)
	r.addEvents(run)
	r.addSeats(run)
	r.addWarnings()
	r.Generators = generators(run)
	r.plotLateness(run)
	r.addWindows(run)
	return r
}

// Generators shows whether the load generators, or the network, were the limit.
type Generators struct {
	Machines   int            `json:"machines"`
	Clients    int            `json:"clients"`
	LateP50    Millis         `json:"late_p50_ms"` // from when an operation was due until it was sent
	LateP99    Millis         `json:"late_p99_ms"`
	LateMost   Millis         `json:"late_max_ms"`
	Cores      float64        `json:"cores_used"`
	Busiest    float64        `json:"busiest_share_of_its_cores"`
	Echoed     bool           `json:"echoed"`
	ClockError Millis         `json:"worst_clock_error_ms"`
	Stalls     []record.Stall `json:"network_stalls"`
}

func generators(run *record.Run) Generators {
	g := Generators{Machines: len(run.Machines)}
	var late record.Histogram
	for _, load := range run.Loads {
		for _, second := range load.Seconds {
			late.Merge(second.Late)
		}
		g.Clients += load.Clients
	}
	for _, rooms := range run.Rooms {
		late.Merge(rooms.Late)
		g.Clients += rooms.Players
	}
	g.LateP50, g.LateP99, g.LateMost = Millis(late.Quantile(0.5)), Millis(late.Quantile(0.99)), Millis(late.Quantile(1))
	for _, m := range run.Machines {
		g.Cores += m.CPU
		g.Busiest = max(g.Busiest, m.CPU/float64(m.Cores))
		g.Echoed = g.Echoed || m.Echoed
		g.ClockError = max(g.ClockError, millis(m.ClockError))
		g.Stalls = append(g.Stalls, m.Stalls...)
	}
	return g
}

// plotLateness shows which slow seconds were the load generators' doing, or their machine's.
func (r *Report) plotLateness(run *record.Run) {
	line := Line{Name: "latest start"}
	for _, load := range run.Loads {
		for at := range load.Seconds {
			if at == len(line.Points) {
				line.Points = append(line.Points, Point{float64(at) + 0.5, 0})
			}
			line.Points[at].Value = max(line.Points[at].Value, load.Seconds[at].Late.Quantile(1))
		}
	}
	r.plot("lateness", "How late the load generators were, by second", "ms", line)
}

// ratio is zero where there is nothing to divide by.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}
