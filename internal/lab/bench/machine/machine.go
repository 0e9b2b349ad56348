// Package machine keeps a load generator's machine from passing for a slow server. It gives the generator
// memory that is ready to use, and records what the machine did to it meanwhile (journal/trusting-the-benchmark.md).
package machine

import (
	"context"
	"math"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/socket/connlimit"
)

// Watch records this process and its machine during the measured time.
func Watch(ctx context.Context, timeline workload.Timeline, duration float64) record.Machine {
	m := record.Machine{Cores: runtime.GOMAXPROCS(0), Seconds: make([]record.MachineSecond, int(math.Ceil(duration)))}
	m.Name, _ = os.Hostname() // only a label
	timeline.Wait(ctx, 0)
	cpu, stolen, collections := connlimit.CPUTime(), Stolen(), metric(collectionsMetric)
	for i := range m.Seconds {
		timeline.Wait(ctx, min(float64(i+1), duration))
		nowStolen, nowCollections := Stolen(), metric(collectionsMetric)
		m.Seconds[i] = record.MachineSecond{Stolen: nowStolen - stolen, Collections: int(nowCollections - collections)}
		stolen, collections = nowStolen, nowCollections
	}
	m.CPU = float64(connlimit.CPUTime()-cpu) / float64(time.Second) / duration
	return m
}

// Stolen is the seconds for which a hypervisor has kept the average core waiting. It is zero without Linux's /proc.
func Stolen() float64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	return stat.CPUTotal.Steal / float64(max(len(stat.CPU), 1))
}
