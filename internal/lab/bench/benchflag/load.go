package benchflag

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/lab/bench"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// SampleUsage describes --sample.
const SampleUsage = "check the history of the hot objects, and of one in this many of the others"

// loadFlags say which share of the clients a machine plays, and when.
type loadFlags struct {
	out                   string // where the record goes; empty after only a preload
	opts                  bench.DriveOptions
	region, part, startAt string
	phases                []string
}

// WithLoad makes cmd play a share of a workload's clients and save the record.
// The options leave the system for drive to fill in.
func WithLoad(cmd *cobra.Command, drive func(*cobra.Command, *workload.Workload, bench.DriveOptions) (*record.Run, error)) *cobra.Command {
	var l loadFlags
	flags := cmd.Flags()
	flags.StringVar(&l.region, "region", "", "this machine's region")
	flags.StringVar(&l.part, "part", "0/1", "i/n: which of n equal shares of the region's clients to play")
	flags.StringSliceVar(&l.phases, "phases", []string{"run", "connect", "read-back"}, "any of preload, run, connect (the clients of connect events) and read-back")
	flags.StringVar(&l.startAt, "start-at", "", "when the warm-up begins, in Unix seconds or RFC 3339")
	flags.StringVar(&l.out, "out", "", "write the record here, for theseus bench merge")
	flags.StringVar(&l.opts.Echo, "echo", "", "address of theseus bench echo; needed unless every part runs on one machine")
	flags.IntVar(&l.opts.Sample, "sample", 1, SampleUsage)
	return WithWorkload(cmd, func(cmd *cobra.Command, w *workload.Workload) error {
		if err := l.parse(w); err != nil {
			return err
		}
		l.opts.Progress = cmd.OutOrStdout()
		run, err := drive(cmd, w, l.opts)
		if err != nil || l.out == "" {
			return err
		}
		return run.Save(l.out)
	})
}

func (l *loadFlags) parse(w *workload.Workload) (err error) {
	o := &l.opts
	if o.Part, err = ParsePart(w, l.region, "part", l.part); err != nil {
		return err
	}
	known := map[string]*bool{"preload": &o.Preload, "run": &o.Play, "connect": &o.Arrive, "read-back": &o.ReadBack}
	for _, phase := range l.phases {
		if known[phase] == nil {
			return fmt.Errorf("--phases takes preload, run, connect and read-back, not %q", phase)
		}
		*known[phase] = true
	}
	if !o.Play && !o.Arrive && !o.ReadBack {
		return nil
	}
	if l.startAt == "" || l.out == "" {
		return errors.New("a run or a read-back needs --start-at and --out")
	}
	if o.Start, err = ParseStart(l.startAt); err != nil {
		return err
	}
	return Writable(l.out)
}
