package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// salvageFor is how long the cluster is given to merge the surviving copies.
const salvageFor = 15 * time.Minute

func init() {
	r := remote{pinned: true}
	var lost, spaces []string
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Restart shards whose majority is gone for good, accepting the loss",
		Long: `Restart shards whose majority is gone for good, from whatever copies survive.

Without --accept-data-loss, this explains what would be lost and changes nothing.`,
		Args: operands(0, 0),
	}
	cmd.Flags().StringSliceVar(&lost, "accept-data-loss", nil, "the `IDs` of the servers that will never come back")
	cmd.Flags().StringSliceVar(&spaces, "spaces", nil, "recover only the spaces with these `NAMES`, as when another's home may be only cut off (default: all)")
	r.verb(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		status, err := r.operator(c).Status(ctx)
		if err != nil {
			return err
		}
		d := surveyDamage(ctx, &r, c, status)
		if len(lost) == 0 {
			return r.report(statusWithDamage{status, d}, "%s%s", d.disks(), explainRecovery(status))
		}
		ids, err := lostIDs(status, lost)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, max(r.timeout, salvageFor))
		defer cancel()
		var shards []int
		if spaces != nil {
			shards, err = c.RecoverSpaces(ctx, ids, spaces)
		} else {
			shards, err = c.Recover(ctx, ids)
		}
		if err != nil {
			return err
		}
		var excused string
		if len(awaited(status)) > 0 {
			excused = "Copies that are catching up no longer wait for those servers.\n"
		}
		doubts, advice := findDoubts(ctx, c)
		held, release := findHeldPlaces(ctx, &r, c, status) // the heirs have answered those listings, and so have their holds
		return r.report(struct {
			Recovered []int              `json:"recovered"`
			InDoubt   []string           `json:"in_doubt,omitempty"`
			Held      []unreadableObject `json:"held_places,omitempty"`
			Disks     []unreadableDisk   `json:"unreadable_disks,omitempty"`
		}{shards, doubts, held, d.Disks}, "Recovered %s.\n%s%s", shardList(shards), excused+d.disks()+release, advice)
	})
}

func explainRecovery(s client.Status) string {
	if s.Cluster == "" {
		return statusVerdict(s)
	}
	if len(s.Lost) == 0 && len(awaited(s)) == 0 {
		return "Every shard has a live majority. There is nothing to recover.\n"
	}
	dead := unable(s)
	if len(dead) == 0 {
		return fmt.Sprintf("No server is dead: %s wait for servers that are still starting, or that can't be reached. There is nothing to recover.\n", shardList(s.Lost))
	}
	var ids []string
	orDamaged := ""
	for _, server := range dead {
		if !stopped(server) {
			orDamaged = " or damaged"
		}
		ids = append(ids, server.ID)
	}
	if !slices.ContainsFunc(ids, func(id string) bool { return !awaitsRecovery(s, id) }) {
		return waits(s) + "The server keeps running, with all that it has. Nothing has been changed.\n"
	}
	var catchUp string
	if len(awaited(s)) > 0 {
		catchUp = waits(s) + `A shard that only waits keeps all that any running server has. It loses a write only if
a disk has really gone back in time, and the dead servers had the other copies of that write.

`
	}
	return catchUp + fmt.Sprintf(`Of %d shards, %s have no live majority. These servers are dead%s:

%s
If they can come back with their disks, start them: nothing will be lost.
Start every other server that still has its disk, too, even if it isn't listed.

Recovery restarts those shards from every copy on a running server, including set-aside
disks and the copies that drained servers handed on. Acknowledged writes that
only the dead servers held are lost: objects may return to older values, vanish, or
reappear after a delete. Keep the dead servers stopped. If a disk turns up later, start its
server only where it can reach the others. What only it had is then saved under lost+found/.

Nothing has been changed. To go ahead:

  theseus recover --accept-data-loss %s
`, s.Shards, shardList(s.Lost), orDamaged, serverTable(dead)+damagedServers(dead), strings.Join(ids, ",")) + warnOfDarkSpaces(s)
}

// warnOfDarkSpaces names those that may be whole, and serving, beyond a cut.
func warnOfDarkSpaces(s client.Status) string {
	var names []string
	for _, sp := range s.Spaces {
		runsInList := func(server client.ServerStatus) bool {
			return !stopped(server) && slices.Contains(sp.Regions.Names(), server.Region)
		}
		if sp.StoppedHome() != "" || sp.Lost > 0 && sp.Regions != "" && !slices.ContainsFunc(s.Servers, runsInList) {
			names = append(names, sp.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf(`
That also recovers these spaces, whose servers at home or in their listed regions can't be reached: %s.
Servers that are only cut off are still taking writes. Their spaces would have two histories, and this one may start empty.
Unless they have stopped for good, add --spaces with the other spaces that you want to recover.
`, strings.Join(names, ", "))
}

func lostIDs(s client.Status, names []string) ([]string, error) {
	var ids []string
	for _, name := range names {
		name = strings.TrimSpace(name)
		server, err := client.FindServer(s, name)
		if id, notID := quorum.ParseServerID(name); err != nil && notID == nil {
			ids = append(ids, id.String()) // it holds no seat, and the server will know whether it kept copies
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("%w\n'theseus status' lists the servers", err)
		}
		if !stopped(server) && server.Forgotten == 0 && !awaitsRecovery(s, server.ID) {
			return nil, fmt.Errorf("server %s is %s, not dead; nothing was changed", server.ID, server.State)
		}
		ids = append(ids, server.ID)
	}
	return ids, nil
}
