package node

import (
	"math"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// Without its tag, a saved version passes for a client's, and may be dropped as deleted.
func TestTheLongestSavedNameKeepsItsTag(t *testing.T) {
	s := &shard{space: &space.Space{Shards: 1 << 16}, id: 7}
	tag := register.Tag{Time: math.MaxUint64, RMW: 1}
	name := s.LostAndFound("in-doubt/" + reconfig.VersionedName(strings.Repeat("n", 1024), tag) + ".99")
	if !reconfig.IsSaved(name, tag) || len(name) > 1024 {
		t.Fatalf("it is saved as %q, of %d bytes", name, len(name))
	}
}
