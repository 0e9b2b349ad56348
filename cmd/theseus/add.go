package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func init() {
	r := remote{onNames: true}
	var w writeFlags
	cmd := &cobra.Command{
		Use:   "add NAME DELTA",
		Short: "Add to a counter atomically, and print the new total",
		Long: `Add to a counter atomically, and print the new total. A counter is an object that
holds a decimal 64-bit integer, and an absent one counts as 0. DELTA may be negative.

With --min or --max, a total outside those bounds fails as a condition does: nothing is
changed, the present value is printed, and the exit status is 7.

The exit status is 3 if the add was not applied, and 4 if it may have been. It is 1, and
nothing is changed, if the value is not a number or the total would overflow.`,
		Example: "  theseus add plaza/score 1\n  theseus add ada/gold -30 --min 0",
		Args:    operands(2, 2),
	}
	w.registerTTL(cmd)
	cmd.Flags().Int64Var(&w.min, "min", 0, "only if the new total is at least this")
	cmd.Flags().Int64Var(&w.max, "max", 0, "only if the new total is at most this")
	r.call(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		delta, err := strconv.ParseInt(args[1], 10, 64)
		if err != nil {
			return fmt.Errorf("a delta is a decimal 64-bit integer, not %.40q", args[1])
		}
		total, err := c.Add(ctx, args[0], delta, w.opts...)
		if err != nil {
			return r.reportFailure(args[0], err)
		}
		return r.report(api.Describe(args[0], nil).WithState(strconv.AppendInt(nil, total, 10), false), "%d\n", total)
	})
}

// allowNegativeDelta moves a negative delta behind "--", or it would be taken for a flag.
func allowNegativeDelta(args []string) []string {
	for i := 2; i < len(args) && args[0] == "add" && !slices.Contains(args, "--"); i++ {
		arg := args[i]
		if len(arg) > 1 && arg[0] == '-' && '0' <= arg[1] && arg[1] <= '9' && !slices.Contains([]string{"--ttl", "--min", "--max"}, args[i-1]) {
			return slices.Concat(args[:i], args[i+1:], []string{"--", arg})
		}
	}
	return args
}
