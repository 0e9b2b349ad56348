//go:build !production

package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/lab/bench"
	"github.com/theseus-mem/theseus/internal/lab/bench/benchflag"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

type benchHost struct {
	servers                        benchServers
	region, slot, startAt, outPath string
	join                           []string
	emulate                        bool
}

func benchHostCommand() *cobra.Command {
	var h benchHost
	cmd := &cobra.Command{
		Use:   "host WORKLOAD.json",
		Short: "Run this machine's servers, and its share of the events",
		Long: `Starts this slot's servers, or finds them again in --dir. With --start-at it then
does its share of the workload's events, and records its servers' metrics.
The servers stay up afterwards, with their data, until theseus bench stop.`,
		Args: operands(1, 1),
	}
	flags := cmd.Flags()
	h.servers.register(flags)
	_ = flags.MarkHidden("shards") // here they are chosen by theseus init
	flags.StringVar(&h.region, "region", "", "this machine's region")
	flags.StringVar(&h.slot, "slot", "0/1", "i/n: which of the region's n slots this is; slots beyond its servers are spares")
	flags.StringVar(&h.servers.opts.Host, "name", "", "the name or address by which others reach this machine (default: loopback only)")
	flags.IntVar(&h.servers.opts.PortBase, "port", 7400, "each server takes the lowest free four ports from here, and the first is its address")
	flags.StringSliceVar(&h.join, "join", nil, "addresses at which other slots' servers may be")
	flags.BoolVar(&h.emulate, "emulate", false, "have the servers emulate the delays, for a network that has none")
	flags.StringVar(&h.startAt, "start-at", "", "when the warm-up begins, in Unix seconds or RFC 3339")
	flags.StringVar(&h.outPath, "out", "", "write the record here, for theseus bench merge")
	cmd.MarkFlagsRequiredTogether("start-at", "out")
	return benchflag.WithWorkload(cmd, h.run)
}

func (h *benchHost) run(cmd *cobra.Command, w *workload.Workload) (err error) {
	opts := bench.HostOptions{Servers: h.servers.options(w, h.emulate), Join: h.join, Progress: cmd.OutOrStdout()}
	if opts.Servers.Dir == "" {
		return errors.New("--dir is needed, to keep the servers' disks in")
	}
	if opts.Slot, err = benchflag.ParsePart(w, h.region, "slot", h.slot); err != nil {
		return err
	}
	if h.startAt != "" {
		if opts.Start, err = benchflag.ParseStart(h.startAt); err != nil {
			return err
		}
	}
	if err := benchflag.Writable(h.outPath); err != nil {
		return err
	}
	run, err := bench.Host(untilInterrupted(cmd), w, opts)
	if err != nil || run == nil {
		return err
	}
	return run.Save(h.outPath)
}

func benchStopCommand() *cobra.Command {
	var keepDisks bool
	cmd := &cobra.Command{
		Use:   "stop DIR",
		Short: "Kill and wipe the servers that bench host left running",
		Args:  operands(1, 1),
		RunE:  func(_ *cobra.Command, args []string) error { return bench.StopHost(args[0], keepDisks) },
	}
	cmd.Flags().BoolVar(&keepDisks, "keep-disks", false, "only kill them; the next bench host starts them again")
	return cmd
}
