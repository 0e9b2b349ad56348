package main

import (
	"go/ast"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
	"github.com/theseus-mem/theseus/internal/lab/testutil/speed"
)

// reportFile, in the work folder, takes the verdicts on open bugs or the figures of speed.
const reportFile = "report"

type job struct {
	name     string
	twin     string // the name of a form that was left out because it is the same
	dir      string
	env      []string
	command  []string
	program  string // the package whose test program it runs, if any
	computes bool   // it has no deadlines
	cost
}

// planner makes the jobs. The programs that they run will be built in work.
type planner struct {
	packages []pkg
	work     string
}

func (p planner) binary() string { return filepath.Join(p.work, "theseus") }

// The TypeScript client's tests rebuild it in place, so test/outside gets a copy.
func (p planner) sdk() string { return filepath.Join(p.work, "sdk") }

func (p planner) program(path string) string {
	return filepath.Join(p.work, "tests", filepath.FromSlash(path)+".test")
}

func (p planner) paths(k kind) (paths []string) {
	for _, each := range p.packages {
		if each.kind == k {
			paths = append(paths, each.path)
		}
	}
	return paths
}

// oneTest is a job for one test, in a form such as "short" or "full".
func (p planner) oneTest(in pkg, form, test string, flags ...string) job {
	command := []string{p.program(in.path), "-test.paniconexit0", "-test.v", "-test.timeout=1h", "-test.parallel=4", "-test.run=^" + test + "$"}
	if in.path == "./test/outside" {
		command = append(command, "-binary", p.binary())
	}
	return job{name: in.name() + "/" + form + "/" + test, dir: in.path, program: in.path, command: append(command, flags...)}
}

func goTest(name string, packages []string, flags ...string) job {
	return job{name: name, command: slices.Concat([]string{"go", "test", "-timeout=1h"}, packages, flags)}
}

// uncached is goTest for all but the pure packages.
func uncached(name string, packages []string, flags ...string) job {
	return goTest(name, packages, append([]string{"-count=1"}, flags...)...)
}

func shell(name string, command ...string) job { return job{name: name, command: command} }

func computes(j job) job {
	j.computes = true
	return j
}

// longForm names the flag, if any, that makes a package's tests do more.
func longForm(in pkg) string {
	for _, name := range []string{"full", "long"} {
		if in.flags[name] != "" {
			return name
		}
	}
	return ""
}

// forms makes a test's short and long jobs, but for one that is sure to check nothing more than the other.
func (p planner) forms(in pkg, test string) []job {
	form := longForm(in)
	differences, flags := []string{form}, []string{"-" + form}
	if in.path == "./test/outside" {
		differences, flags = append(differences, "typescript"), append(flags, "-typescript", "-sdk", p.sdk())
	}
	short, long := p.oneTest(in, "short", test), p.oneTest(in, form, test, flags...)
	switch {
	case in.needs(test, form):
		return []job{long}
	case in.ignores(test, differences...):
		short.twin = long.name
		return []job{short}
	}
	return []job{short, long}
}

// These fault tests are also run with the default client: handovers, power cuts and damage.
var ordered = regexp.MustCompile(`HandoversSurvive|UpdatesAreAtomic|EveryOriginal|DeathsBefore|WholeClusterLosesPower|FlippedBit|LostTags|ValuesDamagedOnTheWay`)

