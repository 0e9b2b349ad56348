package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/ops/operate"
)

func init() {
	var r remote
	var noWait bool
	cmd := &cobra.Command{
		Use:   "drain SERVER",
		Short: "Make a server hand everything over and exit",
		Long: `Make a server hand everything over and exit, as SIGTERM does, and follow it until
it has stopped and its disk can be wiped. See that nothing starts it again, as it would
take shards. SERVER is HOST:PORT, an id, or six or more of its first digits; see 'theseus status'.

The exit status is 6 if the disk must be kept for now. If you interrupt the command, the drain goes on.`,
		Args: operands(1, 1),
	}
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return as soon as the server has been asked")
	r.verb(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		server, err := startDrain(ctx, &r, c, args[0])
		if err != nil {
			return err
		}
		if noWait {
			return r.report(server.Member, "Server %s is draining.\n", server.ID)
		}
		if err := followDrain(ctx, &r, c, server.ID); err != nil {
			return err
		}
		return r.report(server.Member, "Server %s has handed everything over. Its disk can be wiped.\n", server.ID)
	})
}

func startDrain(ctx context.Context, r *remote, c *client.Client, name string) (client.ServerStatus, error) {
	status, err := r.operator(c).Status(ctx)
	if err != nil {
		return client.ServerStatus{}, err
	}
	server, err := findServer(ctx, status, name)
	if err != nil {
		return server, err
	}
	if server.State == api.Dead || server.State == api.Restarting {
		return server, fmt.Errorf("server %s is %s, so it can't be drained; unless it comes back, its copies are rebuilt from the others", server.ID, server.State)
	}
	fmt.Fprintf(os.Stderr, "%s: draining the server at %s, in region %s\n", server.ID, server.Address, server.Region)
	ctx, cancel := r.limit(ctx)
	defer cancel()
	return server, c.Drain(ctx, server.ID)
}

// followDrain shows progress, once a second at most, until the disk can be wiped.
func followDrain(ctx context.Context, r *remote, c *client.Client, id string) error {
	began := time.Now()
	var toldAt time.Time
	most := 0
	last, err := r.operator(c).Follow(ctx, id, func(v operate.Verdict) {
		if v.Self == nil {
			fmt.Fprintf(os.Stderr, "%s: %s\n", id, v.Reason)
			return
		}
		if most = max(most, v.Self.Copies); time.Since(toldAt) < time.Second {
			return
		}
		toldAt = time.Now()
		done, took := most-v.Self.Copies, time.Since(began).Seconds()
		line := fmt.Sprintf("%s: %d of %d shards handed over after %s, %s left", id, done, most, seconds(took), byteSize(v.Self.Bytes))
		if done > 0 {
			line += ", about " + seconds(max(1, took*float64(v.Self.Copies)/float64(done))) + " to go"
		}
		fmt.Fprintln(os.Stderr, line)
	})
	if err != nil {
		return exitError{fmt.Errorf("stopped following; the drain goes on. Keep the disk until 'theseus status %s' says otherwise", id), exitKeepDisk}
	}
	if last.Stuck {
		return exitError{fmt.Errorf("the drain of server %s can't end now: %s\nIt exits by itself then. Keep its disk", id, last.Reason), exitKeepDisk}
	}
	if last.Self != nil {
		return exitError{fmt.Errorf("keep the disk of server %s: %s\nIf it is to leave, stop whatever starts it, and drain it again", id, last.Reason), exitKeepDisk}
	}
	if !last.CanBe {
		return exitError{fmt.Errorf("server %s has stopped; %s\nIt can be wiped if the server exited 0, which can't be seen from here", id, last.Reason), exitKeepDisk}
	}
	return nil
}
