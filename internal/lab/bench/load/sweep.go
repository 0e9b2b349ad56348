package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

// Preload writes each of the part's objects once. The checker knows these
// values only as what the objects held at the start.
func (g *Generator) Preload(ctx context.Context, done *atomic.Int64) error {
	hot, ids := g.hot, firstID(preloadedRegion, rand.Uint32())
	return g.sweep(ctx, done, func(ctx context.Context, c *client, object int) error {
		if g.isCounter(object) {
			return c.Put(ctx, g.name(object), strconv.AppendInt(nil, counterStart, 10), 0)
		}
		size := g.w.ValueBytes.At(float64(mix(g.w.Seed<<32+uint64(object))>>11) / (1 << 53))
		if object >= g.w.Objects {
			size = hot[object-g.w.Objects].ValueBytes
		}
		// A retry repeats the value, so the object starts the same whichever try lands last.
		return c.Put(ctx, g.name(object), newValue(object, ids+uint64(object), size), 0)
	})
}

// ReadBack reads each of the part's objects, which shows the checker any write that was lost.
func (g *Generator) ReadBack(ctx context.Context, done *atomic.Int64) record.ReadBack {
	first, last := g.w.Slice(g.part, g.w.AllObjects())
	result := record.ReadBack{Part: g.part, Objects: int64(last - first), Unread: int64(last - first)}
	var mu sync.Mutex
	err := g.sweep(ctx, done, func(ctx context.Context, c *client, object int) error {
		out := g.get(ctx, c, object)
		if out.failure == record.ReadFailed {
			return out.err
		}
		g.remember(g.histories.Untimed, out.op)
		mu.Lock()
		defer mu.Unlock()
		result.Unread--
		switch out.failure {
		case record.Missing:
			result.Missing, result.Example = result.Missing+1, out.err.Error()
		case record.Corrupt:
			result.Corrupt, result.Example = result.Corrupt+1, out.err.Error()
		}
		return nil
	})
	if err != nil {
		result.Example = err.Error()
	}
	return result
}

type visit func(ctx context.Context, c *client, object int) error

// sweep visits the part's objects, many at once, and stops at one that keeps failing.
func (g *Generator) sweep(ctx context.Context, done *atomic.Int64, visit visit) error {
	first, last := g.w.Slice(g.part, g.w.AllObjects())
	group, visiting := errgroup.WithContext(ctx)
	width := min(max(sweepWidth, (last-first)/500), 8*sweepWidth, 4*len(g.clients)) // round trips to far homes bound a large part
	if g.w.Routing {                                                                // a few clients, each with many connections
		width = sweepWidth
	}
	group.SetLimit(width)
	for object := first; object < last && visiting.Err() == nil; object++ {
		group.Go(func() error {
			if err := g.persist(visiting, object, visit); err != nil {
				return fmt.Errorf("%s: %w", g.w.ObjectName(object), err)
			}
			done.Add(1)
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (g *Generator) persist(ctx context.Context, object int, visit visit) error {
	for try, began := 0, time.Now(); ctx.Err() == nil; try++ {
		attempt, cancel := context.WithTimeout(ctx, opTimeout)
		err := visit(attempt, g.clients[(object+try)%len(g.clients)], object)
		cancel()
		if err == nil || time.Since(began) > sweepTimeout {
			return err
		}
		time.Sleep(sweepRetryAfter)
	}
	return ctx.Err()
}
