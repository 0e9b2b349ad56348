package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

const homeHelp = `

With --home, all copies but one are in that region, so calls made there needn't leave it.
The other copy is in the nearest region. You must also say what the space survives:

  --survive zone     Reads and writes stay at home, and the far copy follows.
                     If the home is destroyed, its last writes are lost.
  --survive region   Reads stay at home. A write waits for the far copy, so no
                     acknowledged one is lost, and none succeeds while the home is cut off.

Either way, a home has a price:

  - While it is cut off or down, the space is unavailable to every other region.
    A home that is cut off goes on serving its own.
  - If it is destroyed, the space stays unavailable until an operator runs
    'theseus recover', even with --survive region.
  - A client elsewhere pays its round trip to the home on every call.

So choose --regions if the space must go on by itself when a region is lost,
and --home if its calls must not wait for another region.`

func addHomeFlags(cmd *cobra.Command, wanted *client.SpaceInfo) {
	// A home takes a call there from a round trip between regions to one within a region. There is none by default,
	// because of the price above. Give one to data whose users are nearly all in one region. See journal/homes-and-zones.md.
	cmd.Flags().StringVar(&wanted.Home, "home", "", "the region in which its calls are quick (default: none, and its copies are spread out)")
	addRegionsFlag(cmd, &wanted.Regions, "the regions that hold its copies, of which any one can be lost with no operator if there are three")
	cmd.Flags().StringVar((*string)(&wanted.Survive), "survive", "", "with --home, the loss that costs no acknowledged write, for good: zone or region. A lost home needs an operator either way; with --regions instead, a lost region needs none")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if wanted.Regions != "" && (wanted.Home != "" || wanted.Survive != "") {
			return errors.New("--regions goes with neither --home nor --survive; three regions survive the loss of any one")
		} else if wanted.Home != "" && wanted.Survive == "" {
			return errors.New("--home needs --survive zone or --survive region")
		} else if wanted.Home == "" && wanted.Survive != "" {
			return errors.New("--survive needs --home")
		}
		return nil
	}
}

func addMoveSpace() {
	r := remote{timeout: 20 * time.Second, parent: spaceCommand}
	var home string
	var regions client.Regions
	cmd := &cobra.Command{
		Use:   "move NAME --home REGION | --regions A,B,C",
		Short: "Give a space another home, or other regions, while it serves",
		Long: `Gives a space that was made with a home another one. Any other space, and the one
called default, can be given a list of regions. It returns once that is agreed, and is
safe to repeat. The data then moves while calls go on, and 'theseus status' shows
how far it has got. The old home must be up until the move has ended.

The far copy goes to the region that is nearest to the new home. So a move to the same
home chooses that region again, as you may wish to after adding or retiring one.`,
		Args: operands(1, 1),
		PreRunE: func(*cobra.Command, []string) error {
			if (home == "") == (regions == "") {
				return errors.New("--home is required, or else --regions")
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&home, "home", "", "the region to move it to")
	addRegionsFlag(cmd, &regions, "for a space without a home, the regions to move it to")
	r.call(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		var moved client.SpaceInfo
		var err error
		if home != "" {
			moved, err = c.MoveSpace(ctx, args[0], home)
		} else {
			moved, err = c.SetRegions(ctx, args[0], regions)
		}
		if err != nil {
			return err
		}
		return r.report(moved, "The space %s is moving. 'theseus status' shows how far it has got.\n%s", moved, aboutPlacement(ctx, c, moved))
	})
}

// aboutHome says where a space's copies belong, and warns of a cluster that can't give it all that a home is for.
func aboutHome(ctx context.Context, c *client.Client, s client.SpaceInfo) string {
	if s.Home == "" {
		return ""
	}
	if s.Far == "" {
		return fmt.Sprintf("Its home is %s. No other region has a live server, so it has no far copy until one does.\n", s.Home)
	}
	about := fmt.Sprintf("Its home is %s, and its far copy belongs in %s.\n", s.Home, s.Far)
	status, err := c.Status(ctx)
	if err != nil { // the change has been made, and the rest is only advice
		return about
	}
	for _, sp := range status.Spaces {
		if home := sp.StoppedHome(); sp.Name == s.Name && home != "" {
			about += fmt.Sprintf("Its servers in %s can't be reached, and may still be taking writes. Their shards move only once they are back; see 'theseus status'.\n", home)
		}
	}
	servers := 0
	for _, server := range status.Servers {
		if server.Region == s.Home && server.State == api.Live {
			servers++
		}
	}
	if majority := status.Replicas/2 + 1; servers <= majority {
		about += fmt.Sprintf("Region %s has %s. Calls are local with %d, and stay so after a death with %d.\n", s.Home, count(servers, "live server"), majority, majority+1)
	}
	return about
}
