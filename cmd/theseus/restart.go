package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/ops/operate"
)

func init() {
	var r remote
	var all bool
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "restart {SERVER... | --all}",
		Short: "Restart or upgrade servers in place, one at a time, moving no data",
		Long: `Restart or upgrade servers in place, one at a time, moving no data.

Each moves its clients, finishes what is under way and exits 75, as on SIGUSR1.
Whatever runs it, such as systemd, must start it again within three minutes.
The next goes only when it has caught up and every shard has all its copies.`,
		Args: func(cmd *cobra.Command, args []string) error {
			if all == (len(args) > 0) {
				return errors.New("name the servers to restart, or pass --all")
			} else if all {
				return mustBeTyped(cmd, "all")
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&all, "all", false, "restart every live server")
	cmd.Flags().DurationVar(&wait, "wait", 5*time.Minute, "how long to wait for each server")
	r.verb(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		status, err := r.operator(c).Status(ctx)
		if err != nil {
			return err
		}
		ids, err := toRestart(ctx, status, args)
		if err != nil {
			return err
		}
		err = r.operator(c).Roll(ctx, ids, wait, func(news string) { fmt.Fprintln(os.Stderr, news) })
		if _, begun := errors.AsType[operate.Stopped](err); begun {
			return afterChange(err)
		}
		skipped, finished := errors.AsType[operate.Skipped](err)
		if err != nil && !finished {
			return plainly(err)
		}
		notLive := skipped.Draining
		for _, server := range status.Servers {
			if all && server.State != api.Live {
				notLive = append(notLive, server.ID)
			}
		}
		if len(notLive) > 0 {
			warn("not restarted, because draining or not live: " + strings.Join(notLive, ", "))
		}
		ids = slices.DeleteFunc(ids, func(id string) bool { return slices.Contains(notLive, id) || slices.Contains(skipped.Gone, id) })
		if err := r.report(ids, "Restarted %s.\n", count(len(ids), "server")); err != nil || len(skipped.Gone) == 0 {
			return err
		}
		err = fmt.Errorf("not restarted, because they left meanwhile: %s\nOne that was only paused or cut off will come back as it was. See 'theseus status', and restart it then", strings.Join(skipped.Gone, ", "))
		if len(ids) > 0 {
			return afterChange(err)
		}
		return err
	})
}

func (r *remote) operator(c *client.Client) operate.Operator {
	return operate.Operator{Cluster: c, Timeout: r.timeout}
}

// toRestart resolves the names, or lists every live server if there are none.
func toRestart(ctx context.Context, status client.Status, names []string) (ids []string, err error) {
	if status.Cluster == "" {
		return nil, errors.New("these servers are in no cluster yet, so just stop and start them")
	}
	for _, name := range names {
		server, err := findServer(ctx, status, name)
		if err != nil {
			return nil, err
		}
		if server.State != api.Live {
			return nil, fmt.Errorf("server %s is %s, and only a live one can be restarted", server.ID, server.State)
		}
		if !slices.Contains(ids, server.ID) {
			ids = append(ids, server.ID)
		}
	}
	for _, server := range byRegion(status.Servers) {
		if len(names) == 0 && server.State == api.Live {
			ids = append(ids, server.ID)
		}
	}
	return ids, nil
}
