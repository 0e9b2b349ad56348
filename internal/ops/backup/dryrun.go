package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// An Action is what becomes of an object or a log.
type Action string

const (
	Create  Action = "create"
	Rewrite Action = "overwrite"
	Delete  Action = "delete"
	Same    Action = "same" // it is written again as it is
)

// A Change is one line of a dry run.
type Change struct {
	Action      Action
	Space, Name string
	Log         bool
}

func changeOf(action Action, in, name string) Change {
	return Change{action, in, logs.Owner(name), logs.IsRecord(name)}
}

func compareChanges(a, b Change) int {
	return cmp.Or(cmp.Compare(a.Space, b.Space), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Action, b.Action))
}

// Changes is what Delete would do.
func (c Contents) Changes() (changes []Change) {
	for _, name := range c.names {
		changes = append(changes, changeOf(Delete, c.space.Name, name))
	}
	slices.SortStableFunc(changes, compareChanges)
	return changes
}

// Changes is what Restore would do with Replace, by space and name. It changes nothing.
func (b *Backup) Changes(ctx context.Context, c Cluster, opts Options) (changes []Change, err error) {
	spaces, err := b.chosen(opts.Spaces)
	if err != nil {
		return nil, err
	}
	present, missing, err := opts.plan(ctx, c, spaces)
	if err != nil {
		return nil, err
	}
	r := &restorer{Options: opts, cluster: c, mark: mark{Prefix: b.Prefix}, sequenced: sequenced(spaces, slices.Concat(present, missing)), window: newWindow(smallPlacesAtOnce)}
	r.places = opts.placeReader(c, r.window)
	if r.surplus, err = opts.findSurplus(ctx, c, present, b.Prefix); err != nil {
		return nil, err
	}
	readers, reading := errgroup.WithContext(ctx)
	readers.SetLimit(max(1, min(opts.Parallel, closedAtOnce)))
	wanted := namesOf(spaces)
	readErr := r.eachUnit(reading, b, func(p place, saved map[string]client.Object) error {
		if !wanted[p.space] {
			return nil
		}
		readers.Go(func() error {
			current, err := r.readUnit(reading, p, saved)
			r.spare(p, saved)
			r.note(func(*Outcome) { changes = append(changes, writesOf(p.space, current, saved)...) })
			return inSpace(p.space, err)
		})
		return nil
	})
	if err := cmp.Or(readers.Wait(), readErr); err != nil {
		return nil, err
	}
	for p, names := range r.surplus {
		for name := range names {
			changes = append(changes, changeOf(Delete, p.space, name))
		}
	}
	slices.SortFunc(changes, compareChanges)
	return changes, nil
}

// readUnit returns what the cluster has in place of one of eachUnit's.
func (r *restorer) readUnit(ctx context.Context, p place, saved map[string]client.Object) (current map[string]client.Object, err error) {
	switch {
	case r.surplus[p] == nil:
	case r.closes(p):
		current, err = r.places.snapshot(ctx, p.space, space.RestoreMark(p.tag), string(r.mark.Prefix), nil)
		dropSwept(current)
	default:
		current = map[string]client.Object{}
		err = r.readWithin(ctx, within(r.cluster, p.space).GetMany, r.window, slices.Collect(maps.Keys(saved)), func(found map[string]client.Object) error {
			maps.Copy(current, found)
			return nil
		})
	}
	return current, err
}

func writesOf(in string, current, saved map[string]client.Object) (changes []Change) {
	maps.DeleteFunc(saved, func(_ string, o client.Object) bool { return expired(o) })
	is, was := placeState{current, cutEntries(current)}, placeState{saved, cutEntries(saved)}
	for name := range saved {
		action := Rewrite
		if _, exists := current[name]; !exists {
			action = Create
		} else if is.sameAs(was, name) {
			action = Same
		}
		changes = append(changes, changeOf(action, in, name))
	}
	return changes
}
