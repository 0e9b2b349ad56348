// Command etcdbench measures etcd with the load generator, the emulated delays
// and the checker that measure Theseus. ../README.md explains its use.
//
// It is a module of its own so that Theseus doesn't depend on etcd.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

var systemName = "etcd " + version.Version

func main() {
	root := &cobra.Command{Use: "etcdbench", Short: "Measure " + systemName + " as Theseus is measured", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(benchCommand(), memberCommand(), loadCommand(), &cobra.Command{
		Use:                "etcd [FLAG...]",
		Short:              "Be etcd itself, unchanged",
		DisableFlagParsing: true,
		Run:                func(_ *cobra.Command, flags []string) { runEtcd(flags) },
	})
	if err := root.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "etcdbench:", err)
		os.Exit(1)
	}
}

func runEtcd(flags []string) {
	os.Args = append([]string{"etcd"}, flags...) // some of etcd reads them from there
	etcdmain.Main(os.Args)
}

func interruptible() context.Context {
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM) // the process ends with its command
	return ctx
}

// fitToEtcd gives the workload one member for each copy.
func fitToEtcd(w *workload.Workload) error {
	if len(w.Regions) > w.Replicas {
		return fmt.Errorf("%s has more regions than copies, so some clients would have no member near them", w.Name)
	}
	// Every member holds everything, so more members would be more copies, and slower.
	w.Servers = w.Replicas
	return nil
}
