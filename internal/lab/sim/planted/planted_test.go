package planted

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/theseus-mem/theseus/internal/plant"
)

// budget is how many seeds may be needed. Any change to the protocol deals the
// seeds afresh, so keep it at ten times the mean of the rarest bug.
const budget = 20_000

// Without -full, one bug in sampleEvery is tried.
const sampleEvery = 8

var (
	full = flag.Bool("full", false, "try every bug, not a sample")
	rate = flag.Int("rate", 0, "count the catches in this many seeds, instead of stopping at the first")
)

// A trial runs seeds, or the tests of a package under internal/.
type trial struct {
	program string
	args    []string
}

// soak is the program of a trial that runs seeds.
const soak = "soak"

func TestPlantedBugsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the simulator again")
	}
	programs := &programs{dir: t.TempDir()}
	for i, e := range entries(t) {
		t.Run(e.name, func(t *testing.T) {
			if !*full && *rate == 0 && i%sampleEvery != 0 {
				t.Skip("needs -full")
			}
			t.Parallel()
			for _, trial := range e.trials {
				if *rate > 0 && trial.program != soak {
					continue
				}
				catch, out := programs.try(t, trial, e.name)
				if catch != "" {
					t.Logf("%s: %.300s", trial.program, catch)
					return
				}
				t.Logf("%s %s missed it: %.2000s", trial.program, strings.Join(trial.args, " "), out)
			}
			if *rate == 0 {
				t.Error("not caught")
			}
		})
	}
}

// programs builds each program once, when it is first needed.
type programs struct {
	dir    string
	builds sync.Map // of func() error, by program
}

func (p *programs) path(t *testing.T, program string) string {
	path := filepath.Join(p.dir, strings.ReplaceAll(program, "/", "-"))
	build, _ := p.builds.LoadOrStore(program, sync.OnceValue(func() error {
		verb, pkg := []string{"test", "-c", "-vet=off"}, filepath.Join(internal, program)
		if program == soak {
			verb, pkg = []string{"build", "-buildvcs=false"}, "../soak"
		}
		if out, err := exec.Command("go", append(verb, "-tags=planted", "-o", path, pkg)...).CombinedOutput(); err != nil {
			return fmt.Errorf("building %s: %w\n%s", program, err, out)
		}
		return nil
	}))
	check(t, build.(func() error)())
	return path
}

// run keeps a program to four cores, as the bugs are tried side by side. With two, a server's loop would get no helper.
// Counting catches is long work on one bug, and may have them all.
func (p *programs) run(t *testing.T, program, bug string, args ...string) (string, error) {
	cmd := exec.Command(p.path(t, program), args...)
	if program != soak {
		cmd.Dir = filepath.Join(internal, program)
	}
	cmd.Env = append(os.Environ(), plant.Variable+"="+bug)
	if *rate == 0 {
		cmd.Env = append(cmd.Env, "GOMAXPROCS=4")
	}
	out, err := cmd.CombinedOutput()
	return string(out), err
}

var (
	failLine  = regexp.MustCompile(`--- FAIL.*\n.*`)
	catchLine = regexp.MustCompile(`(?m)^seed (\d+) .*`)
	totalLine = regexp.MustCompile(`(?m)^\d+ of \d+ seeds failed`)
)

// try returns what caught the bug, if anything, and all the output. A program may exit with
// an error for other reasons than a catch, so only its words count.
func (p *programs) try(t *testing.T, tr trial, bug string) (catch, out string) {
	if tr.program != soak {
		out, _ = p.run(t, tr.program, bug, slices.Concat([]string{"-test.failfast", "-test.timeout=1h", "-test.run"}, tr.args)...)
		return failLine.FindString(out), out
	}
	args := slices.Concat([]string{"-seeds", strconv.Itoa(budget)}, tr.args) // of two flags, the later counts
	if *rate > 0 {
		args = append(args, "-seeds", strconv.Itoa(*rate), "-failures", "50")
	}
	out, _ = p.run(t, soak, bug, args...)
	first := catchLine.FindStringSubmatch(out)
	if first == nil {
		return "", out
	}
	if out, err := p.run(t, soak, "", "-first", first[1], "-seeds", "1"); err != nil {
		t.Fatalf("seed %s fails without the bug too: %s", first[1], out)
	}
	return totalLine.FindString(out) + "; first " + first[0], out
}
