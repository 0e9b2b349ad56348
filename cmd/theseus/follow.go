package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func init() {
	r := remote{onNames: true}
	var count uint
	var skipGaps bool
	cmd := &cobra.Command{
		Use:   "follow NAME --space SPACE",
		Short: "Print a log's entries, and then each new one",
		Long: `Print a log's entries, each as its number, a tab and its value, until interrupted.

It skips none and repeats none. If the entry that is due has been trimmed, or the log is
deleted, it says so and exits 1. A value with a line end or another control character
is quoted, with Go's escapes. --json is exact for any value, and adds its writer and time.
To stop at the log's end, use 'theseus log read'.`,
		Example: "  theseus follow '{fair}/chat' --space market --after 41",
		Args:    operands(1, 1),
	}
	after := afterFlags(cmd)
	cmd.Flags().BoolVar(&skipGaps, "skip-gaps", false, "pass over entries that have been trimmed, in place of exiting")
	cmd.Flags().UintVar(&count, "count", 0, "exit after this many entries (default: never)")
	r.verb(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		var opts []client.FollowOption
		if skipGaps {
			opts = append(opts, client.SkipGaps())
		}
		for entry, err := range c.Follow(ctx, args[0], *after, opts...) {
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

// afterFlags gives where to start, once the command runs.
func afterFlags(cmd *cobra.Command) *int64 {
	after := cmd.Flags().Int64("after", 0, "start after the entry with this number (default: at the oldest that is kept)")
	*after = client.Oldest
	last := cmd.Flags().Int("last", 0, "start at the last entries, so many")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		switch given := cmd.Flags().Changed; {
		case given("last") && given("after"):
			return errors.New("give either --after or --last")
		case *last < 0 || *after < client.Oldest:
			return errors.New("--after and --last can't be negative")
		case given("last"):
			*after = client.Last(*last)
		}
		return nil
	}
	return after
}

func printEntry(r *remote, e client.Entry) error {
	return r.report(api.DescribeEntry(e.Number, e.Value, e.Writer, e.Time), "%d\t%s\n", e.Number, oneLine(e.Value))
}
