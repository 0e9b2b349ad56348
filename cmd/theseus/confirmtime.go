package main

import (
	"context"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
)

func init() {
	r := remote{pinned: true}
	cmd := &cobra.Command{
		Use:   "confirm-time [STOPPED-SERVER...]",
		Short: "End a doubt about the time, when too few servers' clocks agree",
		Long: `Tells a server whose time is in doubt that its machine's clock is right. The other
servers then take the time from it. This machine's clock must agree within a second.

Check first that this machine's clock is right: if both are fast, objects expire early, and
if both are slow, those that are written afterwards do. If the time is not in doubt, nothing changes.
If the clocks were slow during an earlier outage, the word shortens every time to live by that much.
So if they may have been, or status says that the clocks have stepped,
first wait for as long as your longest lock or lease lasts.

Name a server that ran until the cluster stopped. If the cluster clock was ahead of its
machine's, no machine's clock can vouch for the time, and most shards must have a majority running.
If the missing servers are then a majority of any shard, it is refused until you name them. That
says that they are stopped. If they are only cut off, what they date meanwhile expires late.

STOPPED-SERVER is an id, or six or more of its first digits.`,
		Args: operands(0, math.MaxInt),
	}
	r.call(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		ids, err := lostIDs(status, strings.Fields(strings.ReplaceAll(strings.Join(args, " "), ",", " ")))
		if err != nil {
			return err
		}
		if err := c.ConfirmTime(ctx, ids...); err != nil {
			return err
		}
		return r.report(map[string]bool{"confirmed": true}, "The time is confirmed.\n")
	})
}
