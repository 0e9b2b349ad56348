package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func init() {
	r := remote{onNames: true}
	var place bool
	cmd := &cobra.Command{
		Use:   "get NAME",
		Short: "Print an object's value",
		Long: `Print an object's value, byte for byte when the output is a pipe or a file.
With --json, also its version and the milliseconds until it expires.

With --place, NAME is a prefix that includes a whole {tag}, and every object under it is
printed with its name.

The exit status is 2 if there is no such object, and 3 if the cluster can't answer.`,
		Args: operands(1, 1),
	}
	cmd.Flags().BoolVar(&place, "place", false, "print every object whose name starts with NAME, such as '{plaza}/'")
	r.call(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if place {
			return getPlace(ctx, &r, c, args[0])
		}
		object, err := c.Get(ctx, args[0])
		if err != nil {
			return fmt.Errorf("%.80q: %w", args[0], err)
		}
		return r.report(describe(args[0], object, false), "%s%s", object.Value, lineEnd(object.Value))
	})
}

// lineEnd is what a terminal needs after a value.
func lineEnd(value []byte) string {
	if isCharDevice(os.Stdout) && len(value) > 0 && value[len(value)-1] != '\n' {
		return "\n"
	}
	return ""
}

func describe(name string, object client.Object, absent bool) api.ObjectJSON {
	out := api.Describe(name, object.Version).WithState(object.Value, absent)
	out.TTL = object.TTL().Milliseconds()
	return out
}

func isCharDevice(f *os.File) bool {
	info, err := f.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
