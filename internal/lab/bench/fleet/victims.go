package fleet

import (
	"cmp"
	"context"
	"slices"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

const (
	retryAfter = 0.2 // seconds
	hotTimeout = 2   // seconds
)

// claim reserves the server in a seat. The plan couldn't foresee hot-replica
// steps, so one of them may have it. Then another server of the zone swaps
// seats with it, or else the step waits.
func (f *Fleet) claim(ctx context.Context, step workload.Step, seat workload.Seat) *member {
	for {
		if m := f.tryClaim(step, seat); m != nil {
			return m
		}
		if now := f.timeline.Now(); now > f.Workload.Duration || !f.timeline.Wait(ctx, now+retryAfter) {
			return nil
		}
	}
}

func (f *Fleet) tryClaim(step workload.Step, seat workload.Seat) *member {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.members, func(m *member) bool { return m.seat == seat.ID && !m.leaving })
	if i < 0 {
		return nil // its server is still booting
	}
	m := f.members[i]
	if m.busy {
		i = slices.IndexFunc(f.members, func(other *member) bool { return !other.busy && other.site == seat.Site })
		if i < 0 || step.Count == workload.All {
			return nil
		}
		other := f.members[i]
		m.seat, other.seat = other.seat, m.seat
		m = other
	}
	m.busy = true
	return m
}

// claimSite takes every server, leaving or not, so that none is left on the
// wrong side of a cut. Those that another step has are returned as borrowed.
func (f *Fleet) claimSite(site workload.Site) (claimed, borrowed []*member) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.members {
		switch {
		case !site.Contains(m.site):
		case m.busy:
			borrowed = append(borrowed, m)
		default:
			m.busy = true
			claimed = append(claimed, m)
		}
	}
	return claimed, borrowed
}

// claimHot reserves those of the step's victims that are this fleet's.
func (f *Fleet) claimHot(ctx context.Context, step workload.Step) []*member {
	wanted := step.Count.Of(f.Workload.Replicas)
	if !f.ownsAll() && !slices.Contains(step.HotRegions[:min(wanted, len(step.HotRegions))], f.Slot.Region) {
		return nil
	}
	for giveUp := f.timeline.Now() + hotTimeout; ; {
		if holders, _, err := f.holders(ctx); err == nil {
			// A slot can't tell "not mine" from "not free", so it asks only once.
			if claimed := f.claimByID(f.hotCandidates(step, holders), wanted); len(claimed) > 0 || !f.ownsAll() {
				return claimed
			}
		}
		if now := f.timeline.Now(); now > giveUp || !f.timeline.Wait(ctx, now+retryAfter) {
			return nil
		}
	}
}

// hotCandidates orders the holders by preference. A slot considers only the
// first of its own region: were it to fall back on others, two slots that asked
// a moment apart could each kill one, and destroy a majority.
func (f *Fleet) hotCandidates(step workload.Step, holders []record.Member) []record.Member {
	slices.SortFunc(holders, func(a, b record.Member) int {
		return cmp.Or(slices.Index(step.HotRegions, a.Region)-slices.Index(step.HotRegions, b.Region), cmp.Compare(a.ID, b.ID))
	})
	if f.ownsAll() {
		return holders
	}
	holders = slices.DeleteFunc(holders, func(m record.Member) bool { return m.Region != f.Slot.Region })
	return holders[:min(1, len(holders))]
}

func (f *Fleet) claimByID(candidates []record.Member, wanted int) (claimed []*member) {
	byID := map[string]*member{}
	for _, m := range f.where(idle) {
		byID[m.ID()] = m
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, candidate := range candidates {
		if m := byID[candidate.ID]; m != nil && !m.busy && len(claimed) < wanted {
			m.busy = true
			claimed = append(claimed, m)
		}
	}
	return claimed
}

func (f *Fleet) release(m *member) {
	f.mu.Lock()
	defer f.mu.Unlock()
	m.busy = false
}
