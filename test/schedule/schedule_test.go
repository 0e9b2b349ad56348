package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func names(jobs []job) (names []string) {
	for _, j := range jobs {
		names = append(names, j.name)
	}
	return names
}

func TestEveryPackageAndTestHasAJob(t *testing.T) {
	packages, err := loadPackages()
	if err != nil {
		t.Fatal(err)
	}
	costs, err := readCosts("../../" + costsFile)
	if err != nil {
		t.Fatal(err)
	}
	plan := planner{packages: packages}
	jobs := slices.Concat(plan.usual(), plan.open(true))
	costs.price(jobs)
	if distinct := slices.Compact(slices.Sorted(slices.Values(names(jobs)))); len(distinct) != len(jobs) {
		t.Error("two jobs have one name")
	}
	for _, in := range packages {
		for _, test := range in.tests {
			if !slices.ContainsFunc(jobs, func(j job) bool {
				return slices.Contains(j.command, in.path) || j.program == in.path && strings.HasSuffix(j.name, "/"+test)
			}) {
				t.Errorf("no job runs %s of %s", test, in.path)
			}
		}
	}
}

func TestJobsKeepToTheirCores(t *testing.T) {
	for _, size := range []int{1, 4, 16, 32, 64} {
		b := board{}
		for cpu := range size {
			b.cpus = append(b.cpus, cpu)
		}
		for i := range 120 {
			j := job{name: fmt.Sprint(i), cost: cost{cores: float64(1 + i%3)}}
			j.manner = map[int]manner{3: alone, 5: quiet}[i%20]
			j.computes = i%20 == 7
			b.waiting = append(b.waiting, j)
		}
		on := map[string][]int{}
		for ended := 0; ended < 120; {
			j, cpus, ok := b.next(1)
			if !ok {
				if len(b.running) == 0 {
					t.Fatalf("%d cores: %d jobs never start", size, len(b.waiting))
				}
				b.finish(b.running[ended*7%len(b.running)].name)
				ended++
				continue
			}
			if on[j.name] = cpus; len(cpus) == 0 {
				t.Fatalf("%d cores: %+v has none", size, j)
			}
			busy := 0.0
			for _, other := range b.running[:len(b.running)-1] {
				overlap := slices.ContainsFunc(cpus, func(cpu int) bool { return slices.Contains(on[other.name], cpu) })
				if overlap && (b.inLane(j) || b.inLane(other)) {
					t.Errorf("%d cores: %+v shares some with %+v", size, j, other)
				}
				if j.computes != other.computes || j.manner == alone || other.manner == alone {
					t.Errorf("%d cores: %+v runs beside %+v", size, j, other)
				}
				if !j.computes && b.inCrowd(j) && b.inCrowd(other) {
					busy += b.demand(other)
				}
			}
			if busy > 0 && busy+b.demand(j) > float64(len(cpus)) {
				t.Errorf("%d cores: %v are handed out", size, busy+b.demand(j))
			}
		}
	}
}

func TestAFailureKeepsItsOutputAndIsCounted(t *testing.T) {
	var out strings.Builder
	r := newRunner(&out, t.TempDir(), allowedCPUs())
	empty := shell("empty", "echo", "testing: warning: no tests to run")
	empty.program = "./test/p"
	jobs := []job{shell("good", "echo", "fine"), shell("a/bad", "sh", "-c", "echo first; seq 100; kill -9 $$"), shell("missing", "/no/such/program"), empty}
	if err := r.conclude(r.run(jobs), filepath.Join(r.work, reportFile)); err == nil {
		t.Error("the run passed")
	}
	for _, want := range []string{"first\n1\n", "FAILED: a/bad", "FAILED: missing", "FAILED: empty", "\n1 passed, 3 failed in "} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &out)
		}
	}
	if kept, err := os.ReadFile(r.log(jobs[1])); !strings.HasPrefix(string(kept), "first\n") {
		t.Errorf("its file has %q, %v", kept, err)
	}
	if got := names(measured(jobs, out.String())); !slices.Equal(got, []string{"good"}) {
		t.Errorf("the output gives the costs of %q", got)
	}
}

func TestCostsAreLearnedButForThoseSetByHand(t *testing.T) {
	jobs := []job{{name: "new"}, {name: "old"}, {name: "touchy"}, {name: "absent"}, {name: "unknown"}}
	costs{"old": {9, 3, "", true}, "touchy": {9, 3, urgent, true}, "absent": {7, 2, "", true}, "gone": {1, 1, "", true}}.price(jobs)
	var text strings.Builder
	output := "ok new: 30 s, 1.00 cores, from 0 s\nok old: 20 s, 0.01 cores, from 1 s\nok touchy: 10 s, 0.50 cores, from 2 s\n"
	if err := writeCosts(&text, measured(jobs, output)); err != nil || text.String() != "30 1.5 new\n20 0.3 old\n10 3 touchy urgent\n7 2 absent\n" {
		t.Errorf("got %v:\n%s", err, &text)
	}
}
