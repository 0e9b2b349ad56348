package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// In a space with transactions, a restore leaves each place either as it is or as the backup has it.
// To decide name by name would mix two moments, and so undo half of a transaction.

// ErrMixedPlace says that a restore changed nothing, because it could have overwritten only a part of a place.
var ErrMixedPlace = errors.New("a place has objects that the backup's copy of it lacks")

// place is a {tag} in a space.
type place struct{ space, tag string }

func placeOf(qualified string) place {
	in, name := space.Split(qualified)
	return place{in, space.PlaceOf(name)}
}

// judgePlaces finds the places that are to be kept as they are, or refuses the restore. It changes nothing.
func (r *restorer) judgePlaces(ctx context.Context, b *Backup, present []space.Space) error {
	occupied, err := r.occupiedPlaces(ctx, b.Manifest, present)
	if err != nil || len(occupied) == 0 {
		return err
	}
	judges, judging := errgroup.WithContext(ctx)
	judges.SetLimit(max(1, min(r.Parallel, placesAtOnce)))
	readErr := b.eachPlace(judging, occupied, func(p place, saved map[string]client.Object) {
		judges.Go(func() error {
			current, err := r.snapshot(judging, r.cluster.(catalogued).Space(p.space), p.tag, string(b.Prefix))
			if err == nil {
				err = r.judgePlace(p, current, saved)
			}
			return inSpace(p.space, err)
		})
	})
	return cmp.Or(judges.Wait(), readErr)
}

// occupiedPlaces lists the cluster's places, in the spaces that have transactions both there and in the backup.
func (r *restorer) occupiedPlaces(ctx context.Context, m Manifest, present []space.Space) (map[place]bool, error) {
	occupied := map[place]bool{}
	for _, s := range present {
		if !s.Transactions || !slices.ContainsFunc(m.Spaces, func(was space.Space) bool { return was.Name == s.Name && was.Transactions }) {
			continue
		}
		others := untagged{r.cluster.(catalogued).Space(s.Name), map[string]struct{}{}}
		if err := r.list(ctx, others, string(m.Prefix), func([]string) bool { return true }); err != nil {
			return nil, inSpace(s.Name, err)
		}
		for tag := range others.places {
			occupied[place{s.Name, tag}] = true
		}
	}
	return occupied, nil
}

// eachPlace visits the objects of each wanted place, by their plain names. A backup has them next to each other.
func (b *Backup) eachPlace(ctx context.Context, wanted map[place]bool, visit func(place, map[string]client.Object)) error {
	var current place
	objects := map[string]client.Object{}
	endPlace := func() {
		if len(objects) > 0 {
			visit(current, objects)
			objects = map[string]client.Object{}
		}
	}
	err := b.each(ctx, func(qualified string, object client.Object) error {
		if p := placeOf(qualified); wanted[p] {
			if p != current {
				endPlace()
			}
			_, name := space.Split(qualified)
			current, objects[name] = p, object
		}
		return nil
	})
	if err == nil {
		endPlace()
	}
	return err
}

// judgePlace lets a place be written only if it will then be just as the backup has it. So Keep finishes one that a restore has begun.
func (r *restorer) judgePlace(p place, current, saved map[string]client.Object) error {
	for name, is := range current {
		was, inBackup := saved[name]
		switch {
		case r.existing == Overwrite && !inBackup:
			return fmt.Errorf("%w, such as %.80q", ErrMixedPlace, name)
		case r.existing == Keep && (!inBackup || !same(is, was)):
			r.keepPlace(p, current, saved)
			return nil
		}
	}
	return nil
}

// same allows for the time that a restore's write, and each read, may add to an expiry.
func same(a, b client.Object) bool {
	return bytes.Equal(a.Value, b.Value) && a.Expires.Sub(b.Expires).Abs() <= callTimeout
}

func (r *restorer) keepPlace(p place, current, saved map[string]client.Object) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keptPlaces[p] = true
	before := r.outcome.LeftOut
	for name, object := range saved {
		if _, exists := current[name]; exists {
			r.outcome.Kept++
		} else if expired(object) {
			r.outcome.Expired++
		} else {
			r.outcome.LeftOut++
		}
	}
	if r.outcome.LeftOut > before {
		r.outcome.LeftOutOf = append(r.outcome.LeftOutOf, space.Qualify(p.space, p.tag))
	}
}
