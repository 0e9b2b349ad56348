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
	logs := &cobra.Command{Use: "log", Short: "Read, list, trim and delete the logs that 'append' makes"}
	logs.Args, logs.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	root.AddCommand(logs)
	for _, register := range []func(*remote){registerLogRead, registerLogList, registerLogTrim, registerLogDelete} {
		register(&remote{onNames: true, parent: logs})
	}
}

func registerLogRead(r *remote) {
	cmd := &cobra.Command{Use: "read NAME --space SPACE", Short: "Print a log's entries as 'follow' does, and stop at its end", Args: operands(1, 1)}
	after := afterFlag(cmd)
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
			err = cmp.Or(err, r.report(api.Describe(name, nil), "%s\n", name))
		}
		return err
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
