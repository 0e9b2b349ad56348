package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/rescue"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// doubts has the first of the values that merges have left in doubt in one space.
type doubts struct {
	space      string // empty for the default one
	names      []string
	incomplete bool
}

func (d *doubts) list(ctx context.Context, c *client.Client) {
	const most = 20
	if d.space != "" {
		c = c.Space(d.space)
	}
	for name, err := range c.List(ctx, rescue.InDoubt) {
		if d.incomplete = err != nil || len(d.names) == most; d.incomplete {
			return
		}
		d.names = append(d.names, name)
	}
}

// listDoubts looks in all spaces at once, so that one which doesn't serve hides nothing in another.
func listDoubts(ctx context.Context, c *client.Client) (found []*doubts, everySpace bool) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var listings sync.WaitGroup
	defer listings.Wait()
	look := func(in string) {
		d := &doubts{space: in}
		found = append(found, d)
		listings.Go(func() { d.list(ctx, c) })
	}
	look("")
	spaces, err := c.Spaces(ctx)
	for _, s := range spaces {
		if s.Name != "" && s.Name != space.Default {
			look(s.Name)
		}
	}
	return found, err == nil
}

// findDoubts says what to do about those values. A name in a named space is given as SPACE:NAME.
func findDoubts(ctx context.Context, c *client.Client) (names []string, advice string) {
	var listed, unlisted string
	found, everySpace := listDoubts(ctx, c)
	for _, d := range found {
		command := "theseus list " + rescue.InDoubt + spaceFlag(d.space)
		for _, name := range d.names {
			if listed += "  " + copyBackCommand(d.space, name) + "\n"; d.space != "" {
				name = d.space + ":" + name
			}
			names = append(names, name)
		}
		switch {
		case !everySpace:
			unlisted += fmt.Sprintf("Objects may have been left in doubt. Once every shard serves, run '%s', also with --space for each space.\n", command)
		case d.incomplete && len(d.names) == 0:
			unlisted += fmt.Sprintf("Objects may have been left in doubt. Once every shard serves, run '%s'.\n", command)
		case d.incomplete:
			listed += fmt.Sprintf("  ... and others, which '%s' lists\n", command)
		}
	}
	if len(names) == 0 {
		return nil, unlisted
	}
	return names, unlisted + fmt.Sprintf(`
The surviving disks don't show whether some values are their objects' latest. Those objects are now
absent, or have another copy's value. Each value in doubt is saved as %sNAME.VERSION.N.
To give one to its object, run its command:

%s
Then delete the saved values. If one is a lock, its holder may still be at work.
`, rescue.InDoubt, listed)
}
