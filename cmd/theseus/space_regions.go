package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/placement"
)

const regionsHelp = `

With --regions, the copies are spread over those regions. List two that are near each
other and a third anywhere. Every call from the near two then takes one round trip between
them, and any one region can be lost with no lost write, no outage and no operator.
A copy leaves the list only while the list has no server for it.
Without a list, a cluster in over three regions chooses three by their measured distances,
unless those are all much alike.`

// regionsFlag takes a list with commas. Given again, it adds to the list.
type regionsFlag struct{ *client.Regions }

func (regionsFlag) Type() string     { return "A,B,C" }
func (f regionsFlag) String() string { return string(*f.Regions) }

func (f regionsFlag) Set(list string) error {
	if list == "" {
		return errors.New("no region is listed")
	}
	names := f.Names()
	for name := range strings.SplitSeq(list, ",") {
		names = append(names, strings.TrimSpace(name))
	}
	*f.Regions = client.Regions(strings.Join(names, ","))
	return f.Check()
}

func addRegionsFlag(cmd *cobra.Command, list *client.Regions, usage string) {
	cmd.Flags().Var(regionsFlag{list}, "regions", usage)
}

// aboutPlacement says where a space's copies belong, once it has been made or moved.
func aboutPlacement(ctx context.Context, c *client.Client, s client.SpaceInfo) string {
	if s.Regions == "" {
		return aboutHome(ctx, c, s)
	}
	status, _ := c.Status(ctx) // the change has been made, and the rest is only advice
	return aboutList("Its", s.Regions) + suspendedLists(status)
}

func aboutList(whose string, list client.Regions) string {
	if list == "" {
		return ""
	}
	about := fmt.Sprintf("%s copies belong in %s.\n", whose, list)
	if len(list.Names()) < placement.ChosenRegions {
		about += "With fewer than three regions, it can't survive the loss of one.\n"
	}
	return about
}
