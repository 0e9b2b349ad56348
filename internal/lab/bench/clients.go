package bench

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/internal/lab/bench/load"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/report"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

const (
	progressEvery = 5 * time.Second
	maxBallast    = 2 << 30
	ballastPiece  = 8 << 20
)

// clients are the generators of one process.
type clients struct {
	w          *workload.Workload
	generators []*load.Generator
	histories  load.Histories
	objects    int // that its parts preload and read back
	ballast    [][]byte
	log        *logger
}

func openClients(ctx context.Context, w *workload.Workload, parts []workload.Part, connect load.Connect, sample int, log *logger) (*clients, error) {
	c := &clients{w: w, log: log, histories: load.Histories{Timed: history.NewRecorder(), Untimed: history.NewRecorder(), Sample: max(sample, 1)}}
	for _, part := range parts {
		g, err := load.Open(ctx, w, part, connect, c.histories)
		if err != nil {
			c.close()
			return nil, err
		}
		first, last := w.Slice(part, w.AllObjects())
		c.generators, c.objects = append(c.generators, g), c.objects+last-first
	}
	// In pieces, because Go clears an allocation that begins in a used page, and so makes all of it resident.
	for range c.ballastBytes() / ballastPiece {
		c.ballast = append(c.ballast, make([]byte, ballastPiece))
	}
	return c, nil
}

func (c *clients) close() {
	for _, g := range c.generators {
		g.Close()
	}
}

// each runs do for every generator at once, and calls progress now and then until they end.
func (c *clients) each(progress func(), do func(int, *load.Generator) error) error {
	var group errgroup.Group
	for i, g := range c.generators {
		group.Go(func() error { return do(i, g) })
	}
	done := make(chan error)
	go func() { done <- group.Wait() }()
	for tick := time.Tick(progressEvery); ; {
		select {
		case err := <-done:
			return err
		case <-tick:
			progress()
		}
	}
}

func (c *clients) preload(ctx context.Context) error {
	c.log.printf("writing %d objects", c.objects)
	var done atomic.Int64
	err := c.each(func() { c.log.printf("%d written", done.Load()) }, func(_ int, g *load.Generator) error { return g.Preload(ctx, &done) })
	if err != nil {
		return fmt.Errorf("preloading: %w", err)
	}
	return nil
}

func (c *clients) play(ctx context.Context, timeline workload.Timeline, run *record.Run) {
	c.log.printf("warming up for %g s, then measuring for %g s", c.w.Warmup, c.w.Duration)
	machine := record.Machine{Cores: runtime.GOMAXPROCS(0)}
	machine.Name, _ = os.Hostname() // only a label
	var meter sync.WaitGroup
	meter.Go(func() {
		timeline.Wait(ctx, 0)
		before := cpuTime()
		timeline.Wait(ctx, c.w.Duration)
		machine.CPU = (cpuTime() - before).Seconds() / c.w.Duration
	})
	run.Loads = make([]record.Load, len(c.generators))
	_ = c.each(c.showRecent, func(i int, g *load.Generator) error {
		run.Loads[i] = g.Run(ctx, timeline)
		return nil
	})
	meter.Wait()
	run.Machines = []record.Machine{machine}
}

// ballastBytes lets five seconds of values pile up between garbage collections, each of which
// scans every client's stacks and makes operations late. Every value is garbage at once,
// so with a small heap collections would come many times a second.
func (c *clients) ballastBytes() int64 {
	const seconds, draws = 5, 100
	var perSecond float64
	for i := range draws {
		perSecond += c.w.Rate / draws * float64(c.w.ValueBytes.At((float64(i)+0.5)/draws))
	}
	for _, hot := range c.w.HotObjects() {
		perSecond += (hot.Reads + hot.Writes) * float64(hot.ValueBytes)
	}
	share := float64(c.objects) / float64(c.w.AllObjects())
	return int64(min(seconds*share*perSecond, maxBallast))
}

func (c *clients) showRecent() {
	var recent record.Histogram
	for _, g := range c.generators {
		recent.Merge(g.Recent())
	}
	if recent.Total() > 0 {
		c.log.printf("    %.0f ops/s, p50 %v ms, p99 %v ms, %d failed", float64(recent.Total())/progressEvery.Seconds(),
			report.Millis(recent.Quantile(0.5)), report.Millis(recent.Quantile(0.99)), recent.Failed)
	}
}

func (c *clients) readBack(ctx context.Context, run *record.Run) {
	if ctx.Err() != nil {
		return
	}
	c.log.printf("reading back %d objects", c.objects)
	var done atomic.Int64
	run.ReadBacks = make([]record.ReadBack, len(c.generators))
	_ = c.each(func() { c.log.printf("%d read", done.Load()) }, func(i int, g *load.Generator) error {
		run.ReadBacks[i] = g.ReadBack(ctx, &done)
		return nil
	})
}

func (c *clients) addHistories(run *record.Run) {
	run.Sample, run.Timed, run.Untimed = c.histories.Sample, c.histories.Timed.History(), c.histories.Untimed.History()
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it can't fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
