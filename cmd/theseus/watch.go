package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
)

func init() {
	r := remote{onNames: true}
	var rate, count int
	var place bool
	cmd := &cobra.Command{
		Use:   "watch NAME",
		Short: "Print an object's value, and then each newer one",
		Long: `Print an object's value, and then newer ones, a line each, until interrupted.

It may skip values, but never goes backward and always ends up at the latest. Absence is
noted on standard error. A value with a line end or another control character is quoted,
with Go's escapes. --json is exact for any value.

With --place, NAME is a prefix that includes a whole {tag}. Every object under it is printed
with its name, and then each creation, change and deletion.`,
		Args: operands(1, 1),
	}
	cmd.Flags().IntVar(&rate, "rate", 30, "the most values to print in a second")
	cmd.Flags().IntVar(&count, "count", 0, "exit after this many values or absences (default: never)")
	cmd.Flags().BoolVar(&place, "place", false, "watch every object whose name starts with NAME, such as '{plaza}/'")
	cmd.MarkFlagsMutuallyExclusive("place", "rate")
	r.verb(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if place {
			return watchPlace(ctx, &r, c, args[0], count)
		}
		for event, err := range c.Watch(ctx, args[0], client.AtMost(rate)) {
			if ctx.Err() != nil {
				return nil
			}
			if err == nil {
				err = printEvent(&r, args[0], event)
			}
			if count--; err != nil || count == 0 {
				return err
			}
		}
		return nil
	})
}

func printEvent(r *remote, name string, event client.Event) error {
	if event.Absent && !r.json {
		fmt.Fprintln(os.Stderr, "(absent)")
		return nil
	}
	return r.report(describe(name, event.Object, event.Absent), "%s\n", oneLine(event.Value))
}
