package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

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

func (p place) String() string { return space.Qualify(p.space, p.tag) }

// isClosed reports whether an earlier restore had left the place in part when it was judged.
func (r *restorer) isClosed(p place) bool { return r.occupied[p][space.RestoreMark(p.tag)] }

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
	readErr := r.eachUnit(judging, b, func(p place, saved map[string]client.Object) error {
		if occupied[p] != nil {
			judges.Go(func() error { return inSpace(p.space, r.judgePlace(judging, p, saved)) })
		}
		return nil
	})
	return cmp.Or(judges.Wait(), readErr)
}

// occupiedPlaces lists the cluster's tagged names. Those beyond the backup's prefix count too, since a transaction may
// have moved an object there. Only Overwrite lets them be, so that backups of two prefixes can be restored side by side.
func (r *restorer) occupiedPlaces(ctx context.Context, m Manifest, present []space.Space) (map[place]nameSet, error) {
	prefixes := []string{""}
	if r.existing == Overwrite && len(m.Prefix) > 0 {
		prefixes = []string{string(m.Prefix), space.MarksPrefix}
	}
	occupied := map[place]nameSet{}
	for _, s := range present {
		if !r.sequenced[s.Name] {
			continue
		}
		db := r.cluster.(catalogued).Space(s.Name)
		note := func(names []string) bool {
			for _, name := range slices.DeleteFunc(names, func(name string) bool { return quorum.HashTag(name) == "" }) {
				p := place{s.Name, space.PlaceOf(name)}
				if occupied[p] == nil {
					occupied[p] = nameSet{}
				}
				occupied[p][name] = true
			}
			return true
		}
		heads, err := r.headsUnder(ctx, db, prefixes[0])
		note(heads)
		for i := 0; i < len(prefixes) && err == nil; i++ {
			err = r.list(ctx, db, prefixes[i], note)
		}
		if err != nil {
			return nil, inSpace(s.Name, err)
		}
	}
	return occupied, nil
}

// mayFinish fails if this restore can't take over a place that is closed.
func (r *restorer) mayFinish(ctx context.Context, p place) error {
	value, err := r.readMark(ctx, p)
	if len(value) > 0 {
		_, err = r.mark.succeed(p, value)
	}
	return err
}

func (r *restorer) readMark(ctx context.Context, p place) ([]byte, error) {
	name := space.RestoreMark(p.tag)
	found, err := r.read(ctx, within(r.cluster, p.space), name)
	return found[name].Value, err
}

// judgePlace goes by names alone, since values may be large, or damaged. Keep goes on with a place that only lacks objects.
// A placeWriter judges each again, once it is closed.
func (r *restorer) judgePlace(ctx context.Context, p place, saved map[string]client.Object) error {
	if r.existing != Keep && r.existing != Overwrite {
		return fmt.Errorf("%w in the place %.80q", ErrNotEmpty, p.tag)
	}
	if r.isClosed(p) {
		if err := r.mayFinish(ctx, p); err != nil || r.existing == Keep {
			return err
		}
	}
	if r.mark.Replace {
		return nil
	}
	cutEntries(saved)
	current, all := maps.Clone(r.occupied[p]), len(saved)
	dropLostAndFound(current, saved)
	if err := r.dropExpired(ctx, p, current, saved); err != nil {
		return err
	}
	lacking := len(saved)
	for name := range current {
		if _, inBackup := saved[name]; inBackup {
			lacking--
		} else if r.existing == Overwrite {
			return fmt.Errorf("%w, such as %s", ErrMixedPlace, quote(name))
		}
	}
	if r.existing == Overwrite || lacking > 0 && len(current)+lacking == len(saved) {
		return nil
	}
	return r.note(func(o *Outcome) {
		r.keptPlaces[p] = true
		o.Kept += int64(len(saved) - lacking)
		o.Expired += int64(all - len(saved))
		o.leaveOut(p, lacking)
	})
}

// dropExpired leaves out the backup's objects that have expired. One that was listed is read again, since
// it may have fallen due after the listing. It stays in current only if an application has given it a longer life.
func (r *restorer) dropExpired(ctx context.Context, p place, current nameSet, saved map[string]client.Object) error {
	var listed []string
	for name, object := range saved {
		if expired(object) {
			if delete(saved, name); current[name] {
				delete(current, name)
				listed = append(listed, name)
			}
		}
	}
	get := func(ctx context.Context, names ...string) (map[string]client.Object, error) {
		return within(r.cluster, p.space).GetMany(ctx, names...)
	}
	return r.readWithin(ctx, get, newWindow(batchSize), listed, func(found map[string]client.Object) error {
		for name, object := range found {
			if object.Expires.IsZero() || time.Until(object.Expires) > 2*dateSlack { // an earlier restore may have added one
				current[name] = true
			}
		}
		return nil
	})
}

// dropLostAndFound leaves out what a recovery or a restore has put in a place since the backup. No application has changed the place by that.
func dropLostAndFound[V any](current map[string]V, saved map[string]client.Object) {
	maps.DeleteFunc(current, func(name string, _ V) bool {
		_, inBackup := saved[name]
		return !inBackup && isLostAndFound(name)
	})
}
