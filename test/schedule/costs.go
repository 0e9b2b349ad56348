package main

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const costsFile = "test/costs.txt"

const costsHeader = `# For test/schedule: a job's seconds, which decide the order, the cores to set aside for it, its name, and perhaps a manner:
#   fixed    it needs these cores at times, whatever it uses on average
#   urgent   likewise, and it has short deadlines, so it gets a higher priority
#   quiet    it has little to spare, so it gets four cores of its own
#   alone    it overloads the disk, so it runs last, beside no other servers
# A job that isn't listed counts as 60 s and one core. './test.sh learn OUTPUT' rewrites this file from a run's output:
# a job with no manner then gets half as many cores again as it used. './test.sh jobs' lists the names.
`

type manner string

const (
	fixed  manner = "fixed"
	urgent manner = "urgent"
	quiet  manner = "quiet"
	alone  manner = "alone"
)

type cost struct {
	seconds int
	cores   float64
	manner  manner
	listed  bool
}

// A new job starts well before the end, in case it is long.
const unknownSeconds, unknownCores = 60, 1

type costs map[string]cost

func readCosts(path string) (costs, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	all := costs{}
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(line, "#") {
			continue
		}
		c, name := cost{listed: true}, ""
		if len(words) > 3 {
			c.manner = manner(words[3])
		}
		if _, err := fmt.Sscan(line, &c.seconds, &c.cores, &name); err != nil || len(words) > 4 || !slices.Contains([]manner{"", fixed, urgent, quiet, alone}, c.manner) {
			return nil, fmt.Errorf("%s: %q is not SECONDS CORES NAME [MANNER]", path, strings.TrimSpace(line))
		}
		all[name] = c
	}
	return all, nil
}

// price gives the jobs their costs, and puts the longest first.
func (all costs) price(jobs []job) {
	for i, j := range jobs {
		jobs[i].cost = cmp.Or(all[j.name], all[j.twin], cost{seconds: unknownSeconds, cores: cmp.Or(j.cores, unknownCores)})
	}
	sortJobs(jobs)
}

func sortJobs(jobs []job) {
	slices.SortFunc(jobs, func(a, b job) int { return cmp.Or(b.seconds-a.seconds, strings.Compare(a.name, b.name)) })
}

func writeCosts(to io.Writer, jobs []job) error {
	w := bufio.NewWriter(to)
	for _, j := range jobs {
		fmt.Fprintln(w, strings.TrimSpace(fmt.Sprint(j.seconds, " ", j.cores, " ", j.name, " ", j.manner)))
	}
	return w.Flush()
}

var passedLine = regexp.MustCompile(`(?m)\bok (\S+): (\d+) s, ([\d.]+) cores, from \d+ s$`)

// measured returns the jobs whose costs are listed or in the output of runs. Of several runs, the dearest counts.
func measured(jobs []job, output string) []job {
	seen := costs{}
	for _, m := range passedLine.FindAllStringSubmatch(output, -1) {
		seconds, _ := strconv.Atoi(m[2])
		used, _ := strconv.ParseFloat(m[3], 64)
		cores := max(0.3, math.Ceil(used*15-1e-9)/10)
		seen[m[1]] = cost{seconds: max(seconds, seen[m[1]].seconds), cores: max(cores, seen[m[1]].cores)}
	}
	var known []job
	for _, j := range jobs {
		c, ran := seen[j.name]
		ran = ran && !j.computes // such a job's time says only how many cores it had
		if ran {
			j.seconds = c.seconds
			if j.manner == "" && !strings.HasPrefix(j.name, "open/") {
				j.cores = c.cores
			}
		}
		if ran || j.listed {
			known = append(known, j)
		}
	}
	sortJobs(known)
	return known
}

// learn rewrites the costs. Lines of jobs that no longer exist are dropped.
func learn(jobs []job, files []string) error {
	var output, text strings.Builder
	for _, name := range files {
		b, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		output.Write(b)
	}
	if !passedLine.MatchString(output.String()) {
		return fmt.Errorf("no job's cost is in %q: name files with the output of './test.sh full'", files)
	}
	text.WriteString(costsHeader)
	if err := writeCosts(&text, measured(jobs, output.String())); err != nil {
		return err
	}
	return os.WriteFile(costsFile, []byte(text.String()), 0o644)
}
