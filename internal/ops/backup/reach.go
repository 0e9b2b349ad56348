package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// toTake returns the spaces that a backup is to copy, and whether others that were wanted are beyond its Reach.
func (o Options) toTake(ctx context.Context, c Cluster) (spaces []space.Space, partial bool, err error) {
	spaces, err = o.spacesOf(ctx, c, o.Spaces)
	if errors.Is(err, errBeforeSpaces) && !slices.ContainsFunc(o.Spaces, func(name string) bool { return name != space.Default }) {
		return []space.Space{{}}, false, nil
	}
	beyond := func(s space.Space) bool { return !slices.Contains(o.Reach, s.String()) }
	if len(o.Spaces) > 0 || len(o.Reach) == 0 || !errors.Is(err, client.ErrDenied) && !slices.ContainsFunc(spaces, beyond) {
		return spaces, false, err
	}
	spaces, err = o.reached(ctx, c)
	return spaces, true, err
}

// reached asks for the spaces one by one, since a token may name some that don't exist.
func (o Options) reached(ctx context.Context, c Cluster) (spaces []space.Space, err error) {
	for _, name := range o.Reach {
		var found []space.Space
		if found, err = o.spacesOf(ctx, c, []string{name}); err != nil && !errors.Is(err, client.ErrNoSuchSpace) {
			return nil, err
		}
		spaces = append(spaces, found...)
	}
	if len(spaces) == 0 {
		return nil, err
	}
	slices.SortFunc(spaces, func(a, b space.Space) int { return a.Number - b.Number })
	return slices.Compact(spaces), nil
}
