package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

var errJobsFailed = errors.New("jobs failed")

// Servers are at their busiest when they start, so jobs that have them start this far apart.
const startGap = 200 * time.Millisecond

// runner runs jobs. Each writes straight to a file of its own, so its output outlasts anything.
type runner struct {
	out     io.Writer
	work    string
	cpus    []int
	began   time.Time
	verbose bool // show the output of jobs that pass too

	apart, raised []string // prefixes for commands
	canPin        bool
}

func newRunner(out io.Writer, work string, cpus []int) *runner {
	return &runner{out: out, work: work, cpus: cpus, began: time.Now(),
		apart:  ownMounts(),
		raised: works("nice", "-n", "-10"),
		canPin: works("taskset", "-c", cpuList(cpus)) != nil}
}

type result struct {
	job
	err             error
	from, took, cpu time.Duration
}

func (r *runner) folder(j job) string {
	return filepath.Join(r.work, "jobs", strings.ReplaceAll(j.name, "/", "-"))
}
func (r *runner) log(j job) string { return filepath.Join(r.folder(j), "output") }

// start begins a job. One result is sent, even if it fails to.
func (r *runner) start(j job, cpus []int, results chan<- result) {
	began := time.Now()
	cmd, err := r.launch(j, cpus)
	go func() {
		end := result{job: j, err: err, from: began.Sub(r.began)}
		if err == nil {
			end.err = cmd.Wait()
			end.took, end.cpu = time.Since(began), cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()
		}
		results <- end
	}()
}

