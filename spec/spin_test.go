package spec

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

var full = flag.Bool("full", false, "also search the large models, which takes minutes and gigabytes")

// A search is one exhaustive run of Spin over one model.
type search struct {
	defines string // preprocessor flags, such as "-DCOPIES=5"
	bug     bool   // the flags plant a bug, so Spin must find a failed assertion
	long    bool   // run only with -full
}

// check runs the searches of one model. Each model has a test of its own that calls it.
func check(t *testing.T, model string, searches []search) {
	spin, cc := testutil.Program(t, "spin"), testutil.Program(t, "cc", "gcc")
	t.Parallel()
	for _, s := range searches {
		t.Run(strings.TrimSpace(model+" "+s.defines), func(t *testing.T) {
			if s.long && !*full {
				t.Skip("needs -full")
			}
			t.Parallel()
			dir := t.TempDir()
			source, err := filepath.Abs(model)
			if err != nil {
				t.Fatal(err)
			}
			optimise := "-O0" // compiling takes longer than a small search does
			if s.long {
				optimise = "-O2"
			}
			run(t, dir, spin, append(strings.Fields(s.defines), "-a", source)...)
			// -DCOLLAPSE would take 60% longer. Without it, the largest search needs 4.5 GB.
			run(t, dir, cc, optimise, "-w", "-DSAFETY", "-DMEMLIM=8192", "-o", "pan", "pan.c")
			judge(t, s, run(t, dir, filepath.Join(dir, "pan"), "-n", "-m100000", "-w22"))
		})
	}
}

func run(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "LC_ALL=C")
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}

var (
	errorCount = regexp.MustCompile(`errors: (\d+)`)
	violation  = regexp.MustCompile(`pan:\d+: assertion violated .*`)
	stateCount = regexp.MustCompile(`\S+ states, stored`)
	memoryUsed = regexp.MustCompile(`\S+\s+total actual memory usage`)
	cutShort   = regexp.MustCompile(`Search not completed|max search depth too small|out of memory|reached -DMEMLIM|VECTORSZ too small`)
)

// judge reads the verifier's output, because the verifier exits 0 whatever it finds.
func judge(t *testing.T, s search, out string) {
	t.Helper()
	count := errorCount.FindStringSubmatch(out)
	switch {
	case count == nil:
		t.Fatalf("Spin gave no verdict:\n%s", out)
	case s.bug && !violation.MatchString(out):
		t.Fatalf("no assertion caught the planted bug:\n%s", out)
	case s.bug:
		t.Log(violation.FindString(out))
	case count[1] != "0":
		t.Fatalf("the model is wrong:\n%s", out)
	case cutShort.MatchString(out):
		t.Fatalf("the search was not exhaustive:\n%s", out)
	default:
		t.Log(stateCount.FindString(out), memoryUsed.FindString(out))
	}
}
