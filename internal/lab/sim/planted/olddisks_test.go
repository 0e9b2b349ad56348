package planted

import (
	"strings"
	"testing"
)

func init() {
	bugs = append(bugs, []bug{}...)
}

// forgivingBugs must be caught by the simulator's scenes of a disk that has caught up.
var forgivingBugs = []bug{}

func TestForgivingBugsAreCaught(t *testing.T) {
	requireScenesCatch(t, forgivingBugs, "ForgiveATwin|AfterItsCatchUp")
}

// excusingBugs must be caught by the simulator's scenes of a wait that is ended.
var excusingBugs = []bug{}

func TestExcusingBugsAreCaught(t *testing.T) {
	requireScenesCatch(t, excusingBugs, "Excuse|TestForget")
}

// requireScenesCatch runs the tests that match scenes, in the simulator and in any other packages.
func requireScenesCatch(t *testing.T, bugs []bug, scenes string, packages ...string) {
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			if b.apply(t); !*full {
				t.Skip("needs -full")
			}
			t.Parallel()
			out, _ := command("go", append([]string{"test", "-vet=off", b.overlay(t), "-run", scenes, ".."}, packages...)...).CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL") {
				t.Fatalf("not caught: %s", out)
			}
		})
	}
}
