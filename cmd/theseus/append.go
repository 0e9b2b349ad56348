package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func init() {
	r := remote{onNames: true}
	var w writeFlags
	cmd := &cobra.Command{
		Use:   "append NAME [VALUE] --space SPACE",
		Short: "Add an entry to a log, and print its number",
		Long: `Add an entry to a log, and print its number. Without VALUE, it is read from standard input.
The first append makes the log. The space must have been made with --transactions.

The exit status is 3 if the entry was not added, and 4 if it may have been.`,
		Example: "  theseus append '{fair}/chat' hello --space market --keep 1000",
		Args:    operands(1, 2),
	}
	w.registerTTL(cmd)
	cmd.Flag("ttl").Usage = "drop this entry after so long, such as 24h"
	cmd.Flags().Int64Var(&w.keep, "keep", 0, "trim the log to its newest entries, so many (default: keep all)")
	r.verb(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		value, err := valueToPut(args[1:])
		if err != nil {
			return err
		}
		ctx, cancel := r.limit(ctx)
		defer cancel()
		number, err := c.Append(ctx, args[0], value, w.opts...)
		if err != nil {
			return err
		}
		return r.report(api.EntryJSON{Number: number}, "%d\n", number)
	})
}
