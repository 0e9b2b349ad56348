//go:build !production

package main

import (
	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/lab/bench"
	"github.com/theseus-mem/theseus/internal/lab/bench/benchflag"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

func benchLoadCommand() *cobra.Command {
	var target, credentials string
	cmd := &cobra.Command{
		Use:   "load WORKLOAD.json",
		Short: "Play a share of the clients against a running cluster",
		Long: `Plays one part of one region's clients. Every part of every region must first
be run with --phases preload, which overwrites the objects named bench/...`,
		Args: operands(1, 1),
	}
	flags := cmd.Flags()
	flags.StringVar(&target, "addr", defaultAddress, "servers' addresses, or a stable name for them")
	flags.StringVar(&credentials, "credentials", "", benchCredentialsUsage)
	return benchflag.WithLoad(cmd, func(cmd *cobra.Command, w *workload.Workload, opts bench.DriveOptions) (*record.Run, error) {
		opts.System, opts.Connect = bench.Theseus{}.Name(), bench.ConnectTo(target, credentials, w.Routing)
		return bench.Drive(untilInterrupted(cmd), w, opts)
	})
}
