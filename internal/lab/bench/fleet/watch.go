package fleet

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

// All in seconds.
const (
	sampleEvery  = 1
	observeEvery = 0.25
	// Stand-ins are due between these times after a death, and are timed more closely.
	closelyFrom, closelyUntil = 1, 2.5
	closelyEvery              = 0.05
	configEvery               = 5
	settleTimeout             = 30
)

const askTimeout = 3 * time.Second

var errNobodyToAsk = errors.New("no healthy server to ask")

func (f *Fleet) watch(ctx context.Context, wg *sync.WaitGroup) {
	repeat := func(first, period float64, do func()) {
		wg.Go(func() {
			for at := first; f.timeline.Wait(ctx, at); at = max(at+period, f.timeline.Now()) {
				do()
			}
		})
	}
	// Each seat has its own moment of the second. A scrape costs a server a few milliseconds,
	// so all at once they would show in the p99 of a large cluster on one machine.
	repeat(-2, sampleEvery, func() {
		for _, m := range f.where(anyone) {
			_, offset := math.Modf(float64(f.seatOf(m).ID) * math.Phi)
			wg.Go(func() {
				if f.timeline.Wait(ctx, f.timeline.Now()+offset*sampleEvery) {
					f.sample(ctx, m)
				}
			})
		}
	})
	// The slots take turns, so that watching costs a large cluster no more than a small one.
	turns := float64(max(f.Slot.Of, 1))
	repeat(observeEvery*float64(f.Slot.Index), observeEvery*turns, func() { f.observe(ctx) })
	repeat(0, closelyEvery, func() {
		if f.swapDue() {
			f.observe(ctx)
		}
	})
	if f.playsPlatform() {
		repeat(0, forgetEvery, func() { f.forgetDestroyed(ctx) })
	}
	if f.Workload.FirstHot() != "" {
		repeat(-1, configEvery, func() { f.countConfigs(ctx) })
	}
}

func (f *Fleet) swapDue() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	since := f.timeline.Now() - f.diedAt
	return f.diedAt != 0 && since >= closelyFrom && since <= closelyUntil
}

func (f *Fleet) sample(ctx context.Context, m *member) {
	// One at a time: a sample that was overtaken would look like a restart, and the server's whole life would be counted again.
	if !m.sampling.CompareAndSwap(false, true) {
		return
	}
	defer m.sampling.Store(false)
	ctx, cancel := context.WithTimeout(ctx, 900*time.Millisecond)
	defer cancel()
	sample, err := m.Sample(ctx)
	if err != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	sample.At = f.timeline.Now()
	m.series.Samples = append(m.series.Samples, sample)
}

// ask puts a question to the oldest server that no step is disturbing and that can answer.
func (f *Fleet) ask(ctx context.Context, question func(context.Context, *member) error) error {
	err := errNobodyToAsk
	for _, m := range f.where(idle) {
		attempt, cancel := context.WithTimeout(ctx, askTimeout)
		err = question(attempt, m)
		cancel()
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return err
}

func (f *Fleet) observe(ctx context.Context) (seen record.Observation, err error) {
	err = f.ask(ctx, func(ctx context.Context, m *member) (err error) {
		seen, err = m.Observe(ctx)
		return err
	})
	if err == nil {
		seen.At = f.timeline.Now()
		f.mu.Lock()
		defer f.mu.Unlock()
		f.host.Observations = append(f.host.Observations, seen)
	}
	return seen, err
}

func (f *Fleet) holders(ctx context.Context) (holders []record.Member, config uint64, err error) {
	err = f.ask(ctx, func(ctx context.Context, m *member) (err error) {
		holders, config, err = m.Holders(ctx, f.Workload.FirstHot())
		return err
	})
	return holders, config, err
}

func (f *Fleet) countConfigs(ctx context.Context) {
	if _, config, err := f.holders(ctx); err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.host.HotConfig = append(f.host.HotConfig, config)
	}
}

// awaitSettled goes on watching after the run, so that a late death's re-replication is timed too.
func (f *Fleet) awaitSettled(ctx context.Context) {
	for giveUp := f.timeline.Now() + settleTimeout; f.timeline.Now() < giveUp; {
		if seen, err := f.observe(ctx); err != nil || seen.Settled || !f.timeline.Wait(ctx, f.timeline.Now()+1) {
			break
		}
	}
	for _, m := range f.where(anyone) {
		f.sample(ctx, m)
	}
	if f.Workload.FirstHot() != "" {
		f.countConfigs(ctx)
	}
}
