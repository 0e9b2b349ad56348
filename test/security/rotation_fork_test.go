package security

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// Two copies of a folder that each take a step have the same revision, and different keys.
func TestACheckFailsWhileServersHaveTheKeysOfAnotherCopy(t *testing.T) {
	t.Parallel()
	opts, other := options(), filepath.Join(t.TempDir(), "copy")
	opts.Credentials = filepath.Join(t.TempDir(), "credentials")
	must(theseus(t, "credentials", "new", opts.Credentials))(t)
	if err := os.CopyFS(other, os.DirFS(opts.Credentials)); err != nil {
		t.Fatal(err)
	}
	c := clustertest.Start(t, opts)
	for _, dir := range []string{opts.Credentials, other} {
		must(theseus(t, "credentials", "rotate", dir, "trust"))(t)
	}
	must(theseus(t, "credentials", "check", opts.Credentials, "--addr", c.Target(), "--timeout", waitLimit.String()))(t)
	if out, err := theseus(t, "credentials", "check", other, "--addr", c.Target(), "--timeout", "2s"); err == nil {
		t.Errorf("the copy's check passed: %s", out)
	}
}
