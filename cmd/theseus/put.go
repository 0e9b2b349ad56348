package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func init() {
	r := remote{onNames: true}
	var w writeFlags
	cmd := &cobra.Command{
		Use:   "put NAME [VALUE]",
		Short: "Set an object's value, from the command line or standard input",
		Long: `Set an object's value. Without VALUE, it is read from standard input. A value may
be empty, so an empty input replaces the object's value too.

The exit status is 3 if the write was not applied, and 4 if it may have been. If a
condition fails, the object's current value is printed, and the exit status is 7.`,
		Example: "  theseus put plaza/ball 3,4\n  theseus put plaza/mesh < mesh.glb\n  theseus put plaza/lock ana --if-absent --ttl 10s",
		Args:    operands(1, 2),
	}
	w.registerVersion(cmd)
	cmd.Flags().BoolVar(&w.ifAbsent, "if-absent", false, "only if there is no such object")
	w.registerTTL(cmd)
	cmd.Flags().BoolVar(&w.keepTTL, "keep-ttl", false, "leave the object's expiry as it is (default: remove it)")
	r.verb(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		value, err := valueToPut(args[1:])
		if err != nil {
			return err
		}
		ctx, cancel := r.limit(ctx)
		defer cancel()
		version, err := c.Put(ctx, args[0], value, w.opts...)
		if err != nil {
			return r.reportFailure(args[0], err)
		}
		return r.report(api.Describe(args[0], version), "")
	})
}

func valueToPut(args []string) ([]byte, error) {
	if len(args) > 0 {
		return []byte(args[0]), nil
	}
	value, err := readInput("value", client.MaxValue)
	if len(value) > client.MaxValue {
		return nil, fmt.Errorf("a value is at most %d bytes, and the input is longer; split it over several objects", client.MaxValue)
	}
	return value, err
}

// readInput reads standard input to its end, or to one byte beyond most.
func readInput(what string, most int64) ([]byte, error) {
	signal.Reset() // no context can interrupt the read below
	if isCharDevice(os.Stdin) {
		fmt.Fprintf(os.Stderr, "Type the %s, then Ctrl-D.\n", what)
	}
	return io.ReadAll(io.LimitReader(os.Stdin, most+1))
}
