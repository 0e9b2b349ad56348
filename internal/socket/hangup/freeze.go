package hangup

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/tick"
)

const (
	// A caller whose input has waited for staleAfter is taken to have given up, even with no sign of a close.
	staleAfter = time.Second
	pulseEvery = staleAfter / 4
)

// pulse notices when the whole process has stood still. A socket's times can't tell that from back-pressure, and know nothing of bytes that had been read.
type pulse struct {
	began time.Time
	last  atomic.Int64 // since began
	thaw  atomic.Int64 // likewise, when the latest freeze was noticed
	hitch atomic.Int64 // and the latest beat that was late at all
}

var processPulse = sync.OnceValue(func() *pulse {
	p := &pulse{began: time.Now()}
	p.run()
	return p
})

func (p *pulse) run() {
	p.beat()
	time.AfterFunc(tick.Until(pulseEvery), p.run)
}

// beat returns a number that changes with each freeze. Whoever wakes first notices it.
func (p *pulse) beat() int64 {
	now := time.Since(p.began)
	gap := now - time.Duration(p.last.Load())
	if gap >= staleAfter {
		p.thaw.Store(int64(now))
	}
	if gap >= pulseEvery+2*patience {
		p.hitch.Store(int64(now))
	}
	if gap >= patience {
		p.last.Store(int64(now))
	}
	return p.thaw.Load()
}

func (p *pulse) sinceThaw() time.Duration { return time.Since(p.began) - time.Duration(p.thaw.Load()) }

// steady reports whether the process has lately run with no gap that a beat could show.
func (p *pulse) steady() bool {
	return time.Since(p.began)-time.Duration(p.hitch.Load()) > pulseEvery
}
