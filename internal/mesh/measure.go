package mesh

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	window     = 5                    // samples that a median is taken over
	leastDrift = 20 * time.Nanosecond // by which each sample may raise a region's quickest trip
)

// roundTrip is an estimate that can be read without a lock.
type roundTrip struct{ rtt, spread atomic.Int64 }

func (r *roundTrip) load() (rtt, spread time.Duration) {
	return time.Duration(r.rtt.Load()), time.Duration(r.spread.Load())
}

func (r *roundTrip) store(rtt, spread time.Duration) {
	r.rtt.Store(int64(rtt))
	r.spread.Store(int64(spread))
}

// region is what has been measured to all the peers in one region. Updates may
// race, which loses a sample at worst.
type region struct {
	roundTrip
	least atomic.Int64 // the quickest round trip, slowly forgotten in case the route changes
}

// blend folds in a peer's latest sample. The estimate falls at once and rises
// slowly: one slow server says little about its neighbours.
func (r *region) blend(s *samples) {
	least := s.recent[(s.count-1)%window]
	if old := time.Duration(r.least.Load()); old != 0 {
		least = min(least, old+leastDrift)
	}
	r.least.Store(int64(least))

	rtt, spread := s.rtt, s.spread
	if oldRTT, oldSpread := r.load(); oldRTT != 0 && rtt > oldRTT {
		rtt, spread = oldRTT+(rtt-oldRTT)/32, oldSpread+(spread-oldSpread)/32
	}
	r.store(rtt, spread)
}

// leastOneWay is a lower bound on how long a ping or a pong took to arrive, if the path
// is symmetric. It errs low, because an overestimate would move a clock that is right. It uses the whole region's quickest trip,
// since one link may have been under load ever since it opened.
func (r *region) leastOneWay(s *samples) time.Duration {
	if s.count < window {
		return 0
	}
	least := time.Duration(r.least.Load())
	doubt := max(s.spread, s.rtt-least) * window / time.Duration(s.count)
	return max(0, least/2-doubt)
}

// samples turns pings into an estimate. A median ignores a hiccup, yet follows
// a lasting change within three pings, which a moving average cannot both do.
type samples struct {
	recent      [window]time.Duration
	count       int
	rtt, spread time.Duration
	deviant     bool // the last sample was far from the estimate
}

func (s *samples) add(sample time.Duration) {
	s.recent[s.count%window] = sample
	if s.count++; s.count == 1 {
		s.rtt = sample
		return
	}
	miss := (sample - s.rtt).Abs()
	s.spread += (min(miss, s.rtt+tickEvery) - s.spread) / 8 // capped, or one long stall would linger

	sorted := s.recent
	n := min(s.count, window)
	slices.Sort(sorted[:n])
	median := sorted[(n-1)/2]
	if s.count <= window || (median-s.rtt).Abs() > s.rtt/4 {
		s.rtt = median
	} else {
		s.rtt += (median - s.rtt) / 4
	}
	s.deviant = (sample - s.rtt).Abs() > s.rtt/2+tickEvery
}

// floor is what the latest round trips would have taken without jitter. A queue delays them all, and jitter only some.
// The quickest of so few is still above that by about their spread.
func (s *samples) floor() time.Duration {
	return slices.Min(s.recent[:min(s.count, window)]) - s.spread
}

// unsettled reports whether more samples are wanted soon, even on an idle link.
func (s *samples) unsettled() bool { return s.count < 2*window || s.deviant }
