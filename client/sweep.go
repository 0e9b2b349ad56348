package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/wait"
)

// A client forgets no write of unknown outcome until it is settled. To bound its memory, it sweeps: it settles
// the oldest without waiting for their names' next writes. If that doesn't keep up, it makes no more of them.
//
// A sweep needs no more than a quorum. A plain write that is too old for that goes to oldWrites,
// and an update that the token may no longer withdraw is kept outside the room.

var errUnswept = fmt.Errorf("%w: too many earlier writes have an unknown outcome", ErrUnavailable)

// noVersion is no object's, since servers give none of its length.
var noVersion = Version{0}

// exceeds reports whether the writes take more than one part in so many of their room. It needs the mutex.
func (u *unsettled) exceeds(parts int) bool {
	return u.bytes > maxUnsettledBytes/parts || u.byAge.Len() > maxUnsettled/parts
}

func (u *unsettled) fill() (half, full bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.exceeds(2), u.exceeds(1)
}

// toSweep returns all the writes, the oldest first. If the sweep may end, it notes that and returns none.
func (u *unsettled) toSweep() (writes []*unknownWrite) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.sweeping = u.exceeds(2)
	for e := u.byAge.Front(); u.sweeping && e != nil; e = e.Next() {
		writes = append(writes, e.Value.(*unknownWrite))
	}
	return writes
}

func (c *Client) awaitSweep(ctx context.Context, u *unsettled) error {
	for _, full := u.fill(); full && c.life.Err() == nil; _, full = u.fill() {
		if !wait.Sleep(ctx, minRetryPause) {
			return fmt.Errorf("%w: %w", errUnswept, ctx.Err())
		}
	}
	return nil
}

func (c *Client) startSweep(u *unsettled) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.sweeping && u.exceeds(2) {
		u.sweeping = true
		go c.sweep(u)
	}
}

func (c *Client) sweep(u *unsettled) {
	for writes := u.toSweep(); len(writes) > 0; writes = u.toSweep() {
		for some := range slices.Chunk(writes, settleAtOnce) {
			if half, _ := u.fill(); !half || c.life.Err() != nil {
				break
			}
			var settling sync.WaitGroup
			for _, w := range some {
				settling.Go(func() { c.sweepOne(u, w) })
			}
			settling.Wait()
		}
		if !wait.Sleep(c.life, maxRetryPause) {
			return
		}
	}
}

// sweepOne needs a plain write's turn, or to finish it could undo a later one. So it makes a write that can't apply, which settles it first.
func (c *Client) sweepOne(u *unsettled, w *unknownWrite) {
	ctx, cancel := bounded(c.life)
	defer cancel()
	if w.plain {
		if !u.foldIfOld(w) {
			c.run(ctx, api.Request{Op: api.Delete, Name: string(w.req.Name)}, new(ticket), IfVersion(noVersion))
		}
	} else if err := c.settle(ctx, w); err == nil {
		u.forget(w)
	} else if errors.Is(err, ErrDenied) {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.discount(w)
	}
}

// foldIfOld moves a plain write to oldWrites. It reports false if the sweep is to finish the write instead.
func (u *unsettled) foldIfOld(w *unknownWrite) bool {
	select {
	case w.settling <- struct{}{}:
		defer func() { <-w.settling }()
	default:
		return true // a later write is settling it
	}
	if time.Since(w.tries.began) <= retryWindow {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if name := string(w.req.Name); w.age != nil {
		u.remove(w)
		u.old.add(name, w.tries.from)
		if log, isEntry := logOf(name); isEntry {
			u.old.add(log.standIn(), w.tries.from)
		}
	}
	return true
}
