package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/wait"
)

func init() {
	r := remote{pinned: true, timeout: 20 * time.Second}
	var opts client.InitOptions
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Bootstrap a cluster, once, when its first servers are up",
		Long:  "Bootstraps a cluster, once, when its first servers are up. That makes its default space." + regionsHelp,
		Args:  operands(0, 0),
	}
	cmd.Flags().IntVar(&opts.Replicas, "replicas", 3, "copies of each object: 3 or 5")
	cmd.Flags().IntVar(&opts.Shards, "shards", 0, "how many parts the names are split into, for the life of the cluster (default: the server's choice)")
	addRegionsFlag(cmd, &opts.Regions, "the regions that hold the default space")
	r.verb(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		awaitFounders(ctx, &r, c, opts.Replicas)
		limited, cancel := r.limit(ctx)
		defer cancel()
		if err := c.Init(limited, opts); err != nil {
			return err
		}
		s, err := r.operator(c).Status(ctx)
		if err != nil {
			return afterChange(fmt.Errorf("the cluster was started, but its status can't be had: %w", err))
		}
		return r.report(s, "Started cluster %s: %d servers, %d shards, %d copies of each object.\n%s",
			s.Cluster, len(s.Servers), s.Shards, s.Replicas, aboutList("The default space's", s.Regions)+idleRegions(s))
	})
	cmd.Flags().Lookup("timeout").Usage = "how long to wait for the servers to be up"
}

// awaitFounders waits until enough servers are up and no more are turning up.
// Whatever it finds, it leaves the verdict to Init.
func awaitFounders(ctx context.Context, r *remote, c *client.Client, replicas int) {
	const quiet, pollEvery = 500 * time.Millisecond, 200 * time.Millisecond
	if replicas != 3 && replicas != 5 {
		return
	}
	ctx, cancel := r.limit(ctx)
	defer cancel()
	count, since := 0, time.Now()
	for {
		s, err := c.Status(ctx)
		if len(s.Servers) != count {
			count, since = len(s.Servers), time.Now()
		}
		if err != nil || s.Cluster != "" || count >= replicas && time.Since(since) > quiet || !wait.Sleep(ctx, pollEvery) {
			return
		}
	}
}