func (r *runner) launch(j job, cpus []int) (*exec.Cmd, error) {
	words, threads := slices.Concat(r.apart, j.command), min(8, len(cpus))
	switch {
	case j.computes:
		threads = min(12, len(cpus))
	case j.manner == urgent:
		words = slices.Concat(r.raised, words)
	case j.manner == alone:
		words, threads = slices.Concat(r.raised, words), len(cpus)
	}
	if r.canPin {
		words = slices.Concat([]string{"taskset", "-c", cpuList(cpus)}, words)
	}
	cmd := exec.Command(words[0], words[1:]...)
	if err := os.MkdirAll(r.folder(j), 0o755); err != nil {
		return cmd, err
	}
	cmd.Dir, cmd.Env = j.dir, append(os.Environ(), fmt.Sprint("GOMAXPROCS=", threads))
	if j.computes { // these run go test themselves, slowly
		cmd.Env = append(cmd.Env, "GOFLAGS="+os.Getenv("GOFLAGS")+" -timeout=1h")
	}
	// Tests build beside the server's program, so each job has a link of its own to it.
	if own := filepath.Join(r.folder(j), "theseus"); os.Link(filepath.Join(r.work, "theseus"), own) == nil {
		cmd.Env = append(cmd.Env, "THESEUS_TEST_BINARY="+own)
	}
	cmd.Env = append(cmd.Env, j.env...)
	log, err := os.Create(r.log(j))
	if err != nil {
		return cmd, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	return cmd, cmd.Start()
}

// run runs all the jobs, and reports on each as it ends.
func (r *runner) run(jobs []job) (ended []result) {
	b := board{cpus: r.cpus, waiting: slices.Clone(jobs)}
	results := make(chan result)
	var host theft
	var warned time.Time
	computed := false
	for len(ended) < len(jobs) {
		stolen := host.lately()
		if stolen > 0.05 && time.Since(warned) > time.Minute {
			fmt.Fprintf(r.out, "The host is taking %.0f%% of this machine's time away: starting fewer jobs, at %.0f s.\n", 100*stolen, time.Since(r.began).Seconds())
			warned = time.Now()
		}
		if j, cpus, ok := b.next(shareWhile(stolen)); ok {
			if computed && !j.computes || j.manner == alone { // or what earlier jobs wrote would reach the disk during its servers' syncs
				_ = exec.Command("sync").Run()
			}
			computed = j.computes
			r.start(j, cpus, results)
		}
		for gap := time.After(startGap); gap != nil; {
			select {
			case end := <-results:
				b.finish(end.name)
				ended = append(ended, r.report(end))
			case <-gap:
				gap = nil
			}
		}
	}
	return ended
}

func (r *runner) report(end result) result {
	output, err := os.ReadFile(r.log(end.job))
	if end.err = cmp.Or(end.err, err); end.err == nil && end.program != "" && bytes.Contains(output, []byte("testing: warning: no tests to run")) {
		end.err = errors.New("it ran no test")
	}
	if end.err != nil || r.verbose {
		fmt.Fprintf(r.out, "==== The output of %s\n%s\n", end.name, output)
	}
	verdict := "ok"
	if end.err != nil {
		verdict = "FAIL"
	}
	fmt.Fprintf(r.out, "%s %s: %.0f s, %.2f cores, from %.0f s\n", verdict, end.name,
		end.took.Seconds()+0.5, end.cpu.Seconds()/(end.took.Seconds()+0.001), end.from.Seconds())
	return end
}

// buildAndRun first builds what the jobs share. That is done side by side, as jobs too.
func (r *runner) buildAndRun(p planner, jobs []job) []result {
	fmt.Fprintf(r.out, "%d jobs on %d cores. Their output is in %s\n", len(jobs), len(r.cpus), filepath.Join(r.work, "jobs"))
	builds := []job{shell("build/theseus", "go", "build", "-o", p.binary(), "./cmd/theseus")}
	if slices.ContainsFunc(jobs, func(j job) bool {
		return j.program == "" || slices.Contains(j.command, p.sdk()) || j.dir == "./test/conformance" || j.dir == "./sdk/typescript"
	}) {
		builds = append(builds, shell("build/sdk", "sh", "-c",
			`cd sdk/typescript && npm ci --silent --ignore-scripts --no-audit --no-fund && npm run --silent build && cp -R . "$0"`, p.sdk()))
	}
	for _, in := range p.packages {
		if slices.ContainsFunc(jobs, func(j job) bool { return j.program == in.path }) {
			builds = append(builds, shell("build/"+in.path[2:], "go", "test", "-c", "-o", p.program(in.path), in.path))
		}
	}
	// The first fills the build cache for the rest.
	var ended []result
	for _, group := range [][]job{builds[:1], builds[1:]} {
		results := make(chan result)
		for _, j := range group {
			j.env = []string{fmt.Sprint("GOMAXPROCS=", len(r.cpus))}
			r.start(j, r.cpus, results)
		}
		for range group {
			ended = append(ended, r.report(<-results))
		}
	}
	if slices.ContainsFunc(ended, func(end result) bool { return end.err != nil }) {
		return ended
	}
	return r.run(jobs)
}

// conclude prints the report that the tests have written, the end of each failure again, and the count.
func (r *runner) conclude(ended []result, report string) error {
	lines, _ := os.ReadFile(report) // most tests write none
	fmt.Fprint(r.out, strings.Join(slices.Sorted(strings.Lines(string(lines))), ""))
	failed := slices.DeleteFunc(slices.Clone(ended), func(end result) bool { return end.err == nil })
	for _, end := range failed {
		output, _ := os.ReadFile(r.log(end.job))
		lines := slices.Collect(strings.Lines(string(output)))
		fmt.Fprintf(r.out, "==== The end of %s\n%s\n", end.name, strings.Join(lines[max(0, len(lines)-30):], ""))
	}
	for _, end := range failed {
		fmt.Fprintf(r.out, "FAILED: %s (%v): %s\n", end.name, end.err, r.log(end.job))
	}
	if len(failed) == 0 && os.Getenv("THESEUS_KEEP_LOGS") == "" {
		os.RemoveAll(r.work)
	}
	fmt.Fprintf(r.out, "%d passed, %d failed in %.0f s\n", len(ended)-len(failed), len(failed), time.Since(r.began).Seconds())
	if len(failed) > 0 {
		return errJobsFailed
	}
	return nil
}
