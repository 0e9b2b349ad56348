package reconfig

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// linkStage is a stage that has a link only to the servers that it has told something.
type linkStage struct {
	*stage
	linked quorum.Set
}

func (s *linkStage) Tell(to quorum.ServerID, _ Message) { s.linked.Add(to) }
func (s *linkStage) Linked() quorum.Set                 { return s.linked }

// In a large fleet the members have no reason to dial a stand-in.
func TestANewcomerOpensTheLinksOnWhichItsDiskIsChecked(t *testing.T) {
	s, checked := &linkStage{stage: &stage{}}, false
	s.Shard = NewShard(4, s, Record{View: stable(1, 1, 2, 3)})
	s.Wake()
	if s.Newcomer.afterDiskCheck(func() { checked = true }); checked {
		t.Fatal("the disk counts as checked, though no member has seen it")
	}
	if s.runFor(timing.Resend); !checked {
		t.Fatal("the newcomer waits for links that nothing opens")
	}
}
