//go:build !production

package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/lab/bench/fanout"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

func benchWatchCommand() *cobra.Command {
	var plan fanout.Plan
	var asCrowd bool
	opts := cluster.Options{RTT: cluster.ThreeRegions}
	cmd := &cobra.Command{
		Use:     "watch",
		Short:   "Measure a crowd watching one busy object or place, on a local cluster",
		Example: "  theseus bench watch --objects 200 --writers 200 --watchers 500",
		Args:    operands(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := untilInterrupted(cmd)
			if asCrowd {
				return fanout.PlayCrowd(ctx, cmd.InOrStdin(), cmd.OutOrStdout())
			}
			self, err := os.Executable()
			if err != nil {
				return err
			}
			processes, err := cluster.Start(ctx, opts)
			if err != nil {
				return err
			}
			defer processes.Close()
			result, err := fanout.Run(ctx, processes, plan, []string{self, "bench", "watch", "--as-crowd"})
			if err == nil {
				result.Print(cmd.OutOrStdout())
			}
			return err
		},
	}
	f := cmd.Flags()
	f.IntVar(&plan.Watchers, "watchers", 10_000, "watchers in all")
	f.IntVar(&plan.PerConnection, "per-connection", 1, "watchers that share a connection")
	f.IntVar(&plan.Objects, "objects", 0, "watch a place of this many objects, rather than one object")
	f.IntVar(&plan.Writers, "writers", 300, "clients that write")
	f.IntVar(&plan.WritesPerS, "writes-per-s", 2000, "writes a second, by all of them")
	f.IntVar(&plan.ValueBytes, "value-bytes", 1024, "each object's size")
	f.DurationVar(&plan.Duration, "duration", 15*time.Second, "how long to measure without watchers, and then with them")
	f.IntVar(&opts.Servers, "servers", 12, "servers, dealt to the three regions in turn")
	f.IntVar(&opts.Cores, "server-cores", 2, "GOMAXPROCS for each server")
	f.BoolVar(&asCrowd, "as-crowd", false, "be the watchers' process of another run")
	_ = f.MarkHidden("as-crowd") // it fails only for an unknown flag
	return cmd
}
