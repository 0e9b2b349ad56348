package main

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func init() {
	logs := &cobra.Command{Use: "log", Short: "Read, list, limit, trim and delete the logs that 'append' makes"}
	logs.Args, logs.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	root.AddCommand(logs)
	for _, register := range []func(*remote){registerLogRead, registerLogList, registerLogRetain, registerLogTrim, registerLogDelete} {
		register(&remote{onNames: true, parent: logs})
	}
}

func registerLogRead(r *remote) {
	cmd := &cobra.Command{Use: "read NAME --space SPACE", Short: "Print a log's entries as 'follow' does, and stop at its end", Args: operands(1, 1)}
	after := afterFlags(cmd)
	r.verb(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		for last := int64(0); ; {
			limited, cancel := r.limit(ctx)
			page, err := c.ReadLog(limited, args[0], *after, 0)
			cancel()
			for _, entry := range page.Entries {
				*after, err = entry.Number, cmp.Or(err, printEntry(r, entry))
			}
			if last = cmp.Or(last, page.Last); err != nil || len(page.Entries) == 0 || *after >= last {
				return err
			}
		}
	})
}

func registerLogList(r *remote) {
	cmd := &cobra.Command{Use: "list [PREFIX] --space SPACE", Short: "Print the names of the logs that start with a prefix", Args: operands(0, 1)}
	r.call(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		names, err := c.ListLogs(ctx, append(args, "")[0])
		for _, name := range names {
			err = cmp.Or(err, r.report(api.Describe(name, nil), "%s\n", printable(name)))
		}
		return err
	})
}

// retentionFlags say how much a log keeps.
type retentionFlags struct{ client.Retention }

func (f *retentionFlags) register(cmd *cobra.Command) {
	cmd.Flags().Int64Var(&f.Keep, "keep", 0, "have the log keep only its newest entries, so many; 0 is no limit")
	cmd.Flags().DurationVar(&f.TTL, "ttl", 0, "have the log keep each entry from now on for so long, such as 24h; 0 is no limit")
}

func (f *retentionFlags) given(cmd *cobra.Command) bool {
	return cmd.Flags().Changed("keep") || cmd.Flags().Changed("ttl")
}

func registerLogRetain(r *remote) {
	var keeps retentionFlags
	cmd := &cobra.Command{
		Use:   "retain NAME [--keep N] [--ttl DURATION] --space SPACE",
		Short: "Set how much a log keeps, or print that",
		Long: `Set how much a log keeps. The log remembers it. Both limits are replaced, so one that is
left out is lifted. With neither, print the limits that the log has.`,
		Args: func(cmd *cobra.Command, args []string) error { // a variable must not turn a look into a change
			return cmp.Or(operands(1, 1)(cmd, args), mustBeTyped(cmd, "keep"), mustBeTyped(cmd, "ttl"))
		},
	}
	keeps.register(cmd)
	r.call(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if keeps.given(cmd) {
			return c.Retain(ctx, args[0], keeps.Retention)
		}
		page, err := c.ReadLog(ctx, args[0], client.Last(0), 1)
		if err != nil {
			return err
		}
		return r.report(api.DescribeRetention(page.Keep, page.TTL), "--keep %d --ttl %v\n", page.Keep, page.TTL)
	})
}

func registerLogTrim(r *remote) {
	cmd := &cobra.Command{Use: "trim NAME NUMBER --space SPACE", Short: "Drop a log's entries, up to and including a number", Args: operands(2, 2)}
	r.call(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		through, err := strconv.ParseInt(args[1], 10, 64)
		if err != nil {
			return fmt.Errorf("%.40q is not the number of an entry", args[1])
		}
		return c.Trim(ctx, args[0], through)
	})
}

func registerLogDelete(r *remote) {
	cmd := &cobra.Command{Use: "delete NAME --space SPACE", Short: "Remove a log, whose numbers then start at 1 again", Args: operands(1, 1)}
	r.call(cmd, func(ctx context.Context, c *client.Client, args []string) error { return c.DeleteLog(ctx, args[0]) })
}
