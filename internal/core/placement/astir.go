package placement

import "slices"

// A server is astir while it is not live, has only just become so, or has urgent copying to do. Its load then says little
// of what it will hold. A small region waits until none is. A large one is never that quiet, so it is balanced without them.
// Narrowing still waits, since it must foresee the move that follows its own. journal/balance-at-scale.md has the measurements.
const (
	astirShare          = 6  // at most one in so many
	leastToBalanceAstir = 32 // live servers
)

// stir leaves h out of the balance, and with enough others its whole region.
func (h *holder) stir() {
	if r := h.region; !h.astir {
		h.astir, r.astir, r.calmOnes = true, r.astir+1, nil
		r.changing = r.changing || len(r.live) < leastToBalanceAstir || r.astir > len(r.live)/astirShare
	}
}

// calm lists the live servers that are not astir.
func (r *region) calm() []*holder {
	if r.astir == 0 {
		return r.live
	}
	if r.calmOnes == nil {
		r.calmOnes = slices.DeleteFunc(slices.Clone(r.live), func(h *holder) bool { return h.astir })
	}
	return r.calmOnes
}
