package main

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/lab/bench"
	"github.com/theseus-mem/theseus/internal/lab/bench/benchflag"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

func benchCommand() *cobra.Command {
	var binary, dir string
	var output benchflag.Output
	cmd := &cobra.Command{
		Use:   "bench WORKLOAD.json",
		Short: "Run a workload against etcd members on this machine",
		Args:  cobra.ExactArgs(1),
	}
	output.Register(cmd.Flags())
	cmd.Flags().StringVar(&dir, "dir", "", "keep disks and logs here (default: a temporary folder)")
	cmd.Flags().StringVar(&binary, "binary", "", "start members with this wrapper instead of this program")
	return benchflag.WithWorkload(cmd, func(_ *cobra.Command, w *workload.Workload) error {
		if err := errors.Join(fitToEtcd(w), output.Check()); err != nil {
			return err
		}
		run, err := runLocally(interruptible(), w, binary, dir)
		if err != nil {
			return err
		}
		return output.Report(os.Stdout, run)
	})
}

func runLocally(ctx context.Context, w *workload.Workload, binary, dir string) (_ *record.Run, err error) {
	if binary == "" {
		if binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if dir == "" {
		if dir, err = os.MkdirTemp("", "etcdbench-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(dir)
	}
	c, err := newCluster(w, binary, dir)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.close()) }()
	return bench.Run(ctx, w, c, bench.Options{Progress: os.Stdout})
}
