//go:build !production

package main

import (
	"time"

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
be run with --phases preload, which overwrites the objects named bench/...,
and makes any spaces that the workload needs.`,
		Args: operands(1, 1),
	}
	flags := cmd.Flags()
	flags.StringVar(&target, "addr", defaultAddress, "servers' addresses, or a stable name for them")
	flags.StringVar(&credentials, "credentials", "", benchCredentialsUsage)
	return benchflag.WithLoad(cmd, func(cmd *cobra.Command, w *workload.Workload, opts bench.DriveOptions) (*record.Run, error) {
		ctx, access := untilInterrupted(cmd), bench.Access{Target: target, Credentials: credentials, Routing: w.Routing, Spaces: w.Spaces()}
		if opts.Preload {
			patience := 20 * time.Second
			if len(access.Spaces) > 0 && opts.Part.Index == 0 && opts.Part.Region == access.Spaces[0].Home {
				patience = 0
			}
			if err := access.MakeSpaces(ctx, patience); err != nil {
				return nil, err
			}
		}
		if err := access.LocateData(ctx, w); err != nil {
			return nil, err
		}
		opts.System, opts.Connect = bench.Theseus{}.Name(), access.Connect
		return bench.Drive(ctx, w, opts)
	})
}
