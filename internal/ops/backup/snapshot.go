package backup

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

// placeReader takes snapshots of places with their logs.
type placeReader struct {
	opts    Options
	cluster catalogued
	room    *window             // for which each page waits; see look
	large   *semaphore.Weighted // see use
}

var errAwaitTurn = errors.New("the place has more than one page")

// use lends a snapshot. One of several pages needs a turn, and starts over if it must wait for that, since servers keep transactions only briefly.
func (r *placeReader) use(ctx context.Context, in, name, prefix string, visit func(map[string]client.Object) error) error {
	pages, hasTurn := 0, false
	defer func() {
		if hasTurn {
			r.large.Release(1)
		}
	}()
	objects, err := r.snapshot(ctx, in, name, prefix, func() error {
		if pages++; pages > 1 && !hasTurn {
			if hasTurn = r.large.TryAcquire(1); !hasTurn {
				return errAwaitTurn
			}
		}
		return nil
	})
	if errors.Is(err, errAwaitTurn) {
		if err = r.large.Acquire(ctx, 1); err == nil {
			hasTurn = true
			objects, err = r.snapshot(ctx, in, name, prefix, nil)
		}
	}
	if err != nil {
		return err
	}
	bytes := 0
	for name, o := range objects {
		bytes += len(name) + len(o.Value)
	}
	r.room.noteSize(bytes)
	return visit(objects)
}

// snapshot reads the place of a name, in a space. beforePage may be nil.
func (r *placeReader) snapshot(ctx context.Context, in, name, prefix string, beforePage func() error) (objects map[string]client.Object, err error) {
	db := r.cluster.Space(in)
	paced := api.WithPacer(ctx, func(ctx context.Context, send func(context.Context) error) error {
		if beforePage != nil {
			if err := beforePage(); err != nil {
				return err
			}
		}
		return r.opts.look(ctx, r.room, "", send)
	})
	err = r.opts.backOff(ctx, func() (err error) { // each request has a time limit of its own
		objects, err = db.SnapshotPlace(api.WithLogs(paced), name, prefix)
		return err
	})
	return objects, err
}

func (o Options) placeReader(c Cluster, room *window) *placeReader {
	cluster, _ := c.(catalogued) // any other has no places
	return &placeReader{opts: o, cluster: cluster, room: room, large: semaphore.NewWeighted(placesAtOnce)}
}
