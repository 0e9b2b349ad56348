package node

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// updateCost is the bytes of the values that an update involves, by one copy's index. They may be far more than it brings.
type updateCost struct {
	stored int // if it is applied. A change of expiry stores the object's value again
	read   int // by a place's sequencer, which answers a failure with a copy of one of them
}

func (s *shard) costOf(name string, u *update.Update) updateCost {
	own, cost := s.Copy(), updateCost{stored: len(u.Value.Data)}
	if !s.Sequenced() {
		if u.Action == update.SetExpiry {
			cost.stored = own.Entry(name).Size
		}
		return cost
	}
	var read, restored []string
	for _, step := range u.Steps(name) {
		if step.Reads() && !slices.Contains(read, step.Name) {
			read, cost.read = append(read, step.Name), cost.read+own.Entry(step.Name).Size
		}
		if step.Action == update.SetExpiry && !slices.Contains(restored, step.Name) {
			restored, cost.stored = append(restored, step.Name), cost.stored+own.Entry(step.Name).Size
		}
	}
	return cost
}

// billed is what the update's sender pays for. That leaves out as much as a sequencer keeps in memory, and needn't read again.
func (c *coordinator) billed(cost updateCost) int {
	return cost.stored + max(0, cost.read-c.limits.Place.CacheBytes)
}

// budgetFor picks one budget, since an update that waited in two could lose its turn in each for ever.
func (c *coordinator) budgetFor(s *shard, name string, cost updateCost) (*valueBudget, claim) {
	if cost.stored > smallValueBytes {
		return c.updates, claim{bytes: max(cost.stored, cost.read)}
	}
	return c.reads, s.claimToRead(name, cost.read)
}

func (s *shard) claimToRead(name string, bytes int) claim {
	return claim{bytes, placeKey{s, space.PlaceOf(name)}}
}
