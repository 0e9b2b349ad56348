package load

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/wait"
)

// Arrive plays the clients of the workload's connect events. Each reads an object, and then idles until its step is over.
func (g *Generator) Arrive(ctx context.Context, timeline workload.Timeline) (arrivals []record.Sleep) {
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, step := range g.w.Occurrences() {
		for i := 0; step.Do == workload.Connect && i < g.shareOf(step, max(int(step.Count), 1)); i++ {
			wg.Go(func() {
				if !timeline.Wait(ctx, step.At) {
					return
				}
				c := &client{sleepState: &sleepState{attempts: map[string]int{}}}
				arrival := g.catchUp(ctx, timeline, step.Number, step.At, c, rand.N(g.w.Objects))
				if c.Conn != nil {
					timeline.Wait(ctx, min(step.At+step.For, g.w.Duration))
					c.Close()
				}
				mu.Lock()
				defer mu.Unlock()
				arrivals = append(arrivals, arrival)
			})
		}
	}
	wg.Wait()
	return arrivals
}

// catchUp times a client that has just woken, or is not yet connected, as it reads an object.
func (g *Generator) catchUp(ctx context.Context, timeline workload.Timeline, step int, from float64, c *client, object int) record.Sleep {
	var wrong bool
	err := g.persist(ctx, object, func(ctx context.Context, _ *client, object int) (err error) {
		if c.Conn == nil {
			if c.Conn, err = g.connect(ctx, g.part.Region, g.dialer(c)); err != nil {
				return err
			}
		}
		out := g.get(ctx, c, object)
		g.keepUntimed(out)
		wrong = wrong || out.failure == record.Missing || out.failure == record.Corrupt
		return out.err
	})
	return record.Sleep{Step: step, CatchUp: timeline.Now() - from, Stuck: err != nil, Wrong: wrong, Attempts: c.sleepState.mostAttempts()}
}

// confine cuts the clients off with their region. They can dial only the servers that some of them were using.
func (g *Generator) confine(ctx context.Context, timeline workload.Timeline, step workload.Step) {
	timeline.Wait(ctx, step.At)
	home := map[string]bool{}
	for _, c := range g.clients {
		home[c.Server()] = true
	}
	g.reachable.Store(&home)
	timeline.Wait(ctx, min(step.At+step.For, g.w.Duration))
	g.reachable.Store(nil)
}

func (g *Generator) dialer(c *client) DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		for only := g.reachable.Load(); only != nil && !(*only)[address] && ctx.Err() == nil; only = g.reachable.Load() {
			wait.Sleep(ctx, time.Second) // as TCP repeats a SYN that was lost
		}
		return c.dial(ctx, g.w.ClientLink, address)
	}
}
