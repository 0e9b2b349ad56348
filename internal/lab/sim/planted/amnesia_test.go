package planted

import (
	"strings"
	"testing"
)

// amnesiaBugs must be caught by the simulator's tests of amnesia.
var amnesiaBugs = []bug{}

func TestAmnesiaBugsAreCaught(t *testing.T) {
	requireSimFails(t, amnesiaBugs, "-run", "TestAmnesia", "-amnesia-seeds", "500")
}

// requireSimFails runs the simulator's tests with these arguments, once for each bug.
func requireSimFails(t *testing.T, bugs []bug, args ...string) {
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			if b.apply(t); !*full {
				t.Skip("needs -full")
			}
			t.Parallel()
			out, _ := command("go", append([]string{"test", "-vet=off", b.overlay(t), "..", "-failfast"}, args...)...).CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL") {
				t.Fatalf("not caught: %s", out)
			}
			t.Logf("%.300s", out)
		})
	}
}
