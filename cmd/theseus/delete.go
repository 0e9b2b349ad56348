package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

func init() {
	r := remote{onNames: true}
	var w writeFlags
	var prefix string
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "delete NAME | --prefix PREFIX",
		Short: "Remove an object, or every object and log under a prefix",
		Long: `Remove an object. It is no error if there is none.

The exit status is 3 if the delete was not applied, and 4 if it may have been. If a
condition fails, the object's current value is printed, and the exit status is 7.

With --prefix, list the objects and logs whose names start with it, and remove those.
What is written meanwhile may stay. In a space with transactions, up to 128 names of
a place go at one moment. If it stops part of the way, the exit status is 4.`,
		Example: "  theseus delete --prefix '{lobby}/' --dry-run",
		Args: func(cmd *cobra.Command, args []string) error {
			switch f := cmd.Flags(); {
			case !f.Changed("prefix") && dryRun:
				return errors.New("--dry-run needs --prefix; nothing was done")
			case !f.Changed("prefix"):
				return operands(1, 1)(cmd, args)
			case len(args) > 0 || f.Changed("if-version"):
				return errors.New("--prefix takes no name and no --if-version beside it; nothing was done")
			}
			return cmp.Or(mustBeTyped(cmd, "prefix"), checkPrefix(cmd, prefix))
		},
	}
	w.registerVersion(cmd)
	cmd.Flags().StringVar(&prefix, "prefix", "", "remove every object and log whose name starts with this")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "with --prefix: print what would be removed, and change nothing")
	r.verb(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if len(args) == 0 {
			return r.deletePrefix(ctx, c, prefix, dryRun)
		}
		ctx, cancel := r.limit(ctx)
		defer cancel()
		if err := c.Delete(ctx, args[0], w.opts...); err != nil {
			return r.reportFailure(args[0], err)
		}
		return r.report(describe(args[0], client.Object{}, true), "")
	})
}

// deletesAtOnce leaves most of a server to its other clients.
const deletesAtOnce = 512

func (r *remote) deletePrefix(ctx context.Context, c *client.Client, prefix string, dryRun bool) error {
	opts := backup.Options{Parallel: deletesAtOnce, Timeout: r.timeout, CallTimeout: r.timeout}
	found, err := backup.Find(ctx, c, r.space, prefix, opts)
	if err != nil {
		return err
	}
	if dryRun {
		return r.reportChanges(found.Changes())
	}
	done, err := found.Delete(ctx, c, opts)
	deleted := fmt.Sprintf("Deleted %s and %s", count(done.Objects, "object"), count(done.Logs, "log"))
	if err != nil && (done != backup.Deleted{} || errors.Is(err, client.ErrUnknown)) {
		return afterChange(fmt.Errorf("%w\n%s for sure. To finish, run it again", err, deleted))
	} else if err != nil {
		return err
	}
	return r.report(done, "%s.\n", deleted)
}
