package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// In a space with transactions, a restore leaves each place either as it is or as the backup has it.
// To decide name by name would mix two moments, and so undo half of a transaction.

// ErrMixedPlace says that a restore changed nothing, because it could have overwritten only a part of a place.
var ErrMixedPlace = errors.New("a place has objects that the backup's copy of it lacks, or has only as expired")

// place is a {tag} in a space.
type place struct{ space, tag string }

func placeOf(qualified string) place {
	in, name := space.Split(qualified)
	return place{in, space.PlaceOf(name)}
}

// nameSet has plain names.
type nameSet = map[string]bool

// judgePlaces finds the places that are to be kept as they are, or refuses the restore. It changes nothing.
func (r *restorer) judgePlaces(ctx context.Context, b *Backup, present []space.Space) error {
	occupied, err := r.occupiedPlaces(ctx, b.Manifest, present)
	if err != nil || len(occupied) == 0 {
		return err
	}
	r.occupied = occupied
	judges, judging := errgroup.WithContext(ctx)
	judges.SetLimit(max(1, min(r.Parallel, placesAtOnce)))
	readErr := b.eachPlace(judging, occupied, func(p place, saved map[string]client.Object) {
		judges.Go(func() error { return inSpace(p.space, r.judgePlace(judging, p, string(b.Prefix), saved)) })
	})
	return cmp.Or(judges.Wait(), readErr)
}

// occupiedPlaces lists the cluster's tagged names, in the spaces that have transactions both there and in the backup.
func (r *restorer) occupiedPlaces(ctx context.Context, m Manifest, present []space.Space) (map[place]nameSet, error) {
	occupied := map[place]nameSet{}
	for _, s := range present {
		if !s.Transactions || !slices.ContainsFunc(m.Spaces, func(was space.Space) bool { return was.Name == s.Name && was.Transactions }) {
			continue
		}
		err := r.list(ctx, within(r.cluster, s.Name), string(m.Prefix), func(names []string) bool {
			for _, name := range slices.DeleteFunc(names, func(name string) bool { return quorum.HashTag(name) == "" }) {
				p := place{s.Name, space.PlaceOf(name)}
				if occupied[p] == nil {
					occupied[p] = nameSet{}
				}
				occupied[p][name] = true
			}
			return true
		})
		if err != nil {
			return nil, inSpace(s.Name, err)
		}
	}
	return occupied, nil
}

// eachPlace visits the objects of each wanted place, by their plain names. A backup has them next to each other.
func (b *Backup) eachPlace(ctx context.Context, wanted map[place]nameSet, visit func(place, map[string]client.Object)) error {
	var current place
	objects := map[string]client.Object{}
	endPlace := func() {
		if len(objects) > 0 {
			visit(current, objects)
			objects = map[string]client.Object{}
		}
	}
	err := b.each(ctx, func(qualified string, object client.Object) error {
		if p := placeOf(qualified); wanted[p] != nil {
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
// Values are read only where names can't decide: they may be large, or damaged.
func (r *restorer) judgePlace(ctx context.Context, p place, prefix string, saved map[string]client.Object) (err error) {
	current, all := r.occupied[p], len(saved)
	maps.DeleteFunc(saved, func(_ string, object client.Object) bool { return expired(object) })
	lacking := len(saved)
	for name := range current {
		if _, inBackup := saved[name]; inBackup {
			lacking--
		} else if r.existing == Overwrite {
			return fmt.Errorf("%w, such as %.80q", ErrMixedPlace, name)
		}
	}
	write := r.existing == Overwrite
	if !write && lacking > 0 && len(current)+lacking == len(saved) {
		write, err = r.unchanged(ctx, p, prefix, saved)
	}
	if write || err != nil {
		return err
	}
	return r.note(func(o *Outcome) {
		r.keptPlaces[p] = true
		o.Kept += int64(len(saved) - lacking)
		o.Expired += int64(all - len(saved))
		if o.LeftOut += int64(lacking); lacking > 0 {
			o.LeftOutOf = append(o.LeftOutOf, space.Qualify(p.space, p.tag))
		}
	})
}

// unchanged reports whether all of a place's objects are as the backup has them. It takes a snapshot, since the
// listing may have missed one that moved. It allows for the time that a restore's write, and each read, may add to an expiry.
func (r *restorer) unchanged(ctx context.Context, p place, prefix string, saved map[string]client.Object) (bool, error) {
	current, err := r.snapshot(ctx, r.cluster.(catalogued).Space(p.space), r.window, p.tag, prefix)
	for name, is := range current {
		if was, inBackup := saved[name]; !inBackup || !bytes.Equal(is.Value, was.Value) || is.Expires.Sub(was.Expires).Abs() > callTimeout {
			return false, nil
		}
	}
	return err == nil, err
}

// leavesOut reports whether an object has expired, and need not be written. One that does so after its
// place was judged must still overwrite the cluster's, or a newer value would stay among the backup's.
func (r *restorer) leavesOut(qualified string, object client.Object) bool {
	_, name := space.Split(qualified)
	return expired(object) && (r.existing != Overwrite || !r.occupied[placeOf(qualified)][name])
}
