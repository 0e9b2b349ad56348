package rescue

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// The disk's server was given up by an earlier release, and took a put behind a cut. Damage has since cost it the shard's record.
// The later write has no bump, so the two copies are just as they would be if the survivor had missed a real put.
func TestADiskThatAnEarlierReleaseGaveUpUndoesNoWriteWithoutABump(t *testing.T) {
	bug := openbug.Expect(t, "recordless-disk-outranks-old-recovery")
	for release, h := range earlierRecoveries() {
		s := memberOf(pageWithK(recoveredTo+3, h, at(30, "15"))).takeIn(reconfig.ForRecovery, pageWithK(reconfig.Oldest, register.Horizon{}, at(50, "100")))
		if string(s.saved["k"].Value.Data) != "15" {
			s.requireK(t, release, "100", "15")
			bug.Errorf("a put that %s gave up has undone a later one", release)
		}
	}
}

// The survivor's disk has lost the record too, so the view is from before the recovery, and shows no era.
func TestTwoDisksWithNoRecordUndoNoLaterWrite(t *testing.T) {
	bug := openbug.Expect(t, "recordless-disk-outranks-old-recovery")
	later, givenUp := pageWithK(reconfig.Oldest, register.Horizon{}, since(at(30, "15"))), pageWithK(reconfig.Oldest, register.Horizon{}, at(50, "100"))
	s := merged(reconfig.Record{View: stable(1, 2, 3, 4)}, later, givenUp)
	if string(s.saved["k"].Value.Data) != "15" {
		s.requireK(t, "two disks", "100")
		bug.Error("a put that was given up has undone a later one, which is not saved")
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
