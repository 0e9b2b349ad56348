//go:build !production

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/workloads"
)

const demoIntroduction = `Six real servers will run on this machine, in three regions 40 to 120 ms apart.
While 120 clients read and write, every server is replaced and its disk wiped,
and then one is killed with no warning. At the end, every answer that any client
got is checked. It takes about a minute and a half; Ctrl-C stops and cleans up.`

func init() {
	var run localRun
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch every server of a cluster be replaced under load",
		Long:  demoIntroduction,
		Args:  operands(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			text, err := workloads.Files.ReadFile("demo.json")
			if err != nil {
				return err
			}
			w, err := workload.Parse(text, workload.Changes{})
			if err != nil {
				return err
			}
			fmt.Fprint(cmd.OutOrStdout(), demoIntroduction, "\n\n")
			return run.do(cmd, w)
		},
	}
	run.output.Register(cmd.Flags())
	root.AddCommand(cmd)
}
