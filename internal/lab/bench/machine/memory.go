package machine

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"

	"github.com/prometheus/procfs"
)

const (
	collectionsMetric = "/gc/cycles/total:gc-cycles"
	liveMetric        = "/gc/heap/live:bytes"

	touchPiece    = 8 << 20
	leastRoom     = 64 << 20
	unknownMemory = 4 << 30 // is taken to be available where the system doesn't say
	roomShare     = 8       // a generator takes at most one part in this many of the available memory
)

func metric(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// Available is the memory that programs could still be given.
func Available() int64 {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if info, err := proc.Meminfo(); err == nil && info.MemAvailableBytes != nil {
			return int64(*info.MemAvailableBytes)
		}
	}
	return unknownMemory
}

// Touch writes to every page of so many bytes of the heap, on all cores, and leaves them as garbage.
// A virtual machine's first use of a page can take ten times as long as a later one.
func Touch(bytes int64) {
	pieces, page := make([][]byte, bytes/touchPiece), os.Getpagesize()
	var next atomic.Int64
	var touching sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		touching.Go(func() {
			for i := next.Add(1); i <= int64(len(pieces)); i = next.Add(1) {
				piece := make([]byte, touchPiece)
				for at := 0; at < len(piece); at += page {
					piece[at] = 1
				}
				pieces[i-1] = piece
			}
		})
	}
	touching.Wait()
}

// MakeRoom readies the heap for so much garbage, or for as much as the machine can spare, so that the process
// neither meets new pages nor collects until that is used. A collection scans every client's stacks, and makes the
// calls of about 50 ms late. MakeRoom takes over the process's collector until restore is called.
func MakeRoom(garbage int64) (restore func()) {
	room := max(min(garbage, Available()/roomShare), leastRoom)
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(-1)
	runtime.GC()
	Touch(room)
	runtime.GC()

	var mu sync.Mutex
	restored := false
	var pace func()
	pace = func() {
		mu.Lock()
		defer mu.Unlock()
		if restored {
			return
		}
		// What is live may outgrow the room in an overload, and the collector must not then run without rest.
		live := metric(liveMetric)
		debug.SetMemoryLimit(outsideHeap() + live + max(room, live))
		runtime.AddCleanup(new([64]byte), func(struct{}) { pace() }, struct{}{})
	}
	pace()
	return func() {
		mu.Lock()
		defer mu.Unlock()
		restored = true
		debug.SetMemoryLimit(limit)
		debug.SetGCPercent(percent)
	}
}

// outsideHeap is what the runtime holds for stacks and for itself.
func outsideHeap() int64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.Sys - stats.HeapSys)
}
