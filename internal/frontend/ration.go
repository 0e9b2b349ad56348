package frontend

import (
	"fmt"
	"math"
	"sync/atomic"
)

// ErrOverloaded refuses a request that is beyond the Ration. It matches ErrBusy too.
var ErrOverloaded = fmt.Errorf("%w (it has more large writes than it can do)", ErrBusy)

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
	return r == nil || !r.bounded.Load() || r.left.Add(-int64(bytes))+int64(bytes) > 0
}
