package faults

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestACompleteRestoreWritesAsManyObjectsAsItsBackupHas(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "restore-counts-dont-add-up")
	c := start(t, cluster.Options{Shards: 2})
	c.createBank()
	backup := filepath.Join(t.TempDir(), "backup")
	fill(t, c.bankClient("a"), "{room}/chat", 1, 100, 1)
	c.operate(0, "backup", backup)
	out := c.operate(0, "restore", backup, "--existing", "overwrite", "--allow-lower-versions")
	counts := regexp.MustCompile(`(?s)a backup of (\d+) .*Wrote (\d+)`).FindStringSubmatch(out)
	if counts == nil {
		t.Fatalf("no counts in %q", out)
	} else if counts[1] != counts[2] {
		bug.Error(out)
	}
}
