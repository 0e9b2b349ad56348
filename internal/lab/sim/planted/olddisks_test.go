package planted

import (
	"strings"
	"testing"
)

func init() {
	bugs = append(bugs, []bug{
		{"an old disk votes without catching up", "node/diskcheck.go",
			"c.unproven && !round.catchUp(s)", "false && !round.catchUp(s)"},
		{"a disk is proven by its second start", "node/catchup.go",
			"return !n.diskCheck.unproven || n.diskCheck.allWorking", "return true"},
	}...)
	rareBugs = append(rareBugs, []bug{}...)
}

// forgivingBugs must be caught by the simulator's scenes of a disk that has caught up.
var forgivingBugs = []bug{
	{"a member forgives a twin", "node/catchup.go",
		"return s.Record().Since != 0 || s.View().Has(n.id)", "return false"},
}

func TestForgivingBugsAreCaught(t *testing.T) {
	requireScenesCatch(t, forgivingBugs, "ForgiveATwin|AfterItsCatchUp")
}

// excusingBugs must be caught by the simulator's scenes of a wait that is ended.
var excusingBugs = []bug{
	{"an excuse holds in every shard and view", "node/forget.go",
		"slices.Clone(c.excused[s.id])", "slices.Concat(c.excused[0], c.excused[1])"},
	{"forget takes a running server for destroyed", "node/forget.go",
		"if !n.members.Gone(id) {", "if false {"},
	{"forget goes ahead while another holder is down", "node/rescue.go",
		"!n.members.servers[s.ID].running && !lost.Has(s.ID)", "false"},
	{"forget ends a wait in a shard that has lost its majority", "node/forget.go",
		"slices.Concat(lost, n.recovery.Spared)", "n.recovery.Spared"},
}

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
