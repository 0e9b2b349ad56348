package connlimit

import (
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Handshakes start at the fast rate while the process uses less than spareBelow of its cores, and
	// otherwise at the slow one. Both are for each core. A handshake and its token take about 0.6 ms.
	fastHandshakes = 1000
	slowHandshakes = 200
	spareBelow     = 0.5
	// maxSpare bounds the CPU time that can be saved up or owed, and so how long the rate takes to change.
	maxSpare = 20 * time.Millisecond
	// The clients of a neighbour that has died all come at once, with their calls waiting. So a server that is
	// busy starts this many more for each core at the fast rate, and earns them back at so many a second.
	crowdHandshakes, crowdPerSecond = 128, 10
)

// pace gives handshakes the CPU time that connected clients leave over. Go has no priorities, so
// a handshake that has started competes with the event loop and the store on equal terms.
type pace struct {
	spare time.Duration
	at    time.Time
	used  time.Duration
	crowd float64 // what is left of crowdHandshakes
}

// rate is told the CPU time that the process has used so far.
func (p *pace) rate(now time.Time, used time.Duration) rate.Limit {
	allowed := time.Duration(spareBelow * float64(cores) * float64(min(now.Sub(p.at), time.Hour)))
	p.spare = min(max(p.spare+allowed-(used-p.used), -maxSpare), maxSpare)
	p.crowd = min(p.crowd+now.Sub(p.at).Seconds()*float64(crowdPerSecond*cores), float64(crowdHandshakes*cores))
	if p.at, p.used = now, used; p.spare < 0 {
		if p.crowd < 1 {
			return rate.Limit(slowHandshakes * cores)
		}
		p.crowd--
	}
	return rate.Limit(fastHandshakes * cores)
}

// CPUTime is what this process has used.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it can't fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
