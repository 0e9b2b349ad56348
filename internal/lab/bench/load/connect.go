package load

import (
	"context"
	"net"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/wait"
)

// arrive connects one more client, which reads an object and then idles until the step is over.
func (g *Generator) arrive(ctx context.Context, timeline workload.Timeline, step workload.Step, object int) {
	if !timeline.Wait(ctx, step.At) {
		return
	}
	c := &client{sleepState: &sleepState{attempts: map[string]int{}}}
	g.catchUp(ctx, timeline, step.Number, step.At, c, object)
	if c.Conn != nil {
		timeline.Wait(ctx, min(step.At+step.For, g.w.Duration))
		c.Close()
	}
}

// catchUp records how long a client that has just woken, or is not yet connected, takes to read an object.
func (g *Generator) catchUp(ctx context.Context, timeline workload.Timeline, step int, from float64, c *client, object int) {
	err := g.persist(ctx, object, func(ctx context.Context, _ *client, object int) (err error) {
		if c.Conn == nil {
			if c.Conn, err = g.connect(ctx, g.part.Region, g.dialer(c)); err != nil {
				return err
			}
		}
		out := g.get(ctx, c, object)
		g.keepUntimed(out)
		return out.err
	})
	g.tally.countSleep(record.Sleep{Step: step, CatchUp: timeline.Now() - from, Stuck: err != nil, Attempts: c.sleepState.mostAttempts()})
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
		return c.dial(ctx, address)
	}
}
