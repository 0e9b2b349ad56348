package main

import (
	"context"
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/client"
)

func getPlace(ctx context.Context, r *remote, c *client.Client, prefix string) error {
	objects, err := c.GetPlace(ctx, prefix)
	for _, name := range slices.Sorted(maps.Keys(objects)) {
		if err := printChange(r, client.Change{Name: name, Event: client.Event{Object: objects[name]}}); err != nil {
			return err
		}
	}
	return err
}

// watchPlace prints count changes, or with zero goes on until ctx ends.
func watchPlace(ctx context.Context, r *remote, c *client.Client, prefix string, count int) error {
	for changes, err := range c.WatchPlace(ctx, prefix) {
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		for _, change := range changes {
			err := printChange(r, change)
			if count--; err != nil || count == 0 {
				return err
			}
		}
	}
	return nil
}

// printChange prints a name, a tab and a value. A deletion has no tab.
func printChange(r *remote, change client.Change) error {
	described := describe(change.Name, change.Object, change.Absent)
	if change.Absent {
		return r.report(described, "%s (absent)\n", printable(change.Name))
	}
	return r.report(described, "%s\t%s\n", printable(change.Name), oneLine(change.Value))
}
