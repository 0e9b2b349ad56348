package backup

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// Replace is Overwrite, and also deletes what the backup lacks under its prefix. In a place that is closed for the
// restore, both happen at one moment (placeWriter.planDeletes). Other names are listed first, and deleted last.

var errReplacesAll = errors.New("only a prefix can be replaced, and this is a backup of every name")

// surplus is what the cluster has under the prefix, and the restore has yet to put back.
type surplus map[place]nameSet

func (o Options) findSurplus(ctx context.Context, c Cluster, present []space.Space, prefix []byte) (surplus, error) {
	if len(prefix) == 0 {
		return nil, errReplacesAll
	}
	all := surplus{}
	for _, s := range present {
		found, err := o.find(ctx, c, s, string(prefix))
		if err != nil {
			return nil, err
		}
		for _, name := range slices.DeleteFunc(found.names, isLostAndFound) {
			all.of(place{s.Name, space.PlaceOf(name)})[name] = true
		}
	}
	return all, nil
}

func (s surplus) of(p place) nameSet {
	if s[p] == nil {
		s[p] = nameSet{}
	}
	return s[p]
}

// prepareToReplace follows judgePlaces. It changes nothing.
func (r *restorer) prepareToReplace(ctx context.Context, present []space.Space) (err error) {
	if r.surplus, err = r.findSurplus(ctx, r.cluster, present, r.mark.Prefix); err != nil {
		return err
	}
	for p := range r.occupied {
		if !r.isClosed(p) {
			continue
		}
		value, err := r.readMark(ctx, p)
		var earlier mark
		if err == nil && json.Unmarshal(value, &earlier) == nil && earlier.Replace && slices.Equal(earlier.Prefix, r.mark.Prefix) {
			r.surplus.of(p) // what it had left to delete may have expired
		} else if err == nil && r.surplus[p] != nil {
			err = r.mayFinish(ctx, p)
		}
		if err != nil {
			return inSpace(p.space, err)
		}
	}
	return nil
}

// spare takes what has been restored out of the surplus.
func (r *restorer) spare(p place, objects map[string]client.Object) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.surplus[p], func(name string, _ bool) bool {
		object, inBackup := objects[name]
		return inBackup && !expired(object)
	})
}

// emptyPlaces visits the places that the backup lacks, as units with no objects. The backup's own have been visited.
func (r *restorer) emptyPlaces(visited map[place]bool, visit func(place, map[string]client.Object) error) error {
	for p := range r.surplus {
		if r.closes(p) && !visited[p] {
			if err := visit(p, map[string]client.Object{}); err != nil {
				return err
			}
		}
	}
	return nil
}

// deleteSurplus is for the names that are in no closed place.
func (r *restorer) deleteSurplus(ctx context.Context) error {
	bySpace := map[string][]string{}
	for p, names := range r.surplus {
		if !r.closes(p) {
			bySpace[p.space] = slices.AppendSeq(bySpace[p.space], maps.Keys(names))
		}
	}
	for in, names := range bySpace {
		done, err := Contents{space.Space{Name: in}, names}.Delete(ctx, r.cluster, r.Options)
		if r.outcome.Deleted += int64(done.Objects + done.Logs); err != nil {
			return err
		}
	}
	return nil
}

// planDeletes begins with what the backup lacks, or has only as expired.
func (w *placeWriter) planDeletes(current map[string]client.Object) {
	w.deletes = nameSet{}
	for _, name := range slices.Sorted(maps.Keys(current)) {
		if was, inBackup := w.objects[name]; !inBackup || expired(was) {
			w.left, w.deletes[name] = append(w.left, name), true
			delete(w.objects, name)
		}
	}
}
