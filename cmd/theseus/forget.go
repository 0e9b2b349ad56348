package main

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
)

func init() {
	r := remote{pinned: true}
	r.verb(&cobra.Command{
		Use:   "forget SERVER...",
		Short: "Say that a server's process is dead and its disk destroyed",
		Long: `Say that a server's process is dead and its disk destroyed, so that servers which have
rebooted stop waiting for it. 'theseus status' says whom they are waiting for.

Run it only if you or your provider know both things. A server that is silent may
be paused or cut off, and its disk may be alone in having a write. A disk that a running
server has set aside counts as destroyed, and what it has is kept.

If a waiting server's own disk has gone back in time, as from a snapshot, writes that
only it and the named servers had are lost. Bring its newer disk back first, if you can.

It is safe to repeat. It is refused while a named server runs, or while another that holds
shards is down and not named. It restarts no shard that has lost its majority: the exit
status is 8 if there are any, and 'theseus recover' is for those.

SERVER is an id, or six or more of its first digits.`,
		Args: operands(1, math.MaxInt),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		status, err := r.operator(c).Status(ctx)
		if err != nil {
			return err
		}
		ids, err := lostIDs(status, strings.Split(strings.Join(args, ","), ","))
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, max(r.timeout, salvageFor))
		defer cancel()
		lost, err := c.Forget(ctx, ids)
		if err != nil {
			return err
		}
		result := struct {
			Forgotten []string `json:"forgotten"`
			Lost      []int    `json:"lost"`
			InDoubt   []string `json:"in_doubt,omitempty"`
		}{Forgotten: ids, Lost: lost}
		if len(lost) == 0 { // otherwise no listing would end, and 'recover' names them
			var advice string
			result.InDoubt, advice = findDoubts(ctx, c)
			return r.report(result, "No server waits for %s any longer.\n%s", strings.Join(ids, ", "), advice)
		}
		return cmp.Or(r.report(result, "No shard that has a majority waits for %s any longer.\nLeft alone, for lack of a majority: %s. See 'theseus recover'.\n",
			strings.Join(ids, ", "), shardList(lost)), error(exitError{errReported, exitNoMajority}))
	})
}

// forgetAdvice names every stopped server that holds shards, since the command is refused without any one of them.
func forgetAdvice(s client.Status) string {
	var ids []string
	for _, server := range s.Servers {
		if stopped(server) && server.Shards > 0 {
			ids = append(ids, server.ID)
		}
	}
	if !slices.ContainsFunc(ids, func(id string) bool { return slices.Contains(s.WaitingFor, id) }) {
		return ""
	}
	return " If their processes are dead and their disks destroyed or set aside, run: theseus forget " + strings.Join(ids, " ") +
		"\nBy that you vouch for the waiting servers' disks. If one has gone back in time, as from a snapshot, writes may be lost and reads stale."
}
