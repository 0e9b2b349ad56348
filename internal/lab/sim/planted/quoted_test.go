package planted

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/sim"
)

const core = "../../../core"

// bug replaces the one occurrence of right, in a file of the core, by wrong.
type bug struct{ name, file, right, wrong string }

func (b bug) apply(t *testing.T) (path, source string) {
	path, err := filepath.Abs(filepath.Join(core, b.file))
	check(t, err)
	text, err := os.ReadFile(path)
	check(t, err)
	if n := strings.Count(string(text), b.right); n != 1 {
		t.Fatalf("%s has %q %d times, not once: bring the bug up to date", b.file, b.right, n)
	}
	return path, strings.Replace(string(text), b.right, b.wrong, 1)
}

// overlay returns the flag that makes the go command see the bug.
func (b bug) overlay(t *testing.T) string {
	path, source := b.apply(t)
	dir := t.TempDir()
	changed, overlay := filepath.Join(dir, "bug.go"), filepath.Join(dir, "overlay.json")
	plan, err := json.Marshal(map[string]map[string]string{"Replace": {path: changed}})
	check(t, err)
	check(t, os.WriteFile(changed, []byte(source), 0o600))
	check(t, os.WriteFile(overlay, plan, 0o600))
	return "-overlay=" + overlay
}

// command keeps a program to two cores, as the bugs are tried side by side.
// Counting catches is long work on one bug, and may have them all.
func command(name string, args ...string) *exec.Cmd {
	if name == "go" { // each bug's build stays in Go's cache, and takes longer than its scenes
		args = slices.Insert(args, 1, "-gcflags=../../../...=-dwarf=false")
	}
	if name == "go" && args[0] == "test" {
		args = slices.Insert(args, 2, "-gcflags=..=-dwarf=false -l")
	}
	cmd := exec.Command(name, args...)
	if *rate == 0 {
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	}
	return cmd
}

// build returns the path of a soak command that has the bug.
func (b bug) build(t *testing.T) string {
	soak := filepath.Join(t.TempDir(), "soak")
	build := command("go", "build", "-buildvcs=false", "-ldflags=-s -w", b.overlay(t), "-o", soak, "../soak")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("the bug doesn't build: %v\n%s", err, out)
	}
	return soak
}

func TestQuotedBugsAreCaught(t *testing.T) {
	list := bugs
	if *rate > 0 {
		list = slices.Concat(bugs, rareBugs)
	}
	for i, b := range list {
		t.Run(b.name, func(t *testing.T) {
			if testing.Short() {
				b.apply(t)
				return
			}
			if !*full && *rate == 0 && i%sampleEvery != 0 {
				b.apply(t)
				t.Skip("needs -full")
			}
			t.Parallel()
			b.requireSeedsCatch(t)
		})
	}
}

// requireSeedsCatch runs a soak that has the bug.
func (b bug) requireSeedsCatch(t *testing.T, args ...string) {
	seeds, failures := budget, 1
	if *rate > 0 {
		seeds, failures = *rate, 50
	}
	// It exits with an error when it catches something, so only its words count.
	out, _ := command(b.build(t), append(args, "-seeds", strconv.Itoa(seeds), "-failures", strconv.Itoa(failures))...).CombinedOutput()
	catch := catchLine.FindSubmatch(out)
	if catch == nil {
		t.Fatalf("not caught: %s", out)
	}
	t.Logf("%s; first %.200s", totalLine.Find(out), catch[0])
	requirePassesWithoutBug(t, string(catch[1]))
}

func TestRareBugsAreCaughtByScripts(t *testing.T) {
	for _, b := range rareBugs {
		t.Run(b.name, func(t *testing.T) {
			if b.apply(t); testing.Short() {
				return
			}
			t.Parallel()
			out, _ := command("go", "test", "-vet=off", b.overlay(t), filepath.Join(core, "register"), filepath.Join(core, "update"), filepath.Join(core, "reconfig"), filepath.Join(core, "rescue"), filepath.Join(core, "feed")).CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL") {
				t.Fatalf("not caught: %s", out)
			}
		})
	}
}

func requirePassesWithoutBug(t *testing.T, seed string) {
	n, err := strconv.ParseUint(seed, 10, 64)
	check(t, err)
	if err := sim.Run(n, nil).Err; err != nil {
		t.Fatalf("seed %d fails without the bug too: %v", n, err)
	}
}
