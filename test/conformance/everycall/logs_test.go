package everycall

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// A scene has a log with the name of one of its objects, to which only its client appends. To the record
// that log is an object whose state is its last entry. Another log is trimmed and deleted, and only has to answer.

func (c *call) log() string      { return c.prefix + "a" }
func (c *call) spareLog() string { return c.prefix + "b" }

// logEnd is the name under which the log is recorded.
func (c *call) logEnd() string { return "the end of the log " + c.log() }

func appendEntry(c *call) error {
	_, err := c.db.Append(c.ctx, c.log(), c.value())
	c.returned()
	c.wrote(c.logEnd(), string(c.value()), err)
	return err
}

func commitEntry(c *call) error {
	name := c.mine()
	_, err := c.db.Commit(c.ctx, client.AppendEntry(c.log(), c.value()), client.Put(name, c.value()), client.AppendEntry(c.spareLog(), nil))
	c.returned()
	c.wrote(c.logEnd(), string(c.value()), err)
	c.wrote(name, string(c.value()), err)
	return err
}

// inOrder requires that entries are in the order in which their calls were made.
func inOrder(entries []client.Entry) error {
	last := 0
	for _, e := range entries {
		made := 0
		if _, err := fmt.Sscanf(string(e.Value), "call %d", &made); err != nil || made <= last {
			return fmt.Errorf("entry %d is %q, after that of call %d", e.Number, e.Value, last)
		}
		last = made
	}
	return nil
}

func readLog(c *call) error {
	page, err := c.db.ReadLog(c.ctx, c.log(), pick(c.dice, 0, client.Oldest, client.Last(3)), 0)
	if c.returned(); err != nil {
		return err
	}
	state := absent
	if n := len(page.Entries); n > 0 {
		state = string(page.Entries[n-1].Value)
	}
	c.saw(c.logEnd(), state)
	return inOrder(page.Entries)
}

func follow(c *call) error {
	var entries []client.Entry
	err := watchFor(c, func(ctx context.Context) iter.Seq2[client.Entry, error] {
		return func(yield func(client.Entry, error) bool) {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second) // nothing may ever be appended
			defer cancel()
			for e, err := range c.db.Follow(ctx, c.log(), client.Last(2)) {
				if ctx.Err() != nil || !yield(e, err) {
					return
				}
			}
		}
	}, func(e client.Entry) { entries = append(entries, e) })
	return cmp.Or(inOrder(entries), err)
}

func listLogs(c *call) error {
	names, err := c.db.ListLogs(c.ctx, c.prefix)
	if i := slices.IndexFunc(names, func(name string) bool { return name != c.log() && name != c.spareLog() }); i >= 0 {
		return fmt.Errorf("%q was listed as a log", names[i])
	}
	return err
}

func retain(c *call) error {
	return c.db.Retain(c.ctx, c.spareLog(), client.Retention{Keep: c.dice.Int64N(3)})
}

func trim(c *call) error      { return c.db.Trim(c.ctx, c.spareLog(), c.dice.Int64N(5)) }
func deleteLog(c *call) error { return c.db.DeleteLog(c.ctx, c.spareLog()) }
