package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/ops/backup"
)

// checkPrefix refuses an empty one, which a shell makes of a variable that is not set.
func checkPrefix(cmd *cobra.Command, prefix string) error {
	if cmd.Flags().Changed("prefix") && prefix == "" {
		return errors.New("--prefix is empty, and would cover every name; nothing was done")
	}
	return api.ValidatePrefix(prefix)
}

// reportChanges prints a dry run: a line for each change, and then their counts on standard error.
func (r *remote) reportChanges(changes []backup.Change) error {
	counts := map[backup.Action]int{}
	for _, c := range changes {
		if counts[c.Action]++; c.Action == backup.Same {
			continue
		}
		line := struct {
			Action backup.Action `json:"action"`
			Space  string        `json:"space"`
			Kind   string        `json:"kind"`
			api.ObjectJSON
		}{c.Action, cmp.Or(c.Space, space.Default), "object", api.Describe(c.Name, nil)}
		if c.Log {
			line.Kind = "log"
		}
		if err := r.report(line, "%s %s %s%s\n", c.Action, line.Kind, printable(c.Name), spaceFlag(c.Space)); err != nil {
			return err
		}
	}
	summary := fmt.Sprint("delete ", counts[backup.Delete])
	if counts[backup.Delete] < len(changes) {
		summary = fmt.Sprintf("create %d, overwrite %d, %s, and write %d again as they are", counts[backup.Create], counts[backup.Rewrite], summary, counts[backup.Same])
	}
	fmt.Fprintf(os.Stderr, "This would %s. Nothing was changed.\n", summary)
	return nil
}
