//go:build !production

package main

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/lab/bench/machine"
)

func benchWarmCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "warm [SIZE]",
		Short: "Touch a new virtual machine's memory, so that its first run doesn't stall",
		Long: `A virtual machine's first use of a page can take ten times as long as a later one,
and the servers' logs use hundreds of MB of new pages a second. This touches so
much memory, by default four fifths of what is available, and gives it back.`,
		Example: "  theseus bench warm 40GB",
		Args:    operands(0, 1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			available := uint64(machine.Available())
			size := available / 5 * 4
			if len(args) > 0 {
				if size, err = humanize.ParseBytes(args[0]); err != nil {
					return fmt.Errorf("a size is such as 40GB, not %q", args[0])
				}
			}
			if size > available {
				return fmt.Errorf("only %s of memory is available", humanize.Bytes(available))
			}
			began := time.Now()
			machine.Touch(int64(size))
			fmt.Fprintf(cmd.OutOrStdout(), "touched %s in %.1f s\n", humanize.Bytes(size), time.Since(began).Seconds())
			return nil
		},
	}
}
