package speed

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

type spy struct {
	testing.TB
	failures int
}

func (s *spy) Fail() { s.failures++ }

func TestOnlyABenchmarkFailsOnAMiss(t *testing.T) {
	measure := func() int {
		s := &spy{TB: t}
		AtMost(s, "wait", time.Second, time.Second)
		AtMost(s, "wait", 2*time.Second, time.Second)
		AtLeast(s, "calls", 3, 3)
		AtLeast(s, "calls", 2, 3)
		return s.failures
	}
	t.Setenv(ReportVariable, "")
	if n := measure(); n != 0 {
		t.Errorf("%d failures outside a benchmark", n)
	}
	report := filepath.Join(t.TempDir(), "report")
	t.Setenv(ReportVariable, report)
	if n := measure(); n != 2 {
		t.Errorf("%d failures for two misses", n)
	}
	want := "met    " + t.Name() + ": wait: 1s (at most 1s)\n" +
		"MISSED " + t.Name() + ": wait: 2s (at most 1s)\n" +
		"met    " + t.Name() + ": calls: 3 (at least 3)\n" +
		"MISSED " + t.Name() + ": calls: 2 (at least 3)\n"
	if got, err := os.ReadFile(report); string(got) != want {
		t.Errorf("the report is %q, %v", got, err)
	}
}
