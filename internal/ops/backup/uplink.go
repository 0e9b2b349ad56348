package backup

import (
	"context"
	"sync"
	"time"
)

// uplink bounds the bytes of the writes under way to what the link carries well within callTimeout.
// A write that times out behind the others has an unknown outcome, and is never sent again.
type uplink struct {
	mu    sync.Mutex
	freed sync.Cond
	used  int
	extra int // beyond leastUplink
}

const leastUplink = 256 << 10

// take waits for room, and returns what the link must carry before this write ends.
// A write beyond the limit goes alone. Every write ends, so it needs no context.
func (u *uplink) take(bytes int) (carried int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.freed.L == nil {
		u.freed.L = &u.mu
	}
	for u.used > 0 && u.used+bytes > leastUplink+u.extra {
		u.freed.Wait()
	}
	u.used += bytes
	return u.used
}

func (u *uplink) give(bytes, carried int, took time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.used -= bytes; took < quickRead {
		u.extra = max(u.extra, min(restoreBytes, 2*carried))
	} else if took > slowRead {
		u.extra /= 2
	}
	u.freed.Broadcast()
}

// upload is retry for a write of so many bytes.
func (r *restorer) upload(ctx context.Context, bytes int, write func(context.Context) error) error {
	return r.backOff(ctx, func() error {
		carried := r.uplink.take(bytes)
		began := time.Now()
		defer func() { r.uplink.give(bytes, carried, time.Since(began)) }()
		return r.callOnce(ctx, write)
	})
}
