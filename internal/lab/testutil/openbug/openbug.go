// Package openbug lets a test show a bug that is not fixed yet, without failing CI.
//
//	func TestAFullServerDeletes(t *testing.T) {
//		bug := openbug.Expect(t, "store-full-refuses-deletes")
//		...
//		if refused > 0 {
//			bug.Errorf("%d deletes were refused", refused)
//		}
//	}
//
// Only the assertions that go through bug may fail. A panic, or any failure on t, fails the test as usual.
// './test.sh open' runs these tests, and docs/known-issues.md must list their names.
// Once the bug is fixed, change bug to t and remove the call to Expect.
package openbug

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

// ReportVariable names the file to which each test adds a line, saying whether its bug showed.
const ReportVariable = "THESEUS_OPEN_BUGS"

// Bug takes the assertions that are expected to fail. Any goroutine or subtest may use it.
type Bug struct {
	t     testing.TB
	shown atomic.Bool
}

// Expect must be the first call of a top-level test, after any check for -full. Many of these tests overload their servers,
// so they are skipped except under './test.sh open' and in CI, which set cores aside for each.
func Expect(t testing.TB, name string) *Bug {
	t.Helper()
	report := os.Getenv(ReportVariable)
	if report == "" {
		t.Skipf("this shows an open bug: run './test.sh open %s'", name)
	}
	bug := &Bug{t: t}
	t.Cleanup(func() {
		if err := testutil.AppendLine(report, name+": "+bug.verdict()); err != nil {
			t.Error(err)
		}
	})
	return bug
}

// Errorf notes that the bug has shown. The test goes on, and doesn't fail.
func (b *Bug) Errorf(format string, args ...any) {
	b.t.Helper()
	b.shown.Store(true)
	b.t.Logf("EXPECTED FAILURE: "+format, args...)
}

// Error is to Errorf as testing's is.
func (b *Bug) Error(args ...any) {
	b.t.Helper()
	b.Errorf("%s", fmt.Sprint(args...))
}

func (b *Bug) verdict() string {
	switch {
	case b.t.Failed():
		return "its test FAILED for another reason"
	case b.shown.Load():
		return "still shows"
	case b.t.Skipped():
		return "its test was skipped"
	}
	return "DID NOT SHOW"
}
