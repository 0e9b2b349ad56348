package placement

import (
	"cmp"
	"math"
	"slices"
)

// Each space is balanced only to within a group. With many small ones, the same server could be a group
// short in all of them, and a new server would get nothing. So each server's total over the named spaces is
// evened out too, by moves that leave their own space as balanced as it was. The default space is left
// out of the total: it has so many shards that the small spaces would be lost in its tolerance.

func (b *bundle) accountTotal(h *holder, shards int) {
	b.holders.add(h, shards)
	if b.part.named {
		h.total += shards
		h.region.total += shards * bit(h.State.Up())
	}
}

// usualTotals is the range in which the totals of r's live servers should be.
func (r *region) usualTotals() (least, most int) {
	mean := float64(r.total) / float64(max(len(r.live), 1))
	return int(mean * (1 - imbalance)), int(math.Ceil(mean * (1 + imbalance)))
}

// unevenness is by how many shards r's totals are outside that range.
func (r *region) unevenness() (sum int) {
	if r.total == 0 {
		return 0
	}
	least, most := r.usualTotals()
	for _, h := range r.calm() {
		sum += max(least-h.total, h.total-most, 0)
	}
	return sum
}

// totalStep finds a move of the part in focus that lowers r's unevenness, or the zero step.
func (f *fleet) totalStep(r *region) (best step) {
	if r.load == 0 || r.unevenness() == 0 {
		return best
	}
	least, most := r.usualTotals()
	in := slices.MinFunc(r.calm(), func(x, y *holder) int {
		return cmp.Or(bit(y.takes(Balance))-bit(x.takes(Balance)), x.load-y.load, x.total-y.total)
	})
	for _, out := range r.calm() {
		if in.total >= least && out.total <= most || out.total-f.size < least || in.total+f.size > most || !in.takes(Balance) {
			continue
		}
		for _, b := range out.bundles {
			if len(b.group.bundles) == 1 && in.load+len(b.shards) <= out.load && b.accepts(in, out) && b.idle() {
				if s := f.step(b, out, in); best.bundle == nil || out.total > best.out.total || out.total == best.out.total && s.better(best) {
					best = s
				}
			}
		}
	}
	return best
}
