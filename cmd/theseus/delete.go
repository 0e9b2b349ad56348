package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
)

func init() {
	r := remote{onNames: true}
	var w writeFlags
	cmd := &cobra.Command{
		Use:   "delete NAME",
		Short: "Remove an object",
		Long: `Remove an object. It is no error if there is none.

The exit status is 3 if the delete was not applied, and 4 if it may have been. If a
condition fails, the object's current value is printed, and the exit status is 7.`,
		Args: operands(1, 1),
	}
	w.registerVersion(cmd)
	r.call(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if err := c.Delete(ctx, args[0], w.opts...); err != nil {
			return r.reportFailure(args[0], err)
		}
		return r.report(describe(args[0], client.Object{}, true), "")
	})
}
