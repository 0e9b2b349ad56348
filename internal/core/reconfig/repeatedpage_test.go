package reconfig

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

type smallPages struct{ *slowStage }

func (smallPages) Limits() *limits.Limits {
	l := limits.Default
	l.GCBatch = 1
	return &l
}

// The search for the second page waits long for its turn. Answers to a repeat of the first would
// start a second search beside it, and each would take the other's answers for its own.
func TestARoundRepeatsNoPageWhileItSearches(t *testing.T) {
	s := &slowStage{stage: &stage{}}
	s.Shard = NewShard(1, smallPages{s}, Record{View: stable(1, 1, 2, 3), Since: 1})
	s.Wake()
	for name, v := range map[string]register.Version{"a": tombstone, "b": ghost, "c": tombstone, "d": tombstone} {
		s.Copy().Keep(name, v)
	}
	s.runFor(0)
	s.queue = nil
	s.GC.Collect(1, 0)
	s.othersHold()
	s.runFor(3 * timing.Resend)
	s.othersHold()
	s.queue[0]()
	if page := last[*Hold](s.told).Entries; len(page) != 1 || page[0].Name != "c" {
		t.Fatalf("the round has got to %v, though no other member holds c", page)
	}
}
