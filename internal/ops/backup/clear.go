package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// Contents is what a listing has found under a prefix, in one space.
type Contents struct {
	space space.Space
	names []string // of objects and of logs' heads, plain and sorted
}

// Find lists the objects and logs under a prefix. What Theseus has saved for an operator is left out, unless the prefix is in that folder.
func Find(ctx context.Context, c Cluster, spaceName, prefix string, opts Options) (Contents, error) {
	spaces, err := opts.spacesOf(ctx, c, []string{cmp.Or(spaceName, space.Default)})
	if err != nil {
		return Contents{}, err
	}
	return opts.find(ctx, c, spaces[0], prefix)
}

func (o Options) find(ctx context.Context, c Cluster, in space.Space, prefix string) (Contents, error) {
	found := Contents{space: in}
	err := o.list(ctx, within(c, in.Name), prefix, func(names []string) bool {
		found.names = append(found.names, names...)
		return true
	})
	if !strings.HasPrefix(prefix, space.LostAndFound) {
		found.names = slices.DeleteFunc(found.names, isLostAndFound)
	}
	if err == nil && in.Transactions {
		var heads []string
		heads, err = o.headsUnder(ctx, c.(catalogued).Space(in.Name), prefix)
		found.names = append(found.names, heads...)
	}
	slices.Sort(found.names)
	return found, inSpace(in.Name, err)
}

func isLostAndFound(name string) bool { return strings.HasPrefix(name, space.LostAndFound) }

// Deleted counts what has been deleted for sure.
type Deleted struct {
	Objects int `json:"objects"`
	Logs    int `json:"logs"`
}

func (d *Deleted) add(names []string) {
	for _, name := range names {
		if logs.IsRecord(name) {
			d.Logs++
		} else {
			d.Objects++
		}
	}
}

// Delete deletes the contents. In a space with transactions, a place's go at one moment if a transaction can name them all.
// After a failure it sends no more, and waits for what it has sent. The error is ErrUnknown if any of that is in doubt.
func (c Contents) Delete(ctx context.Context, cluster Cluster, opts Options) (done Deleted, err error) {
	db := cluster.(catalogued).Space(c.space.Name)
	var mu sync.Mutex
	var deleters errgroup.Group
	deleters.SetLimit(max(1, opts.Parallel))
	sending, stop := context.WithCancel(ctx)
	defer stop()
	for _, batches := range c.batches() {
		deleters.Go(func() error {
			for _, names := range batches {
				if sending.Err() != nil {
					break
				}
				failure := opts.retry(ctx, func(ctx context.Context) error { return deleteTogether(ctx, db, names) })
				mu.Lock()
				if failure == nil {
					done.add(names)
				} else if stop(); err == nil || errors.Is(failure, client.ErrUnknown) {
					err = fmt.Errorf("deleting %s: %w", quote(names[0]), failure)
				}
				mu.Unlock()
			}
			return nil
		})
	}
	_ = deleters.Wait() // they return no error
	if err == nil && done.Objects+done.Logs < len(c.names) {
		err = context.Cause(ctx)
	}
	return done, inSpace(c.space.Name, err)
}

// batches divides the names into calls. Those of one place are made in turn.
func (c Contents) batches() (places [][][]string) {
	byPlace := map[string][]string{}
	for i, name := range c.names {
		if p := space.PlaceOf(name); c.space.Transactions {
			byPlace[p] = append(byPlace[p], name)
		} else {
			places = append(places, [][]string{c.names[i : i+1]})
		}
	}
	for _, names := range byPlace {
		places = append(places, slices.Collect(slices.Chunk(names, api.MaxTransactionNames)))
	}
	return places
}

func deleteTogether(ctx context.Context, db *client.Client, names []string) error {
	if len(names) == 1 && !logs.IsRecord(names[0]) {
		return db.Delete(ctx, names[0])
	}
	steps := make([]client.Step, len(names))
	for i, name := range names {
		steps[i] = stepToDelete(name)
	}
	_, err := db.Commit(ctx, steps...)
	return err
}

func stepToDelete(name string) client.Step {
	if logs.IsRecord(name) {
		return client.DeleteLog(logs.Owner(name))
	}
	return client.Delete(name)
}
