//go:build !production

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/theseus-mem/theseus/internal/lab/bench"
	"github.com/theseus-mem/theseus/internal/lab/bench/benchflag"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

func init() {
	var run localRun
	cmd := &cobra.Command{
		Use:   "bench WORKLOAD.json",
		Short: "Run a workload on a local cluster, check it and report",
		Long: `Starts real servers on this machine with emulated delays, plays the workload's
clients and events, reads everything back and checks the history. It exits 1 if
a promise was broken. The standard workloads are built in: driftline, handover,
sleeper, two-deaths and more. So are those in workloads/targets, such as targets/mix.

Except for warm and watch, the commands below spread one run over several machines: see
docs/benchmarking.md.`,
		Example: `  theseus bench handover --duration 30s --html report.html
  theseus bench driftline --scale 0.1 --calm --binary old/theseus`,
		Args: operands(1, 1),
	}
	benchflag.WithWorkload(cmd, run.do)
	run.output.Register(cmd.Flags())
	run.servers.register(cmd.Flags())
	// This measures servers as they are deployed: in the calmest runs, from 4% less to 8% more CPU. It is off by default
	// because the generator pays for TLS too. Turn it on for figures that you will size a fleet by. See journal/security.md.
	cmd.Flags().BoolVar(&run.servers.opts.Secure, "secure", false, "use TLS and a token for each client, with throwaway credentials")
	cmd.Flags().IntVar(&run.sample, "sample", 1, benchflag.SampleUsage)
	cmd.AddCommand(benchHostCommand(), benchStopCommand(), benchLoadCommand(), benchMergeCommand(), benchEchoCommand(), benchFilesCommand(), benchWarmCommand(), benchWatchCommand())
	root.AddCommand(cmd)
}

const benchCredentialsUsage = "use TLS and tokens, with the whole folder that 'theseus credentials new' made"

// benchServers is the flags that say how a benchmark's servers are run.
type benchServers struct {
	opts  cluster.Options
	flags string
}

func (b *benchServers) register(flags *pflag.FlagSet) {
	flags.StringVar(&b.opts.Binary, "binary", "", "run the servers from this build (default: this program)")
	flags.StringVar(&b.opts.Dir, "dir", "", "folder for the servers' disks and logs")
	flags.IntVar(&b.opts.Cores, "server-cores", 0, "GOMAXPROCS for each server (default: no limit)")
	flags.StringVar(&b.opts.CPUs, "server-cpus", "", "pin the servers to these CPUs, as taskset -c does")
	flags.StringVar(&b.flags, "server-flags", "", `more flags for each server, such as "--names-mb 64"`)
	flags.StringVar(&b.opts.Credentials, "credentials", "", benchCredentialsUsage)
	flags.IntVar(&b.opts.Shards, "shards", 0, "shards in the cluster (default: as for init)")
}

func (b *benchServers) options(w *workload.Workload, emulate bool) cluster.Options {
	opts := b.opts
	opts.Flags, opts.Replicas, opts.LateWipes = strings.Fields(b.flags), w.Replicas, true
	opts.DataRegions = w.DataRegions.Regions()
	if w.DiskSpeed > 0 {
		opts.Flags = append(opts.Flags, "--emulate-disk", fmt.Sprint(w.DiskSpeed))
	}
	if notice := w.ShortestNotice(); notice > 0 {
		// Not as a flag, which an older --binary would refuse.
		opts.Env = append(opts.Env, "THESEUS_NOTICE="+notice.String())
	}
	if emulate {
		opts.RTT, opts.JitterMS = w.RTTFlag(), w.Jitter
	}
	return opts
}

// localRun is a whole run on this machine.
type localRun struct {
	servers benchServers
	output  benchflag.Output
	sample  int
}

func (l *localRun) do(cmd *cobra.Command, w *workload.Workload) error {
	if err := l.output.Check(); err != nil {
		return err
	}
	ctx := untilInterrupted(cmd)
	processes, err := cluster.New(l.servers.options(w, true))
	if err != nil {
		return err
	}
	run, err := bench.Run(ctx, w, bench.Theseus{Cluster: processes, Routing: w.Routing, Spaces: w.Spaces()}, bench.Options{Sample: l.sample, Progress: cmd.OutOrStdout()})
	if ctx.Err() != nil {
		return errors.Join(context.Cause(ctx), processes.Close())
	}
	if err = errors.Join(err, processes.CloseKeepingLogs()); err == nil {
		err = l.output.Report(cmd.OutOrStdout(), run)
	}
	if err != nil {
		return fmt.Errorf("%w\nThe servers' logs are in %s", err, processes.Dir())
	}
	return processes.Close()
}

// untilInterrupted lets a verb clean up after the first signal. A second ends it at once.
func untilInterrupted(cmd *cobra.Command) context.Context {
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx
}
