package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
)

func init() {
	r := remote{pinned: true, onNames: true}
	r.call(&cobra.Command{
		Use:   "inspect NAME",
		Short: "Show which servers hold an object, and what each has",
		Args:  operands(1, 1),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		in, err := c.Inspect(ctx, args[0])
		if err != nil {
			return err
		}
		return r.report(in, "%q is in shard %d, at configuration %d (epoch %d).\n\n%s",
			in.Name, in.Shard, in.Config, in.Epoch, copyTable(in))
	})
}

func copyTable(in client.Inspection) string {
	var out strings.Builder
	w := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "SERVER\tREGION\tADDRESS\tROLE\tHOLDS\tVERSION")
	for _, c := range in.Copies {
		role := "member"
		if !slices.Contains(in.Current, c.ID) {
			role = "joining"
		} else if len(in.Next) > 0 && !slices.Contains(in.Next, c.ID) {
			role = "leaving"
		}
		holds := byteSize(int64(c.Size))
		switch {
		case !c.Answered:
			holds = "(no answer)"
		case c.Deleted:
			holds = "a delete"
		case c.Version == "":
			holds = "nothing"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", c.ID, c.Region, c.Address, role, holds, c.Version)
	}
	w.Flush()
	return out.String()
}
