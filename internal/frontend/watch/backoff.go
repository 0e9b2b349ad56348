package watch

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// backoff paces one kind of a watch's reads while they fail, and says when to give up.
//
// Invariant: an overload never makes a watch more work. It then reads no more often than a quiet one does, and keeps its watchers,
// who would otherwise start again from nothing, and at another server.
type backoff struct {
	failures     int       // in a row
	retryAt      time.Time // the earliest for the next read
	since        time.Time // when the first read began that another server might have served, or zero
	overloadedAt time.Time
}

func isOverload(err error) bool {
	return errors.Is(err, api.ErrOverloaded) || errors.Is(err, api.ErrCongested)
}

// overloadPause is random, so that watches which were refused together don't come back together.
func overloadPause() time.Duration { return timing.Recheck + rand.N(timing.Recheck) }

func (b *backoff) failing() bool { return b.failures > 0 }

func (b *backoff) succeeded() { *b = backoff{} }

// failed takes the error of a read that began at the given time. It reports whether the watchers should try another server.
func (b *backoff) failed(err error, began time.Time) (giveUp bool) {
	now := time.Now()
	if b.failures++; isOverload(err) {
		b.since, b.overloadedAt = time.Time{}, now
		b.retryAt = now.Add(overloadPause())
		return false
	}
	if began.Before(b.overloadedAt) {
		began = b.overloadedAt
	}
	b.since = sooner(b.since, began)
	b.retryAt = now.Add(min(timing.Tick<<min(b.failures-1, 8), timing.Recheck))
	if last := b.since.Add(timing.Stall); now.Before(last) {
		b.retryAt = sooner(b.retryAt, last)
		return false
	}
	return true
}
