package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
)

func init() {
	r := remote{pinned: true}
	cmd := &cobra.Command{
		Use:   "confirm-time",
		Short: "End a doubt about the time, when too few servers' clocks agree",
		Long: `Tells a server whose time is in doubt that its machine's clock is right. The other
servers then take the time from it. This machine's clock must agree within a second.

Check first that this machine's clock is right: if both are fast, objects expire early, and
if both are slow, those that are written afterwards do. The servers that are missing must be
stopped, and not just cut off. If the time is not in doubt, nothing changes.

Name a server that ran until the cluster stopped. If the cluster clock was ahead of its
machine's, no machine's clock can vouch for the time, and most shards must have a majority running.`,
		Args: operands(0, 0),
	}
	r.call(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		if err := c.ConfirmTime(ctx); err != nil {
			return err
		}
		return r.report(map[string]bool{"confirmed": true}, "The time is confirmed.\n")
	})
}
