package loop

import (
	"time"
	_ "unsafe" // for linkname
)

// renewEvery is well within the 10 ms after which Go preempts a goroutine.
const renewEvery = 4 * time.Millisecond

// renewSlice keeps Go from preempting a loop that waits in raw system calls, and so seems never to stop.
//
// A preemption sends a signal, wakes other threads, and puts the loop at the back of the queue that all processors share.
// A yield to its own processor's queue, which is nearly always empty, does none of that (journal/wake-ups.md).
func (l *Loop) renewSlice() {
	if l.ended-l.renewedAt >= renewEvery {
		l.renewedAt = l.ended
		goyield()
	}
}

// The runtime promises to keep this: see go.dev/issue/67401.
//
//go:linkname goyield runtime.goyield
func goyield()
