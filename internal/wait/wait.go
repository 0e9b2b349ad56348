// Package wait has the ways in which a goroutine waits: for a time, for news, or for a condition.
package wait

import (
	"context"
	"fmt"
	"time"
)

// Sleep returns after d, or sooner if ctx ends. It reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Until polls check until it passes or ctx ends. Its error has both ctx's error and check's
// last, unless that came after the end of ctx and so would hide the real reason.
func Until(ctx context.Context, every time.Duration, check func() error) error {
	var last error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !Sleep(ctx, every) {
			return fmt.Errorf("%w (%w)", last, context.Cause(ctx))
		}
	}
}

// Signal wakes the one goroutine that receives from it. Wake-ups that haven't been taken count as one.
type Signal chan struct{}

func NewSignal() Signal { return make(Signal, 1) }

// Wake never blocks.
func (s Signal) Wake() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Closed reports, without blocking, whether ch has been closed. Nothing may ever be sent on ch.
func Closed(ch <-chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}
