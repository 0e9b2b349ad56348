// Schedule runs the tests as many jobs side by side. test.sh starts it, from the repository's root.
// journal/ci.md has the reasons for its rules.
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

const usage = `usage: schedule full|open|speed [PATTERN]    run the jobs whose names match
       schedule jobs [PATTERN]               list them, with their costs
       schedule learn FILE...                bring test/costs.txt up to date from the output of runs
       schedule packages KIND                list the pure, computing, unit or cluster packages`

func main() {
	if err := command(os.Args[1:]); err != nil {
		if !errors.Is(err, errJobsFailed) { // their count stays the last line
			fmt.Fprintln(os.Stderr, err)
		}
		os.Exit(1)
	}
}

func command(args []string) error {
	if len(args) == 0 || len(args) > 2 && args[0] != "learn" {
		return errors.New(usage)
	}
	mode, operand := args[0], append(args, "")[1]
	packages, err := loadPackages()
	if err != nil {
		return err
	}
	if mode == "packages" {
		for _, p := range packages {
			if p.kind == kind(operand) {
				fmt.Println(p.path)
			}
		}
		return nil
	}
	costs, err := readCosts(costsFile)
	if err != nil {
		return err
	}
	work, err := os.MkdirTemp("", "theseus-ci-")
	if err != nil {
		return err
	}
	defer os.Remove(work) // if nothing has been put there
	plan := planner{packages: packages, work: work}

	var jobs []job
	switch mode {
	case "full", "jobs", "learn":
		jobs = slices.Concat(plan.usual(), plan.open(false))
	case "open":
		jobs = plan.open(true)
	case "speed":
		jobs = plan.speed()
	default:
		return errors.New(usage)
	}
	costs.price(jobs)
	if mode == "learn" {
		return learn(jobs, args[1:])
	}
	pattern, err := regexp.Compile(operand)
	if err != nil {
		return err
	}
	jobs = slices.DeleteFunc(jobs, func(j job) bool { return !pattern.MatchString(j.name) })
	switch {
	case len(jobs) == 0:
		return fmt.Errorf("no job matches %q: './test.sh jobs' lists them", operand)
	case mode == "jobs":
		return writeCosts(os.Stdout, jobs)
	}
	r := newRunner(os.Stdout, work, allowedCPUs())
	r.verbose = mode == "open" && operand != ""
	if mode == "speed" {
		for i := range jobs {
			jobs[i].manner = alone
		}
	}
	return r.conclude(r.buildAndRun(plan, jobs), filepath.Join(work, reportFile))
}
