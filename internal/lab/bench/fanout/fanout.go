// Package fanout measures watching: how fresh a crowd's view of one busy object
// or place is, and what the crowd costs its writers.
package fanout

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

const (
	object    = "scoreboard"
	place     = "{plaza}/"
	warmUp    = 3 * time.Second
	stampSize = 8
)

var regions = [...]string{"a", "b", "c"}

// Plan describes a run: the writers alone for Duration, then as long with watchers.
type Plan struct {
	Watchers      int
	PerConnection int // watchers that share a client
	Objects       int // in the place that is watched; with zero, one object is
	Writers       int
	WritesPerS    int
	ValueBytes    int
	Duration      time.Duration
}

// Region is what the clients of one region saw.
type Region struct {
	Alone, Watched record.Histogram // writes' latencies
	// A value's age counts from the scheduled start of its write: to its arrival
	// at a watcher, and to the arrival of the next.
	Arrived, Replaced record.Histogram
	Rates             []float64 // each watcher's events a second
}

// Result is a run's findings.
type Result struct {
	Regions [len(regions)]Region
	// Late is how long after it was due each write began, while watched. That is this program's delay, not the servers'.
	Late                     record.Histogram
	CoresAlone, CoresWatched float64 // used by all the servers
	Moves                    int     // by clients that took their server for frozen: a sign that the machine is overloaded
}

type run struct {
	Plan
	cluster *cluster.Cluster

	mu     sync.Mutex
	result Result
}

// Run plays the plan on a cluster that has regions a, b and c, and no credentials.
// crowdCommand must start a process that calls PlayCrowd.
func Run(ctx context.Context, cluster *cluster.Cluster, plan Plan, crowdCommand []string) (Result, error) {
	if min(plan.Watchers, plan.Writers) < len(regions) || min(plan.PerConnection, plan.WritesPerS) < 1 || plan.ValueBytes < stampSize || plan.Duration <= 0 {
		return Result{}, errors.New("it takes at least 3 watchers, 3 writers, 8 bytes a value, and positive rates and times")
	}
	r := &run{Plan: plan, cluster: cluster}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	writers, err := dial(ctx, cluster.Target(), plan.Writers)
	if err != nil {
		return Result{}, err
	}
	r.result.CoresAlone = r.phase(ctx, writers, time.Now().Add(warmUp), func(g *Region) *record.Histogram { return &g.Alone })

	crowd, err := startCrowd(ctx, crowdCommand, crowdOrders{plan, cluster.Target()})
	if err != nil {
		return Result{}, err
	}
	r.result.Late = record.Histogram{}
	r.result.CoresWatched = r.phase(ctx, writers, crowd.from, func(g *Region) *record.Histogram { return &g.Watched })
	// The crowd stays until the last write has ended. Its leaving all at once
	// would be the slowest hundredth of a short run's writes.
	seen, err := crowd.dismiss()
	if err != nil {
		return Result{}, err
	}
	for i, g := range seen.Regions {
		g.Alone, g.Watched = r.result.Regions[i].Alone, r.result.Regions[i].Watched
		r.result.Regions[i] = g
	}
	r.result.Moves = seen.Moves + moves(writers)
	return r.result, ctx.Err()
}

func moves(clients []*client.Client) (n int) {
	for _, c := range clients {
		n += c.Stats().Moves
	}
	return n
}

// dial deals n clients to the regions in turn. They close when ctx ends.
func dial(ctx context.Context, target string, n int) ([]*client.Client, error) {
	clients := make([]*client.Client, n)
	var dials errgroup.Group
	dials.SetLimit(64)
	for i := range n {
		dials.Go(func() (err error) {
			if clients[i], err = client.Dial(ctx, target, client.WithRegion(regions[i%len(regions)])); err == nil {
				context.AfterFunc(ctx, func() { clients[i].Close() })
			}
			return err
		})
	}
	return clients, dials.Wait()
}

// phase writes until Duration after from, and returns how many cores the servers used.
func (r *run) phase(ctx context.Context, writers []*client.Client, from time.Time, latencies func(*Region) *record.Histogram) float64 {
	measured, cancel := context.WithDeadline(ctx, from.Add(r.Duration))
	defer cancel()
	var wg sync.WaitGroup
	var before float64
	wg.Go(func() {
		time.Sleep(time.Until(from))
		before = r.serverSeconds(ctx)
	})
	for at := time.Now(); measured.Err() == nil; {
		at = at.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(r.WritesPerS)))
		time.Sleep(time.Until(at))
		k, at := rand.N(len(writers)), at
		wg.Go(func() {
			r.write(ctx, writers[k], r.nameFor(k), latencies(&r.result.Regions[k%len(regions)]), at, at.After(from))
		})
	}
	after := r.serverSeconds(ctx)
	wg.Wait()
	return (after - before) / r.Duration.Seconds()
}

// nameFor chooses what a writer writes. As far as their numbers allow, each object has one owner.
func (r *run) nameFor(writer int) string {
	if r.Objects == 0 {
		return object
	}
	owned := max(1, (r.Objects-writer+r.Writers-1)/r.Writers)
	return fmt.Sprint(place, (writer+r.Writers*rand.N(owned))%r.Objects)
}

func (r *run) write(ctx context.Context, c *client.Client, name string, latencies *record.Histogram, at time.Time, counts bool) {
	value := make([]byte, r.ValueBytes)
	binary.BigEndian.PutUint64(value, uint64(at.UnixNano()))
	late := time.Since(at)
	_, err := c.Put(ctx, name, value)
	took := time.Since(at)
	r.mu.Lock()
	defer r.mu.Unlock()
	if counts && err != nil {
		latencies.Failed++
	} else if counts {
		latencies.Add(took)
		r.result.Late.Add(late)
	}
}

func (r *run) serverSeconds(ctx context.Context) (seconds float64) {
	for _, s := range r.cluster.Running() {
		if m, err := s.Metrics(ctx); err == nil {
			seconds += m.Sum("process_cpu_seconds_total")
		}
	}
	return seconds
}

// Print writes the result as a table.
func (r Result) Print(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "REGION\tAGE ON ARRIVAL p50 / p99\tWHEN REPLACED p99\tEVENTS/S least / median\tWRITE p99 alone / watched")
	for i, g := range r.Regions {
		rates := slices.Sorted(slices.Values(g.Rates))
		if len(rates) == 0 {
			continue
		}
		alone, watched := g.Alone.Quantile(0.99), g.Watched.Quantile(0.99)
		fmt.Fprintf(w, "%s\t%.0f / %.0f\t%.0f\t%.1f / %.1f\t%.0f / %.0f (%.2fx)\n", regions[i], g.Arrived.Quantile(0.5),
			g.Arrived.Quantile(0.99), g.Replaced.Quantile(0.99), rates[0], rates[len(rates)/2], alone, watched, watched/alone)
	}
	w.Flush()
	fmt.Fprintf(out, "\nTimes are in ms, and ages count from the start of the write. The servers used %.1f cores alone and %.1f watched.\n",
		r.CoresAlone, r.CoresWatched)
	fmt.Fprintf(out, "Clients changed servers %d times. This program began watched writes %.1f ms late at p99.\n", r.Moves, r.Late.Quantile(0.99))
}
