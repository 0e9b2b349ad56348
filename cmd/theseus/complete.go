package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/client"
)

// completionWait is as long as a shell may hang on the tab key.
const completionWait = 1500 * time.Millisecond

// complete offers object names or server ids for a verb's first operand,
// according to its usage line.
func (r *remote) complete(cmd *cobra.Command, args []string, typed string) ([]cobra.Completion, cobra.ShellCompDirective) {
	const directive = cobra.ShellCompDirectiveNoFileComp
	_, operand, takesOne := strings.Cut(cmd.Use, " ")
	if operand == "DIR" {
		return nil, cobra.ShellCompDirectiveFilterDirs
	}
	if !takesOne || len(args) > 0 || completeFlags(cmd, nil) != nil {
		return nil, directive
	}
	ctx, cancel := context.WithTimeout(context.Background(), completionWait)
	defer cancel()
	c, err := r.dial(ctx)
	if err != nil {
		return nil, directive
	}
	defer c.Close()
	if strings.Contains(operand, "SERVER") {
		return completeServers(ctx, c), directive
	}
	var names []cobra.Completion
	for name, err := range c.List(ctx, typed) {
		if err != nil || len(names) == 200 {
			break
		}
		if printable(name) == name {
			names = append(names, name)
		}
	}
	return names, directive
}

func completeServers(ctx context.Context, c *client.Client) (ids []cobra.Completion) {
	status, _ := c.Status(ctx)
	for _, s := range status.Servers {
		ids = append(ids, cobra.CompletionWithDesc(s.ID, s.Region+" "+s.Address))
	}
	return ids
}
