// Package speed takes the rates and times that a test measures, each with its limit.
//
// Such a figure says as much about the machine as about the code. So a miss fails only under
// './test.sh speed', which runs these tests as benchmarks, one at a time. Elsewhere it is logged.
// Checks of safety and progress belong on t.
package speed

import (
	"cmp"
	"fmt"
	"os"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

// ReportVariable names the file to which each figure adds a line. Setting it enforces the limits.
const ReportVariable = "THESEUS_SPEED"

// AtMost notes a figure that should not be above its limit.
func AtMost[T cmp.Ordered](t testing.TB, what string, got, limit T) {
	t.Helper()
	note(t, got <= limit, fmt.Sprintf("%s: %v (at most %v)", what, got, limit))
}

// AtLeast notes a figure that should not be below its limit.
func AtLeast[T cmp.Ordered](t testing.TB, what string, got, limit T) {
	t.Helper()
	note(t, got >= limit, fmt.Sprintf("%s: %v (at least %v)", what, got, limit))
}

func note(t testing.TB, met bool, figure string) {
	t.Helper()
	verdict := "met   "
	if !met {
		verdict = "MISSED"
	}
	t.Log(verdict, figure)
	report := os.Getenv(ReportVariable)
	if report == "" {
		return
	}
	if err := testutil.AppendLine(report, fmt.Sprintf("%s %s: %s", verdict, t.Name(), figure)); err != nil {
		t.Error(err)
	}
	if !met {
		t.Fail()
	}
}
