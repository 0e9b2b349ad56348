package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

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

// harmless lists the commands that change nothing in a cluster.
var harmless = []string{"backup", "backup verify", "check", "credentials check", "credentials token", "follow", "get", "inspect", "list", "log list", "log read", "snapshot", "space list", "status", "version", "watch"}

// refuseRehearsal keeps a script that is being rehearsed from running a command that has no dry run.
func refuseRehearsal(cmd *cobra.Command) error {
	key, name := variableOf("dry-run"), strings.TrimPrefix(cmd.CommandPath(), cmd.Root().Name()+" ")
	value := os.Getenv(key)
	if on, err := strconv.ParseBool(value); value == "" || err == nil && !on || cmd.Flags().Lookup("dry-run") != nil || slices.Contains(harmless, name) {
		return nil
	}
	return fmt.Errorf("%s is set, and '%s' has no dry run; nothing was done", key, cmd.CommandPath())
}
