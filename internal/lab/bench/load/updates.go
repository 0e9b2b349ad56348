package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// A counter is a hot object that gets adds. Its values are their ids in decimal. The
// checker needs every total to be reachable in only one way. So a counter that gets
// nothing but adds counts in ones, and any other gets large random deltas and values.
const (
	// counterStart is the preloaded total. It is not 0, which the checker takes for absence.
	counterStart = 1_000_000_000
	maxDelta     = 1 << 40
	maxTotal     = 1 << 62
)

func (g *Generator) isCounter(object int) bool {
	return object >= g.w.Objects && g.hot[object-g.w.Objects].Adds > 0
}

func (g *Generator) newValue(object, size int) (id uint64, value []byte) {
	if g.isCounter(object) {
		id = 1 + rand.Uint64N(maxTotal)
		return id, strconv.AppendUint(nil, id, 10)
	}
	id = g.lastID.Add(1)
	return id, newValue(object, id, size)
}

func (g *Generator) identify(object int, value []byte) (id uint64, ok bool) {
	if g.isCounter(object) {
		id, err := strconv.ParseUint(string(value), 10, 63)
		return id, err == nil
	}
	return identify(object, value)
}

func (g *Generator) add(ctx context.Context, c *client, object int) outcome {
	delta := uint64(1)
	if hot := g.hot[object-g.w.Objects]; hot.Writes+hot.Swaps > 0 {
		delta += rand.Uint64N(maxDelta)
	}
	out := outcome{op: history.Op{Kind: history.Add, Object: uint64(object), Base: delta, Client: c.number, Start: g.histories.Timed.Now()}}
	total, err := c.Add(ctx, g.name(object), int64(delta))
	out.op.Value, out.err = uint64(total), err
	return g.wrote(out)
}

// swap tries once to replace what a get returned. To lose to another writer is no failure.
func (g *Generator) swap(ctx context.Context, c *client, read outcome, size int) outcome {
	object := int(read.op.Object)
	id, value := g.newValue(object, size)
	out := outcome{op: history.Op{Kind: history.Swap, Object: read.op.Object, Base: read.op.Value, Value: id, Client: c.number, Start: g.histories.Timed.Now()}}
	current, err := c.Swap(ctx, g.name(object), read.version, value)
	if !errors.Is(err, api.ErrConditionFailed) {
		out.err = err
		return g.wrote(out)
	}
	out.op.End, out.op.Outcome = g.histories.Timed.Now(), history.Conflict
	if current == nil {
		return g.found(out, nil, api.ErrNotFound)
	}
	return g.found(out, current, nil)
}
