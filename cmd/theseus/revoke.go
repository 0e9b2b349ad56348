package main

import (
	"context"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
)

func init() {
	r := remote{timeout: 10 * time.Second}
	var forget time.Duration
	cmd := &cobra.Command{
		Use:   "revoke SUBJECT...",
		Short: "End the tokens that a subject has been given until now",
		Long: `Ends a subject's tokens, connections and watches on every server, and in every space.
A token that is signed after this has returned counts again, if it has the claim iat.
So to ban a player, first have your login service refuse them. It is safe to repeat.

The cluster remembers up to 20,000 subjects. --forget-after makes room.`,
		Example: "  theseus revoke headset-17\n  theseus revoke --forget-after 2160h",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("forget-after") && len(args) == 0 {
				return mustBeTyped(cmd, "forget-after")
			}
			return operands(1, math.MaxInt)(cmd, args)
		},
	}
	cmd.Flags().DurationVar(&forget, "forget-after", 0, "first drop the revocations that are older than this, which must be the longest life of any token")
	r.call(cmd, func(ctx context.Context, c *client.Client, subjects []string) error {
		var before time.Time
		var err error
		if cmd.Flags().Changed("forget-after") {
			before, err = c.ForgetAndRevoke(ctx, forget, subjects...)
		} else {
			before, err = c.Revoke(ctx, subjects...)
		}
		if err != nil {
			return err
		}
		if len(subjects) == 0 {
			return r.report(map[string]bool{"forgotten": true}, "Dropped the revocations that were older than %v.\n", forget)
		}
		return r.report(map[string]any{"subjects": subjects, "before": before}, "Revoked the tokens of %q from before %s.\n", subjects, before.Format(time.RFC3339))
	})
}
