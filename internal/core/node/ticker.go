package node

import (
	"cmp"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// ticker runs a node's periodic work. It ticks fast for a while after any news,
// and otherwise slowly, because wake-ups are most of an idle server's cost.
type ticker struct {
	*scheduler
	work periodic

	last, due time.Duration
	late      time.Duration // by which the latest tick missed its time
	wokenAt   time.Duration
	stalledAt time.Duration // when the server last came out of a freeze
	slowest   time.Duration // if set, replaces timing.IdleTick
	// brisk halves the gap between ticks. The usual one is the period of a CPU quota, under which no tick would be late.
	brisk bool
}

// periodic is the work of one tick.
type periodic interface {
	// onTick is told whether the server has just been frozen. It reports whether
	// the next tick should come soon, even without news.
	onTick(stalled bool) (soon bool)
}

// wake says that there is news for the next tick to act on.
func (t *ticker) wake() {
	t.wokenAt = t.Now()
	t.hurry()
}

// hurry brings a slow tick forward.
func (t *ticker) hurry() {
	if t.due > t.Now()+timing.Tick {
		t.tickIn(timing.Tick / 2)
	}
}

// tickAtLeastEvery sets or lifts a limit on the gap between idle ticks.
func (t *ticker) tickAtLeastEvery(gap time.Duration, limited bool) {
	if t.slowest = 0; limited {
		t.slowest = min(gap, timing.IdleTick)
	}
}

// active reports whether there has been news lately.
func (t *ticker) active() bool { return t.Now()-t.wokenAt < timing.Active }

func (t *ticker) tickIn(d time.Duration) {
	due := t.Now() + d
	t.due = due
	t.After(d, func() {
		if t.due == due { // or else wake has brought the tick forward
			t.tick()
		}
	})
}

func (t *ticker) tick() {
	now := t.Now()
	stalled := t.last != 0 && now-t.last > timing.Stall
	if stalled {
		t.wokenAt, t.stalledAt = now, now
	}
	if t.last != 0 {
		t.late = now - t.due
	}
	t.last, t.due = now, now
	if soon := t.work.onTick(stalled); t.brisk {
		t.tickIn(timing.Tick / 2)
	} else if soon || t.active() {
		t.tickIn(timing.Tick)
	} else {
		t.tickIn(cmp.Or(t.slowest, timing.IdleTick))
	}
}
