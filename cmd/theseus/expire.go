package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func init() {
	r := remote{onNames: true}
	var w writeFlags
	cmd := &cobra.Command{
		Use:   "expire NAME TTL|never",
		Short: "Set or remove an object's time to live, and keep its value",
		Long: `Set or remove an object's time to live, and keep its value. The object gets a new version.

The exit status is 7 if there is no such object or a condition fails, 3 if the change
was not applied, and 4 if it may have been.`,
		Example: "  theseus expire plaza/lock 10s --if-version \"$version\" --json",
		Args:    operands(2, 2),
	}
	w.registerVersion(cmd)
	r.call(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		var version client.Version
		var err error
		if ttl, bad := time.ParseDuration(args[1]); bad == nil {
			version, err = c.Expire(ctx, args[0], ttl, w.opts...)
		} else if args[1] == "never" {
			version, err = c.Persist(ctx, args[0], w.opts...)
		} else {
			return fmt.Errorf("a time to live is a duration such as 30s, or never, not %.40q", args[1])
		}
		if err != nil {
			return r.reportFailure(args[0], err)
		}
		return r.report(api.Describe(args[0], version), "")
	})
}
