// Command theseus runs, operates and uses a Theseus cluster.
//
// Each verb has a file of its own, which holds only flags and printing and
// adds itself with root.AddCommand in an init function.
//
// The build tag "production" leaves out the verbs that run and judge test
// clusters (bench, check, demo and dev) and the server's fault injection.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/server"
)

var root = &cobra.Command{
	Use:   "theseus",
	Short: "Shared memory that outlives its servers",
	Long: `Theseus keeps named objects atomic and durable while every server is replaced.

Every flag can also be set in the environment: --data-dir is THESEUS_DATA_DIR.`,
	Version:       server.Release(),
	SilenceUsage:  true,
	SilenceErrors: true,
}

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print this program's version; 'status' shows each server's",
		Args:  cobra.NoArgs,
		Run:   func(*cobra.Command, []string) { fmt.Fprintln(stdout, "theseus version", server.Release()) },
	})
}

func main() {
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w\nRun '%s --help' to see the flags", err, cmd.CommandPath())
	})
	readAsTyped(root)
	root.SetArgs(allowNegativeDelta(os.Args[1:]))
	root.SetOut(stdout)
	cmd, err := root.ExecuteC()
	err = conclude(cmd, err, stdout.failure())
	if endLog(err); err != nil {
		os.Exit(exitCode(err))
	}
}
