// Package benchflag holds the flags that every program which runs a workload
// shares, so that all are told the same things in the same words.
package benchflag

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/report"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// WithWorkload makes cmd run with the workload that its first argument names, and gives it the flags that change one.
func WithWorkload(cmd *cobra.Command, run func(cmd *cobra.Command, w *workload.Workload) error) *cobra.Command {
	var w workloadFlags
	flags := cmd.Flags()
	flags.Float64Var(&w.changes.Scale, "scale", 1, "multiply servers, clients, objects and ops_per_s by this")
	flags.StringVar(&w.duration, "duration", "", "measured time, such as 30s or 5m, instead of the file's")
	flags.BoolVar(&w.changes.Calm, "calm", false, "leave out the events")
	flags.StringVar(&w.seed, "seed", "", "seed, instead of the file's")
	flags.StringArrayVar(&w.changes.Set, "set", nil, "override a key after scaling, such as warmup_s=5 or hot.0.writers=10; repeatable")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		read, err := w.read(args[0])
		if err != nil {
			return err
		}
		return run(cmd, read)
	}
	return cmd
}

type workloadFlags struct {
	changes        workload.Changes
	duration, seed string
}

// read reads a file, or a built-in workload, as the flags change it.
func (w *workloadFlags) read(path string) (*workload.Workload, error) {
	changes := w.changes
	if !(changes.Scale > 0) {
		return nil, errors.New("--scale must be positive")
	}
	if w.duration != "" {
		text := w.duration
		if _, err := strconv.ParseFloat(text, 64); err == nil {
			text += "s"
		}
		var err error
		if changes.Duration, err = time.ParseDuration(text); err != nil || changes.Duration <= 0 {
			return nil, fmt.Errorf("--duration is a time such as 30s or 5m, not %q", w.duration)
		}
	}
	if w.seed != "" {
		changes.Set = append([]string{"seed=" + w.seed}, changes.Set...)
	}
	return workload.Read(path, changes)
}

// Output is the flags that say where a report goes.
type Output struct{ json, html, svg, history string }

// Register adds the flags.
func (o *Output) Register(flags *pflag.FlagSet) {
	flags.StringVar(&o.json, "json", "", "write the report to this JSON file")
	flags.StringVar(&o.html, "html", "", "write the report, with plots, to this HTML file")
	flags.StringVar(&o.svg, "svg", "", "write each plot into this folder")
	flags.StringVar(&o.history, "history", "", "write the checked history to this file, for theseus check --unknown-start")
}

// Check fails now for a file that couldn't be written after the run.
func (o *Output) Check() error { return Writable(o.json, o.html, o.svg, o.history) }

// ErrVerdict is the error of a run that broke a promise, or couldn't show that it didn't.
var ErrVerdict = errors.New("the run failed its checks")

// Report checks the run, prints its report and writes the files.
func (o *Output) Report(out io.Writer, run *record.Run) error {
	r := report.New(run)
	var errs []error
	save := func(path string, save func(string) error) {
		if path != "" {
			errs = append(errs, save(path))
		}
	}
	save(o.json, r.SaveJSON)
	save(o.html, r.SaveHTML)
	save(o.svg, r.SaveSVG)
	save(o.history, func(path string) error { return history.Save(path, run.History()) })
	r.Print(out)
	if !r.Verdict.OK {
		errs = append(errs, ErrVerdict)
	}
	return errors.Join(errs...)
}

// ParsePart reads a region and a share of it, such as 2/10.
func ParsePart(w *workload.Workload, region, flag, text string) (workload.Part, error) {
	part := workload.Part{Region: region}
	if _, ok := w.Regions[region]; !ok {
		return part, fmt.Errorf("--region must be one of %s", strings.Join(w.RegionNames(), ", "))
	}
	if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &part.Index, &part.Of); err != nil || part.Index < 0 || part.Index >= part.Of {
		return part, fmt.Errorf("--%s is i/n, with i from 0 to n-1, not %q", flag, text)
	}
	return part, nil
}

// ParseStart reads a time that every machine can be given.
func ParseStart(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("--start-at is in Unix seconds, or like 2027-01-04T12:00:00Z, not %q", text)
	}
	return start, nil
}

// Writable checks that each path that isn't empty is in a folder that exists.
func Writable(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Stat(filepath.Dir(filepath.Clean(path))); path != "" && err != nil {
			return fmt.Errorf("can't write %s: %w", path, err)
		}
	}
	return nil
}
