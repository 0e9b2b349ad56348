package openbug

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// TestScripted is the test that TestOnlyTheMarkedAssertionMayFail runs, in a process of its own.
func TestScripted(t *testing.T) {
	bug := Expect(t, "example")
	script := os.Getenv("SCRIPT")
	if strings.Contains(script, "show") {
		bug.Error("it is wrong")
	}
	if strings.Contains(script, "fail") {
		t.Error("something else is wrong")
	}
	if strings.Contains(script, "panic") {
		panic("something else is wrong")
	}
}

func TestOnlyTheMarkedAssertionMayFail(t *testing.T) {
	for _, tc := range []struct {
		script, verdict string
		passes          bool
	}{
		{"show", "example: still shows", true},
		{"", "example: DID NOT SHOW", true},
		{"show, fail", "FAILED for another reason", false},
		{"show, panic", "example", false},
	} {
		report := filepath.Join(t.TempDir(), "report")
		cmd := exec.Command(os.Args[0], "-test.run=^TestScripted$")
		cmd.Env = append(os.Environ(), "SCRIPT="+tc.script, ReportVariable+"="+report)
		out, err := cmd.CombinedOutput()
		if verdict, _ := os.ReadFile(report); (err == nil) != tc.passes || !strings.Contains(string(verdict), tc.verdict) {
			t.Errorf("%q: %v, and the report says %q\n%s", tc.script, err, verdict, out)
		}
	}
}
