package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// In a space with transactions, a restore leaves each place either as it is or as the backup has it.
// To decide name by name would mix two moments, and so undo half of a transaction.

// ErrMixedPlace says that a restore changed nothing, because it could have overwritten only a part of a place.
var ErrMixedPlace = errors.New("a place has objects that the backup's copy of it lacks, or has only as expired")

// ErrOtherRestore says that a restore changed nothing, because it can't finish a place without mixing two moments.
var ErrOtherRestore = errors.New("another restore has written only a part of a place")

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
		namesIn := func(tag string) nameSet {
			p := place{s.Name, tag}
			if occupied[p] == nil {
				occupied[p] = nameSet{}
			}
			return occupied[p]
		}
		var err error
		if r.existing == Keep { // a listing of names can miss all of a place whose objects move
			all := untagged{db, map[string]struct{}{}}
			err = r.list(ctx, all, "", func([]string) bool { return true })
			for tag := range all.places {
				namesIn(tag)
			}
		}
		for i := 0; i < len(prefixes) && err == nil; i++ {
			err = r.list(ctx, db, prefixes[i], func(names []string) bool {
				for _, name := range slices.DeleteFunc(names, func(name string) bool { return quorum.HashTag(name) == "" }) {
					namesIn(space.PlaceOf(name))[name] = true
				}
				return true
			})
		}
		if err != nil {
			return nil, inSpace(s.Name, err)
		}
	}
	return occupied, nil
}

// mayFinish fails unless the place was closed by a restore like this one.
func (r *restorer) mayFinish(ctx context.Context, p place) error {
	found, err := r.read(ctx, within(r.cluster, p.space), space.RestoreMark(p.tag))
	for _, mark := range found {
		if !bytes.Equal(mark.Value, r.mark) {
			return fmt.Errorf("%w: %.80q, from %.80q", ErrOtherRestore, p.tag, mark.Value)
		}
	}
	return err
}

// judgePlace lets a place be written only if it will then be just as the backup has it. So Keep completes one that only lacks objects.
// Values are read only where names can't decide: they may be large, or damaged.
func (r *restorer) judgePlace(ctx context.Context, p place, saved map[string]client.Object) (err error) {
	switch {
	case r.existing != Keep && r.existing != Overwrite:
		return fmt.Errorf("%w in the place %.80q", ErrNotEmpty, p.tag)
	case r.existing == Keep && r.isClosed(p):
		return r.mayFinish(ctx, p)
	}
	current, all := maps.Clone(r.occupied[p]), len(saved)
	dropLostAndFound(current, saved)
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
		write, err = r.unchanged(ctx, p, saved)
	}
	if write || err != nil {
		return err
	}
	return r.note(func(o *Outcome) {
		r.keptPlaces[p] = true
		o.Kept += int64(len(saved) - lacking)
		o.Expired += int64(all - len(saved))
		o.leaveOut(p, lacking)
	})
}

// dropLostAndFound leaves out what a recovery or a restore has put in a place since the backup. No application has changed the place by that.
func dropLostAndFound[V any](current map[string]V, saved map[string]client.Object) {
	maps.DeleteFunc(current, func(name string, _ V) bool {
		_, inBackup := saved[name]
		return !inBackup && strings.HasPrefix(name, space.LostAndFound)
	})
}

// unchanged reports whether all of a place's objects are as the backup has them. It takes a snapshot, since the
// listing may have missed one that moved. It allows for the time that a restore's write, and each read, may add to an expiry.
func (r *restorer) unchanged(ctx context.Context, p place, saved map[string]client.Object) (bool, error) {
	current, err := r.snapshot(ctx, r.cluster.(catalogued).Space(p.space), r.window, p.tag, "")
	dropLostAndFound(current, saved)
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
