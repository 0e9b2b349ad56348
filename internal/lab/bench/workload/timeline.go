package workload

import (
	"context"
	"time"

	"github.com/theseus-mem/theseus/internal/wait"
)

// Timeline relates a run's times, which are seconds from the end of the
// warm-up, to this machine's monotonic clock.
type Timeline struct{ zero time.Time }

// Timeline begins the warm-up at start.
func (w *Workload) Timeline(start time.Time) Timeline {
	now := time.Now()
	return Timeline{now.Add(start.Sub(now) + Seconds(w.Warmup))}
}

// Now is the run's time.
func (t Timeline) Now() float64 { return time.Since(t.zero).Seconds() }

// Time converts a run's time.
func (t Timeline) Time(at float64) time.Time { return t.zero.Add(Seconds(at)) }

// Wait reports whether the time came before ctx ended.
func (t Timeline) Wait(ctx context.Context, at float64) bool {
	return wait.Sleep(ctx, time.Until(t.Time(at)))
}
