package rescue

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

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
