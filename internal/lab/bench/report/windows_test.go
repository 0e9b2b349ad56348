package report

import (
	"math"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// A disk is slow in the 13th second and a generator late in the 3rd. Only the first is in the worst window.
func TestTheWorstWindowShowsWhatHappenedInIt(t *testing.T) {
	const seconds, slow, late = 20, 12, 2
	run := &record.Run{
		Workload: &workload.Workload{Duration: seconds, Regions: map[string]float64{"a": 1}, Replicas: 3, Clients: 1, Objects: 1},
		Loads:    []record.Load{{Part: workload.Part{Region: "a", Of: 1}, Seconds: make([]record.Second, seconds)}},
		Machines: []record.Machine{{Seconds: make([]record.MachineSecond, seconds)}},
	}
	series := record.Series{Region: "a"}
	var counters record.Counters
	var quick, answered float64
	counters[record.Stolen] = 500
	for at := range seconds {
		series.Samples = append(series.Samples, record.Sample{At: float64(at), Counters: counters, Answered: map[float64]float64{0.05: quick, 0.4: answered, math.Inf(1): answered}})
		latency, sync := 40*time.Millisecond, 0.001
		if answered += 100; at == slow {
			latency, sync = 300*time.Millisecond, 0.1
			counters[record.Stolen] += 0.25
		} else {
			quick += 100
		}
		counters = counters.Plus(10, record.Counters{record.Syncs: 1, record.SyncTime: sync})
		run.Loads[0].Seconds[at].Latency[record.Write].Add(latency)
		run.Loads[0].Seconds[at].Late.Add(time.Millisecond)
	}
	run.Loads[0].Seconds[late].Late.Add(30 * time.Millisecond)
	run.Machines[0].Seconds[late].Collections = 1
	run.Hosts = []record.Host{{Servers: []record.Series{series}}}

	r := &Report{Workload: run.Workload}
	r.addLatencies(run)
	r.addWindows(run)
	w := r.Windows[0]
	if w.At != slow-window+1 || w.InServers != 400 || math.Round(float64(w.Sync)) != 100 || w.Stolen != 0.25 || w.LateMost > 2 || w.Collections != 0 {
		t.Errorf("%+v", w)
	}
}
