package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

func init() {
	var r remote
	var opts backup.Options
	var prefix, metricsFile string
	cmd := &cobra.Command{
		Use:   "backup DIR | - | s3://BUCKET/PATH",
		Short: "Copy a running cluster's objects to a new folder, a pipe or object storage",
		Long: `Copy a running cluster's objects to a new folder, to standard output as a tar
archive, or to a new path in object storage, with checksums. The backup has every
space with its settings, unless --space names some. If the token doesn't reach them
all, it has those that the token does reach, and the exit status is 5.

Object storage is found and entered as by AWS's own tools: through the AWS_
variables, the files in ~/.aws, or the role of the pod or machine.

Each object is at least as new as it was when the backup began. In a space with
transactions, each place is as it was at one moment. Elsewhere, of two objects
written meanwhile, it may have one's new value and the other's old.`,
		Args: operands(1, 1),
	}
	backupFlags(cmd.Flags(), &opts)
	cmd.Flags().StringVar(&prefix, "prefix", "", "copy only the names that start with this")
	cmd.Flags().StringVar(&metricsFile, "metrics-file", "", "after a backup has succeeded, write its time to this file, for the node exporter's textfile collector")
	r.verb(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if out, err := os.Stdout.Stat(); args[0] == backup.Pipe && err == nil && out.Mode()&os.ModeCharDevice != 0 {
			return errors.New("standard output is a terminal or a device: send it to a file or a pipe")
		}
		outliveReaders() // a reader that has gone is then an error like any other
		opts.Progress, opts.Reach = showProgress("copied", 0), r.login.reach()
		m, err := backup.Take(ctx, c, args[0], prefix, opts)
		if errors.Is(err, client.ErrDenied) && len(opts.Spaces) == 0 {
			return fmt.Errorf("%w\nTo back up only some spaces, name them with --space, as in --space default", err)
		} else if err != nil {
			return err
		}
		if m.Partial {
			return fmt.Errorf("%w: backed up only %s\nSign a token that names every space, or choose some with --space, as in --space default", client.ErrDenied, describeBackup(m))
		}
		if args[0] == backup.Pipe {
			os.Stdout = os.Stderr // for the report
		}
		return errors.Join(r.report(m, "Backed up %s.\n", describeBackup(m)), noteSuccess(metricsFile))
	})
	cmd.AddCommand(&cobra.Command{
		Use:   "verify DIR | - | s3://BUCKET/PATH",
		Short: "Read a whole backup and check it; needs no cluster",
		Args:  operands(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, stop := untilSignal(cmd.Context()) // so that the copy of a pipe is removed
			defer stop()
			b, err := backup.Open(ctx, args[0], showProgress("checked", 0))
			if err != nil {
				return err
			}
			fmt.Fprintf(stdout, "The backup is whole: %s.\n", describeBackup(b.Manifest))
			return b.Close()
		},
	})
}

// noteSuccess writes the metric that the alert TheseusBackupsStopped watches, if a path is given.
func noteSuccess(path string) error {
	if path == "" {
		return nil
	}
	metrics := prometheus.NewRegistry()
	promauto.With(metrics).NewGauge(prometheus.GaugeOpts{Name: "theseus_backup_success_timestamp_seconds", Help: "When the last whole backup ended."}).SetToCurrentTime()
	if err := prometheus.WriteToTextfile(path, metrics); err != nil {
		return fmt.Errorf("--metrics-file: %w", err)
	}
	return nil
}

func backupFlags(f *pflag.FlagSet, opts *backup.Options) {
	f.IntVar(&opts.Parallel, "parallel", 1000, "objects for each round trip; lower it to spare a busy cluster")
	f.StringSliceVar(&opts.Spaces, "space", nil, "only these spaces, of which one may be default (default: all); repeatable")
	f.DurationVar(&opts.Timeout, "wait", 2*time.Minute, "how long to keep trying an object that is unavailable")
}

func describeBackup(m backup.Manifest) string {
	objects := count(int(m.Objects), "object")
	if len(m.Spaces) != 1 {
		objects += " in " + count(len(m.Spaces), "space")
	} else if name := m.Spaces[0].Name; name != "" {
		objects += fmt.Sprintf(" in space %q", name)
	}
	if m.Partial {
		objects += " (without the spaces that its token didn't reach)"
	}
	return fmt.Sprintf("%s, %s, each as of %s or later", objects, byteSize(m.Bytes), m.Began.Format(time.RFC3339))
}

// showProgress takes the number of objects to come, if that is known.
func showProgress(did string, total int64) func(backup.Tally) {
	began := time.Now()
	return func(t backup.Tally) {
		took := time.Since(began).Seconds()
		line := fmt.Sprintf("%s %d objects, %s, at %s/s", did, t.Objects, byteSize(t.Bytes), byteSize(int64(float64(t.Bytes)/took)))
		if total > 0 {
			line += fmt.Sprintf("; %d%%, about %s to go", 100*t.Objects/total, seconds(took*float64(total-t.Objects)/float64(t.Objects)))
		}
		fmt.Fprintln(os.Stderr, line)
	}
}

// plainly hides an error's kind from withAdvice, whose advice is for a single call.
func plainly(err error) error {
	if errors.Is(err, client.ErrUnavailable) {
		return errors.New(err.Error())
	}
	return err
}
