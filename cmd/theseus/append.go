package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func init() {
	r := remote{onNames: true}
	var keeps retentionFlags
	cmd := &cobra.Command{
		Use:   "append NAME [VALUE] --space SPACE",
		Short: "Add an entry to a log, and print its number",
		Long: `Add an entry to a log, and print its number. Without VALUE, it is read from standard input.
The first append makes the log. The space must have been made with --transactions.

--keep and --ttl do what 'theseus log retain' does, in the same transaction.

The exit status is 3 if the entry was not added, and 4 if it may have been.`,
		Example: "  theseus append '{fair}/chat' hello --space market --keep 1000",
		Args:    operands(1, 2),
	}
	keeps.register(cmd)
	r.verb(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		value, err := valueToPut(args[1:])
		if err != nil {
			return err
		}
		ctx, cancel := r.limit(ctx)
		defer cancel()
		steps := []client.Step{client.AppendEntry(args[0], value)}
		if keeps.given(cmd) {
			steps = slices.Insert(steps, 0, client.Retain(args[0], keeps.Retention))
		}
		done, err := c.Commit(ctx, steps...)
		if err != nil {
			return err
		}
		number := done.Totals[0]
		return r.report(api.EntryJSON{Number: number}, "%d\n", number)
	})
}
