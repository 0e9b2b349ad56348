package sim

import (
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// checkGapless follows each change to a disk. One that has the mark must hold every commit that has left its own proposal.
func (w *world) checkGapless(p *process) {
	for _, o := range w.places {
		r := p.disk.records[o.shard]
		if !r.Gapless || o.unjudged || w.disastrous && (p.salvages(o.shard) || r.Horizon.Recovered < p.recovered[o.shard]) {
			continue
		}
		proposal := p.disk.others[update.PlaceProposals+o.prefix]
		base := o.proposed[proposal.Tag].base
		if proposal.Tag.IsZero() || proposal.Value.Deleted {
			base = max(base+1, r.Horizon.Collected) - 1
		}
		state := o.stateAfter(o.upTo(base))
		for _, name := range slices.Sorted(maps.Keys(state)) {
			want, has := state[name], p.disk.others[name].Tag
			if w.survivesRegion(o.shard) {
				want = w.beforeExpiry(o, name, want)
			}
			if reconfig.IsSaved(name, has) { // which is no version of the place's
				has = register.Tag{}
			}
			collected := func(s placeState) bool {
				v := s[name]
				return v.Value.Deleted && !v.Tag.Less(want.Tag) && v.Tag.Time < r.Horizon.Collected
			}
			if has.Less(want.Tag) && want.Tag.Time <= base && !(has.IsZero() && o.was(0, collected)) {
				w.failf("%v is marked as gapless, and lacks %q at %v", p, name, want.Tag)
			}
		}
	}
}
