package web

import (
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// failedChecks is how many in a row take a server out of most load balancers.
	failedChecks = 3
	// keptGaps has room for several balancers that check from one address.
	keptGaps = 8
	// Anyone may check, so both the callers and the periods that are remembered are bounded.
	maxCheckers    = 256
	maxCheckPeriod = 2 * time.Minute
)

// balancers tells the load balancers among the callers of /readyz by their regular checks. The zero value is ready.
type balancers struct {
	mu       sync.Mutex
	checkers map[string]checker
}

type checker struct {
	last time.Time
	gaps []time.Duration
}

// period is the longest of the latest gaps, if that recurs and the next check isn't long overdue. Otherwise it is zero.
func (c checker) period(now time.Time) time.Duration {
	for _, gap := range slices.Backward(slices.Sorted(slices.Values(c.gaps))) {
		like := 0
		for _, other := range c.gaps {
			if (other - gap).Abs() <= gap/4 {
				like++
			}
		}
		if like >= min(2, len(c.gaps)) && now.Sub(c.last) <= 2*gap+time.Second {
			return gap
		}
	}
	return 0
}

func checkerOf(r *http.Request) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return fmt.Sprintf("%s %.64s", host, r.UserAgent())
}

func (b *balancers) noteCheck(from string, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.checkers == nil {
		b.checkers = map[string]checker{}
	}
	c, known := b.checkers[from]
	if !known && len(b.checkers) >= maxCheckers {
		if maps.DeleteFunc(b.checkers, func(_ string, c checker) bool { return now.Sub(c.last) > maxCheckPeriod }); len(b.checkers) >= maxCheckers {
			return
		}
	}
	if gap := now.Sub(c.last); gap <= maxCheckPeriod {
		c.gaps = append(c.gaps[max(0, len(c.gaps)+1-keptGaps):], gap)
	}
	c.last = now
	b.checkers[from] = c
}

// lag is how long the slowest of them takes to notice that /readyz fails.
func (b *balancers) lag(now time.Time) (lag time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range b.checkers {
		lag = max(lag, failedChecks*c.period(now))
	}
	return lag
}

// BalancerLag is how long load balancers may go on sending callers once /readyz fails. It is zero if none is checking.
func (s *Server) BalancerLag() time.Duration { return s.site.balancers.lag(time.Now()) }

// SendAway ends each connection after its next answer. Unlike the closing of an idle connection, that can't cross a request.
func (s *Server) SendAway() { s.site.sendsAway.Store(true) }
