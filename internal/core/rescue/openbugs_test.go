package rescue

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// The disk's server was given up by an earlier release, and took a put behind a cut. Damage has since cost it the shard's record.
func TestADiskThatAnEarlierReleaseGaveUpUndoesNoLaterWrite(t *testing.T) {
	bug := openbug.Expect(t, "recordless-disk-outranks-old-recovery")
	unbumped := sinceRecovery
	unbumped.Bumped = 0
	for release, h := range map[string]register.Horizon{"a7246072": {}, "f84ebdee": unbumped} {
		later := pageWithK(recoveredTo+3, h, since(at(30, "15")))
		s := memberOf(later).takeIn(reconfig.ForRecovery, pageWithK(reconfig.Oldest, register.Horizon{}, at(50, "100")))
		if string(s.saved["k"].Value.Data) != "15" {
			bug.Errorf("a put that %s gave up has undone a later one", release)
		}
	}
}

// The whole copy missed the object's creation, and the only disk that has it has lost the shard's record.
func TestAMergeServesALiveObjectWhoseDiskHasLostItsRecord(t *testing.T) {
	bug := openbug.Expect(t, "recover-leaves-live-object-in-doubt")
	member := reconfig.Record{View: stable(2, 1, 2, 3), Since: 1, Horizon: afterGC}
	switch merged(member, underCollected{register.Horizon{}, 1, 25}.page()).fate() {
	case inDoubt:
		bug.Error("the object is only under lost+found/in-doubt/")
	case deleted:
		t.Error("the object is gone")
	}
}
