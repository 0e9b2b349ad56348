package register

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestATagJustAboveAnotherShowsItsRecovery(t *testing.T) {
	const config = 3 * quorum.RecoveryLeap
	r := &Replica{view: quorum.View{Current: quorum.Config{Number: config}}}
	for bump, want := range map[uint32]uint32{0: LeastBump(config), LeastBump(config): LeastBump(config) + 1} {
		if tag, ok := r.tagAbove(Attempt{Born: 5, Until: 20}, Tag{Time: 10, Bump: bump}, 5); !ok || tag.Time != 10 || tag.Bump != want {
			t.Errorf("above a bump of %d it takes %v", bump, tag)
		}
	}
}
