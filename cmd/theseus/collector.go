package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// gcPercent is how far a heap may outgrow its live bytes, given its garbage in bytes a second.
//
// A collection holds up a two-core server's calls for about 50 ms, so one every few seconds would set the p99. A busy server
// therefore gets room for gcEvery (journal/two-loops.md). A large heap is mostly pooled buffers, which cost the collector
// nothing, and by default it would double after each burst.
func gcPercent(live uint64, garbage float64) int {
	const least, most = 40, 400
	const leastRoom, mostRoom, gcEvery = 64 << 20, 256 << 20, 30 * time.Second
	room := uint64(min(max(garbage*gcEvery.Seconds(), leastRoom), mostRoom))
	return int(min(max(100*room/max(live, 1), least), most))
}

// collectorPacer is when it last set the collector's goal, and how much had been allocated by then.
type collectorPacer struct {
	at        time.Time
	allocated uint64
}

// pace applies gcPercent now, and after every collection.
func (last collectorPacer) pace() {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(heap)
	now := collectorPacer{time.Now(), heap[1].Value.Uint64()}
	debug.SetGCPercent(gcPercent(heap[0].Value.Uint64(), float64(now.allocated-last.allocated)/max(now.at.Sub(last.at), time.Millisecond).Seconds()))
	runtime.AddCleanup(new([64]byte), collectorPacer.pace, now)
}
