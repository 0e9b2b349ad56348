package server

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
	"github.com/theseus-mem/theseus/internal/store"
)

func TestServersThatShareADiskSayHowFullItIs(t *testing.T) {
	bug := openbug.Expect(t, "shared-disk-hides-fullness")
	const servers, total, used = 8, 1000 << 30, 800 << 30
	if c := assess(store.Space{Free: total - used, Used: used / servers, Total: total}, 1<<30, 0); c.DiskPercent < 75 {
		bug.Errorf("eight servers have filled 80%% of their disk, and each says %d%%", c.DiskPercent)
	}
}
