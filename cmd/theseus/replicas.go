package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
)

func init() {
	r := remote{timeout: 20 * time.Second}
	cmd := &cobra.Command{
		Use:   "replicas N",
		Short: "Change the number of copies of each object, to 3 or 5",
		Long: `Changes the number of copies on a running cluster, and returns once the change is
durable. The servers then add or drop copies in the background, which 'theseus status'
follows. Five copies need five servers, and 1.7 times the disk of three.`,
		Args: operands(1, 1),
	}
	r.call(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		replicas, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf("%w: an object has 3 or 5 copies, not %q", client.ErrInvalid, args[0])
		}
		if err := c.SetReplicas(ctx, replicas); err != nil {
			return err
		}
		return r.report(map[string]int{"replicas": replicas},
			"The cluster now keeps %d copies of each object. 'theseus status' says when it has settled.\n", replicas)
	})
}

// replicasAdvice is empty unless the deaths that the server has seen call for five copies.
func replicasAdvice(s client.Status) string {
	if s.AdvisedReplicas <= s.Replicas {
		return ""
	}
	out := fmt.Sprintf("This server has seen %s die without notice in %s. At that rate, %d copies lose some shard's majority about every %s.\n",
		count(s.Deaths.Count, "server"), roughly(s.Deaths.Window), s.Replicas, roughly(s.Deaths.LossEvery))
	return out + fmt.Sprintf("Consider 'theseus replicas %d', which needs that many servers. docs/sizing.md has its cost.\n", s.AdvisedReplicas)
}

func roughly(seconds float64) string {
	switch d := time.Duration(seconds) * time.Second; {
	case d >= 48*time.Hour:
		return count(int(d.Hours()/24), "day")
	case d >= 2*time.Hour:
		return count(int(d.Hours()), "hour")
	default:
		return count(max(int(d.Minutes()), 1), "minute")
	}
}
