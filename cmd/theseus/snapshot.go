package main

import (
	"context"
	"math"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
)

func init() {
	r := remote{onNames: true}
	r.call(&cobra.Command{
		Use:   "snapshot NAME... --space SPACE",
		Short: "Print several objects as they all were at one moment",
		Long: `Print up to 128 objects as they all were at one moment, each with its name. With --json,
also their versions, for 'theseus commit'.

The space must have been made with --transactions, and all the names must have the same {tag}.
In such a space, 'get --place' is a snapshot too, of every object under a prefix.`,
		Example: "  theseus snapshot '{fair}/ada/gold' '{fair}/bob/gold' --space market",
		Args:    operands(1, math.MaxInt),
	}, func(ctx context.Context, c *client.Client, names []string) error {
		objects, err := c.Snapshot(ctx, names...)
		for _, name := range names {
			if object, found := objects[name]; err == nil {
				err = printChange(&r, client.Change{Name: name, Event: client.Event{Object: object, Absent: !found}})
			}
		}
		return err
	})
}
