package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// gcPercent is how far a heap may outgrow its live bytes. A large one is mostly pooled buffers, which cost the collector
// nothing, and by default it would double after each burst. A small one would be collected often enough to set the p99.
func gcPercent(live uint64) int {
	const least, most, headroom = 40, 400, 64 << 20
	return int(min(max(100*headroom/max(live, 1), least), most))
}

// paceCollector applies gcPercent now, and after every collection.
func paceCollector() {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(gcPercent(live[0].Value.Uint64()))
	runtime.AddCleanup(new([64]byte), func(struct{}) { paceCollector() }, struct{}{})
}
