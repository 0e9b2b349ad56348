package background

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

const (
	// mostLinkQueue is the delay in the server's link at which copying yields.
	mostLinkQueue = 3 * timing.Slack / 2
	// linkShare is the part of a link's capacity at which copying resumes after a queue.
	linkShare = 0.5
	// patience is the adjustments for which a delay must outlast the least rate, to be taken for somebody else's.
	patience = int(timing.Gossip / timing.Adjust)
)

// link finds the bytes a second that the server's link carries without a queue, by its delay, as LEDBAT does. The rate
// keeps ahead of what has been carried until there is a queue, and then halves until that has gone. From half of what
// the link carried at that point it creeps back, and beyond it rises ever faster, as in CUBIC. See journal/copying-and-clients.md.
//
// A delay that stays when copying yields has another cause, such as a longer route, a starved processor, or clients
// that fill the link themselves. It is then taken as usual, so that copying gets its share and ends.
type link struct {
	least, thin, most float64
	rate              float64
	capacity          float64       // zero until there has been a queue
	usual             time.Duration // delay

	carried float64 // at the last adjustment
	queued  bool
	stuck   int // adjustments in which there was nothing left to yield
}

func newLink(limits Limits) link {
	return link{least: limits.Least / 8, thin: 2 * limits.Least, most: limits.Most, rate: limits.Least / 2}
}

// adjust takes the link's delay, and the rate of copying since the last call.
func (l *link) adjust(delay time.Duration, carried float64, urgent bool) {
	lately := max(carried, l.carried)
	switch l.carried = carried; {
	case delay <= l.usual+mostLinkQueue:
		l.stuck, l.usual = 0, l.usual-(l.usual-min(max(delay, 0), l.usual))/16
		l.grow(urgent)
	case l.queued && l.rate > l.least:
		l.rate /= 2
	case !l.queued && lately >= min(l.rate/2, 4*l.least):
		l.queued, l.capacity = true, min(l.rate, lately)
		l.rate = l.capacity / 2
	default: // so little copying is not the cause
		if l.stuck++; l.stuck >= patience {
			l.usual, l.queued, l.capacity = delay, false, 0
		}
	}
	l.rate = min(max(l.rate, l.least), l.most)
}

// grow is cautious below the rate of a thin link, where a little too much makes a long queue.
func (l *link) grow(urgent bool) {
	switch {
	case l.queued:
		l.queued, l.rate = false, linkShare*l.capacity
	case l.capacity == 0 && l.carried >= l.thin:
		l.rate = max(l.rate, 2.5*l.carried)
	case l.capacity == 0 && urgent:
		l.rate = max(l.rate, 1.4*l.carried, l.thin/2)
	case l.capacity == 0:
		l.rate = max(l.rate, 1.15*l.carried)
	case l.carried >= l.rate/2: // a rate that isn't used proves nothing
		l.rate *= min(1.005+max(l.rate/l.capacity-1, 0)/4, 1.5)
	}
}