// usual makes all the jobs but those of open bugs.
func (p planner) usual() []job {
	const readFiles = "^Fuzz|^TestScenarios$"
	jobs := []job{
		computes(shell("lint", "./test.sh", "lint")),
		computes(shell("warm", "./test.sh", "warm")),
		computes(shell("release", "./test.sh", "release")),
		// Scenarios and fuzz tests read files, which are new in each checkout. Apart, they leave the rest cached.
		computes(goTest("pure", p.paths(pure), "-skip="+readFiles)),
		computes(goTest("pure/files", p.paths(pure), "-run="+readFiles)),
		uncached("units", p.paths(unit), "-p=3"),
		shell("units/race", "./test.sh", "race", "units"),
		shell("e2e/race", "./test.sh", "race", "clusters"),
		shell("outside/upgrade/c008a149", "./test.sh", "upgrade", "c008a149"),
		shell("outside/upgrade/a7246072", "./test.sh", "upgrade", "a7246072"),
		shell("outside/upgrade/423a2fdf", "./test.sh", "upgrade", "423a2fdf"),
		shell("outside/upgrade/50514f07", "./test.sh", "upgrade", "50514f07"),
		uncached("conformance/mutants", []string{"./test/conformance"}, "-parallel=4", "-run=^TestMutations$", "-mutate", "-one-in=5"),
		shell("storm/homes", "env", "BINARY="+p.binary(), "test/storm/homes", "1", "1"),
		shell("storm/lag", "env", "BINARY="+p.binary(), "test/storm/lag", "1", "1"),
	}
	for _, seed := range []string{"1", "2", "6"} {
		jobs = append(jobs, shell("storm/"+seed, "env", "BINARY="+p.binary(), "test/storm/run", seed, "1", "-for", "20s"))
	}
	for _, in := range p.packages {
		jobs = append(jobs, p.ofPackage(in)...)
	}
	return jobs
}

func (p planner) ofPackage(in pkg) (jobs []job) {
	form, path := longForm(in), []string{in.path}
	switch {
	case in.kind == cluster && form != "":
		for _, test := range in.tests {
			jobs = append(jobs, p.ofClusterTest(in, test)...)
		}
		return jobs
	case in.path == "./internal/lab/sim/planted": // -full tries every bug, and the default some of the same
		for _, test := range in.tests {
			jobs = append(jobs, computes(p.oneTest(in, form, test, "-full", "-test.parallel=12")))
		}
		return jobs
	case in.path == "./spec" && form != "": // likewise for the searches
	case in.kind == cluster:
		jobs = append(jobs, uncached(in.name(), path, "-parallel=4"))
	case in.kind == computing:
		jobs = append(jobs, computes(uncached(in.name(), path)))
	}
	if form != "" {
		long := uncached(in.name()+"/"+form, path, "-"+form)
		long.computes = in.kind != unit
		jobs = append(jobs, long)
	}
	return jobs
}

func (p planner) ofClusterTest(in pkg, test string) []job {
	if bugOf(in, test) != "" {
		return nil
	}
	jobs := p.forms(in, test)
	if in.path == "./test/faults" && ordered.MatchString(test) && !in.needs(test, "full") {
		jobs = append(jobs, p.oneTest(in, "ordered", test, "-ordered"))
	}
	if in.path == "./test/outside" && test == "TestUnawaitedCallsKeepTheirOrder" {
		jobs = append(jobs, p.oneTest(in, "csharp", test, "-long", "-csharp"))
	}
	return jobs
}

// bugOf names the open bug that a test shows, if any.
func bugOf(in pkg, test string) string {
	own := source{declared: map[string][]ast.Node{test: in.declared[test]}}
	if call := own.firstCall(test, "openbug.Expect"); call != nil {
		return firstString(call)
	}
	return ""
}

// open makes the jobs of open bugs. A test that needs -full is left out, unless long is set.
func (p planner) open(long bool) (jobs []job) {
	for _, in := range p.packages {
		for _, test := range in.tests {
			if bug := bugOf(in, test); bug != "" {
				j := p.oneTest(in, "", test)
				if in.needs(test, "full") {
					if !long {
						continue
					}
					j.command = append(j.command, "-full")
				}
				j.name, j.computes = "open/"+bug+"/"+test, in.kind == pure
				j.env = []string{"GOMAXPROCS=4", openbug.ReportVariable + "=" + filepath.Join(p.work, reportFile)}
				if in.kind == cluster {
					j.cores = 4 // many overload their servers
				}
				jobs = append(jobs, j)
			}
		}
	}
	return jobs
}

// speed makes the jobs of the tests that measure speed, with their limits enforced.
func (p planner) speed() (jobs []job) {
	for _, in := range p.packages {
		for _, test := range in.tests {
			if in.firstCall(test, "speed.AtMost", "speed.AtLeast") == nil {
				continue
			}
			forms := []job{p.oneTest(in, "short", test)}
			if longForm(in) != "" {
				forms = p.forms(in, test)
			}
			for _, j := range forms {
				j.env = []string{speed.ReportVariable + "=" + filepath.Join(p.work, reportFile)}
				jobs = append(jobs, j)
			}
		}
	}
	return jobs
}
