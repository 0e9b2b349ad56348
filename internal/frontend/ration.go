package frontend

import (
	"fmt"
	"math"
	"sync/atomic"

	"github.com/theseus-mem/theseus/internal/api"
)

// ErrOverloaded refuses a request that is beyond the Ration. It matches ErrBusy and api.ErrOverloaded too.
var ErrOverloaded = fmt.Errorf("%w (%w)", ErrBusy, api.ErrOverloaded)

// LargeBytes is the most that a request may have, and need no Ration.
const LargeBytes = 16 << 10

// Ration bounds the bytes of large requests that an overloaded server takes between two turns. The rest are
// refused as they begin to arrive, without being kept, decoded or hashed. A zero or nil Ration bounds nothing.
type Ration struct {
	bounded atomic.Bool
	left    atomic.Int64
}

// Set replaces what is left. math.MaxInt lifts the bound.
func (r *Ration) Set(bytes int) {
	r.left.Store(int64(bytes))
	r.bounded.Store(bytes != math.MaxInt)
}

// Take reports whether a request may be read. The last may overdraw, so that the smaller ones don't shut out the largest.
func (r *Ration) Take(bytes int) bool {
	return r == nil || bytes <= LargeBytes || !r.bounded.Load() || r.left.Add(-int64(bytes))+int64(bytes) > 0
}
