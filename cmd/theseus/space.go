package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
)

var spaceCommand = &cobra.Command{
	Use:   "space",
	Short: "Make, move and list spaces: named sets of shards, each with names of its own",
	Args:  cobra.NoArgs,
	RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
}

func init() {
	root.AddCommand(spaceCommand)
	addCreateSpace()
	addMoveSpace()
	addListSpaces()
}

func addCreateSpace() {
	r := remote{timeout: 20 * time.Second, parent: spaceCommand}
	var wanted client.SpaceInfo
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Make a space on a running cluster",
		Long: fmt.Sprintf(`Makes a space, and returns once it serves. It is safe to repeat.

A name is 1 to %d of a-z, 0-9, - and _, and starts with a letter. A space can't be
renamed, resized or removed. A cluster has at most %d besides the default one,
and %d shards in all.`, space.MaxName, space.MaxSpaces, space.MaxAllShards) + regionsHelp + homeHelp,
		Args: operands(1, 1),
	}
	cmd.Flags().BoolVar(&wanted.Transactions, "transactions", false, "give each of its places transactions and snapshots, for good; one server then orders all of a place's writes")
	cmd.Flags().IntVar(&wanted.Shards, "shards", 0, fmt.Sprintf("how many parts its names are split into, for good: 1 to %d (default %d)", space.MaxShards, space.DefaultShards))
	addHomeFlags(cmd, &wanted)
	r.call(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		wanted.Name = args[0]
		made, err := c.CreateSpace(ctx, wanted)
		if err != nil {
			return err
		}
		return r.report(made, "The space %s is ready. It is number %d, and has %s.\n%s", made, made.Number, count(made.Shards, "shard"), aboutPlacement(ctx, c, made))
	})
}

func addListSpaces() {
	r := remote{parent: spaceCommand}
	r.call(&cobra.Command{Use: "list", Short: "List the cluster's spaces", Args: operands(0, 0)}, func(ctx context.Context, c *client.Client, _ []string) error {
		spaces, err := c.Spaces(ctx)
		if err != nil {
			return err
		}
		var table strings.Builder
		w := tabwriter.NewWriter(&table, 0, 0, 2, ' ', 0)
		fmt.Fprintln(w, "NAME\tNUMBER\tHOME\tSURVIVE\tTRANSACTIONS\tSHARDS\tREGIONS")
		for i, s := range spaces {
			spaces[i].Name = s.String()
			fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%t\t%d\t%s\n", s, s.Number, cmp.Or(s.Home, "-"), cmp.Or(s.Survive, "-"), s.Transactions, s.Shards, cmp.Or(string(s.Regions), "-"))
		}
		w.Flush()
		return r.report(spaces, "%s", table.String())
	})
}
