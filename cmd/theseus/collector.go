package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// gcPercent is how far a heap may outgrow its live bytes, given the calls that the server ends in a second.
//
// A collection holds up a two-core server's calls for about 50 ms, so one every few seconds would set the p99. A busy server
// therefore gets room for its calls' garbage of gcEvery (journal/two-loops.md). Other garbage earns none, since callers
// with no token can make it. A large heap is mostly pooled buffers, which cost the collector nothing,
// and by default it would double after each burst.
func gcPercent(live uint64, calls float64) int {
	const least, most = 40, 400
	const leastRoom, mostRoom, gcEvery = 64 << 20, 256 << 20, 30 * time.Second
	const garbageOfACall = 1500
	room := uint64(min(max(calls*garbageOfACall*gcEvery.Seconds(), leastRoom), mostRoom))
	return int(min(max(100*room/max(live, 1), least), most))
}

// collectorPacer is when it last set the collector's goal, and how many calls had ended by then.
type collectorPacer struct {
	calls *atomic.Uint64
	at    time.Time
	ended uint64
}

// pace applies gcPercent now, and after every collection.
func (last collectorPacer) pace() {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	now := collectorPacer{last.calls, time.Now(), last.calls.Load()}
	debug.SetGCPercent(gcPercent(live[0].Value.Uint64(), float64(now.ended-last.ended)/max(now.at.Sub(last.at), time.Second).Seconds()))
	runtime.AddCleanup(new([64]byte), collectorPacer.pace, now)
}
