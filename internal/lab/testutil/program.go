// Package testutil finds what some tests need besides Go, and reports what is missing.
package testutil

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

// Program returns the path of the first of the names that is installed. If none
// is, the test is skipped. In CI it fails instead, so that no test drops out unseen.
func Program(t testing.TB, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	Lacks(t, "the program %s", names[0])
	return ""
}

// Lacks ends a test that can't have something that it needs. In CI the test fails,
// so that none drops out unseen. Elsewhere it is skipped. go test hides skips, so the
// skip is also noted in the file that THESEUS_SKIPPED names, which test.sh prints.
func Lacks(t testing.TB, format string, args ...any) {
	t.Helper()
	what := fmt.Sprintf(format, args...)
	if os.Getenv("CI") == "true" {
		t.Fatalf("CI must provide %s", what)
	}
	_ = AppendLine(os.Getenv("THESEUS_SKIPPED"), t.Name()+" needs "+what) // only test.sh sets it
	t.Skipf("NOT TESTED: this needs %s", what)
}

// AppendLine adds a line to a report that many test processes share.
func AppendLine(path, line string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = fmt.Fprintln(f, line)
	return err
}
