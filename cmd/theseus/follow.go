package main

import (
	"bytes"
	"context"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func init() {
	r := remote{onNames: true}
	var count uint
	cmd := &cobra.Command{
		Use:   "follow NAME --space SPACE",
		Short: "Print a log's entries, and then each new one",
		Long: `Print a log's entries, each as its number, a tab and its value, until interrupted.

It skips none and repeats none. If the entry that is due has been trimmed, or the log is
deleted, it says so and exits 1. For values that aren't lines of text, use --json.
To stop at the log's end, use 'theseus log read'.`,
		Example: "  theseus follow '{fair}/chat' --space market --after 41",
		Args:    operands(1, 1),
	}
	after := afterFlag(cmd)
	cmd.Flags().UintVar(&count, "count", 0, "exit after this many entries (default: never)")
	r.verb(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		for entry, err := range c.Follow(ctx, args[0], *after) {
			if ctx.Err() != nil {
				return nil
			}
			if err == nil {
				err = printEntry(&r, entry)
			}
			if count--; err != nil || count == 0 {
				return err
			}
		}
		return nil
	})
}

func afterFlag(cmd *cobra.Command) *int64 {
	after := cmd.Flags().Int64("after", 0, "start after the entry with this number (default: at the oldest that is kept)")
	*after = client.Oldest
	return after
}

func printEntry(r *remote, e client.Entry) error {
	return r.report(api.DescribeEntry(e.Number, e.Value), "%d\t%s\n", e.Number, bytes.TrimSuffix(e.Value, []byte("\n")))
}
