package client

import (
	"sync"
	"time"
)

// Outlier detection for a routing client. A link whose answers keep being slow is
// ejected, and its requests go through other servers for a while. Those relay them to
// the same holder if it is still the best member, so a wrong verdict costs a hop.

type outliers struct {
	mu sync.Mutex // also guards every link's slowness
	// median moves a small step towards each sample. Unlike a mean, it isn't drawn
	// up by the slow server that it is meant to expose.
	median time.Duration
}

type slowness struct {
	score int
	since time.Time // when the score last left zero
}

// observe learns from the time that a read or write took. l may be nil.
func (l *link) observe(took time.Duration) {
	if l == nil {
		return
	}
	o, s := &l.router.outliers, &l.slowness
	o.mu.Lock()
	defer o.mu.Unlock()
	switch step := o.median/64 + 1; {
	case o.median == 0:
		o.median = took
	case took > o.median:
		o.median += step
	default:
		o.median -= step
	}
	if took <= 2*o.median+slowMargin {
		s.score = max(s.score-1, 0)
		return
	}
	now := time.Now()
	if s.score == 0 {
		s.since = now
	}
	s.score = min(s.score+1, ejectAtScore)
	// One short stall delays many answers. So the verdict needs a slow request that
	// was sent after the first slow answer had come.
	if s.score == ejectAtScore && now.Sub(s.since) > took && l.router.mayEject(now) {
		l.ejectedUntil.Store(now.Add(min(max(ejectFactor*took, minEject), maxEject)).UnixNano())
	}
}

func (r *router) mayEject(now time.Time) bool {
	links, ejected := r.table.Load().links, 0
	for _, l := range links {
		if now.UnixNano() < l.ejectedUntil.Load() {
			ejected++
		}
	}
	return len(links) > 1 && ejected < max(len(links)/ejectOneIn, 1)
}
