package connlimit

import "time"

const (
	maxPatience = timeout / 2
	// patienceFactor allows for the callers that are slower than any that has got in so far.
	patienceFactor = 3
	patienceMemory = maxPatience / 2
)

// patience is the grace of a handshake while only heavy sources are waiting. A crowd from one busy program is slow to show
// its tokens, and to evict each of its callers for the next would admit none. So it goes by the slowest
// that has lately got in. See journal/bugs/storm-cuts-slow-handshakes.md.
type patience struct {
	slowest time.Duration
	seenAt  time.Time
}

func (p *patience) noteSuccess(took time.Duration, now time.Time) {
	if took > p.slowest || now.Sub(p.seenAt) > patienceMemory {
		p.slowest, p.seenAt = took, now
	}
}

func (p *patience) grace(now time.Time) time.Duration {
	if now.Sub(p.seenAt) > patienceMemory {
		return maxPatience
	}
	return min(max(patienceFactor*p.slowest, grace), maxPatience)
}
