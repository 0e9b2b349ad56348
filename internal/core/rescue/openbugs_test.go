package rescue

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// The disk's server was given up, and took a put behind a cut. Damage has since cost it the shard's record.
func TestAGivenUpDiskWithNoRecordUndoesNoLaterWrite(t *testing.T) {
	bug := openbug.Expect(t, "recordless-disk-serves-given-up-write")
	later := pageWithK(recoveredTo+3, sinceRecovery, updated(at(10, "10"), recoveredTo, "15"))
	s := memberOf(later).takeIn(reconfig.ForRecovery, pageWithK(reconfig.Oldest, register.Horizon{}, at(50, "100")))
	if string(s.saved["k"].Value.Data) != "15" {
		s.requireK(t, "whichever is served", "100", "15")
		bug.Error("the put that was given up has undone an add")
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
